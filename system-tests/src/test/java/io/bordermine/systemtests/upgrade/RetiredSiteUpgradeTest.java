package io.bordermine.systemtests.upgrade;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.systemtests.ClusterFixture;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class RetiredSiteUpgradeTest {
  @Test
  void runningNodeOfARetiredSitePreventsTheFinalization(
      @TempDir Path buildDirectory, @TempDir Path directory) throws Exception {
    String next = NextRelease.compileBuild(buildDirectory);
    try (ClusterFixture cluster =
            ClusterFixture.startCluster(directory, "--sites=2", "--site-processes=4");
        BordermineClient client = cluster.createClient()) {
      // The command would also stop the site's processes.
      var _ =
          client.callCoordinator(new ApiRequest("DELETE", "/v1/membership/sites/site-001", null));
      cluster.openCluster().stopProcesses(List.of("coordinator-0"));
      var _ = cluster.openCluster().launchProcess("coordinator-0", next);
      ClusterFixture.waitUntil(
          "the refusal names the retired site's nodes",
          () ->
              cluster
                  .runCommand("cluster", "finalize-upgrade")
                  .stderr()
                  .matches("(?s).*upgrade them first: sites-0, sites-1, sites-2, sites-3.*"));
    }
  }
}
