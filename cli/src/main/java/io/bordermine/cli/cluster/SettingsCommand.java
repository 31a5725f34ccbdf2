package io.bordermine.cli.cluster;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.client.RequestBody;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The command {@code cluster settings}. */
@Command(
    name = "settings",
    description =
        "Changes the given settings of a running cluster, and prints the stored ones as JSON.")
final class SettingsCommand implements Runnable {
  static final String CHANGE_HINT =
      "Once a cluster has run, only `bordermine cluster settings` changes its windowDays, timeZone and minDisclosedCount.";

  private static final String PATH = "/v1/settings";

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private StoredSettingsOptions options;

  @Override
  public void run() {
    spec.commandLine()
        .getOut()
        .println(connection.callCoordinator(createRequest(options.toFields())));
  }

  /** Returns a request that changes {@code fields}, or only reads if there are none. */
  static ApiRequest createRequest(Map<String, Object> fields) {
    return fields.isEmpty()
        ? ApiRequest.createGet(PATH)
        : new ApiRequest("POST", PATH, RequestBody.ofJson(fields));
  }
}
