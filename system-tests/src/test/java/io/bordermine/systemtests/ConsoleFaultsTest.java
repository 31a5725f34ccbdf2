package io.bordermine.systemtests;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The browser tests of the console that pause or kill processes. */
@Tag("slow")
final class ConsoleFaultsTest {
  @Test
  void worksInChromium(@TempDir Path directory) throws Exception {
    ConsoleScripts.runBrowserTests(true, directory);
  }
}
