package io.bordermine.cli.cluster;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.RequestBody;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The command {@code cluster finalize-upgrade}. */
@Command(
    name = "finalize-upgrade",
    description =
        "Ends a rolling upgrade once every node runs the new release. Nodes then write its formats, and the previous release no longer starts.")
final class FinalizeUpgradeCommand implements Runnable {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--ignore-offline",
      description =
          "Do not wait for nodes that are not connected. They are refused until they run the new release.")
  private boolean ignoreOffline;

  @Override
  public void run() {
    JsonNode reply =
        connection.callCoordinator(
            new ApiRequest(
                "POST",
                "/v1/upgrade/finalize",
                RequestBody.ofJson(Map.of("ignoreOffline", ignoreOffline))));
    System.out.printf(
        "The upgrade to release %s is final; the cluster version is %s.%n",
        reply.path("version").asString(), reply.path("clusterVersion"));
  }
}
