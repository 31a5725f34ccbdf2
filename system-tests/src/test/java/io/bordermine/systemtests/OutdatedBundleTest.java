package io.bordermine.systemtests;

import static io.bordermine.systemtests.KnownBugs.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A coordinator starts with another {@code cluster.json} than the running sites have read. */
@Timeout(180)
final class OutdatedBundleTest {
  private static final String HOST_LIST = "coordinator 127.0.0.1\nsite north 127.0.0.1 127.0.0.1\n";

  @Test
  void lowerMinDisclosedCountOfOneCoordinatorPermitsNoLowerThreshold(@TempDir Path directory)
      throws Exception {
    try (var cluster = ClusterFixture.startDeployment(directory, HOST_LIST);
        var analyst = SecurityTest.createClient(directory, "analyst")) {
      Executable query = () -> analyst.runQuery(Map.of("minCount", 2), _ -> {});
      assertEquals(
          ErrorCode.PERMISSION_DENIED, assertThrows(BordermineException.class, query).getCode());
      cluster.killProcess("coordinator-0");
      JsonNode configuration = JsonMapper.shared().readTree(cluster.getClusterFile());
      configuration.withObjectProperty("settings").put("minDisclosedCount", 2);
      Files.writeString(cluster.getClusterFile(), configuration.toString());
      cluster.startProcesses("coordinator-0");
      expectFailure("S27", () -> assertThrows(BordermineException.class, query));
    }
  }
}
