package io.bordermine.node.warmup;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LeaderWarmUpTest {
  /** A request that the API no longer accepts throws here, and is only logged in a coordinator. */
  @Test
  void answersEveryRequestAndLeavesNoFile(@TempDir Path dataDirectory) throws Exception {
    Path directory = dataDirectory.resolve("warm-up");
    Files.createDirectories(directory.resolve("primaries-site-0"));
    Files.writeString(directory.resolve("primaries-site-0/000000000001.log"), "interrupted");
    LeaderWarmUp.runRequests(directory, 42, () -> false);
    assertFalse(Files.exists(directory));
  }
}
