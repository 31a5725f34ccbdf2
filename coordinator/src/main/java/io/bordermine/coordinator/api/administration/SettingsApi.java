package io.bordermine.coordinator.api.administration;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.state.SettingsService;
import io.bordermine.core.SettingLimits;
import io.bordermine.core.Validation;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.server.Access;
import io.bordermine.server.Requests;
import io.bordermine.server.Routes;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Serves {@code /v1/settings}. */
public record SettingsApi(SettingsService settings, LeaderRouter router) {
  private static final String PATH = "/v1/settings";

  private record SettingsJson(
      long version, int windowDays, String timeZone, int minDisclosedCount) {}

  public void registerRoutes(Routes routes) {
    routes.get(PATH, Access.ANALYST, router.requireLeader(this::handleGet));
    routes.post(PATH, Access.ADMINISTRATOR, router.requireLeader(this::handlePost));
  }

  private void handleGet(Context context) throws InterruptedException, ExecutionException {
    Requests.rejectQueryParameters(context);
    writeSettings(context, settings.readSettings());
  }

  private void handlePost(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readBody(context);
    var windowDays = parameters.findLong("windowDays", 0, SettingLimits.MAX_WINDOW_DAYS);
    var timeZone = parameters.findText("timeZone").map(SettingLimits::normalizeTimeZone);
    var minDisclosedCount =
        parameters.findLong("minDisclosedCount", 1, SettingLimits.MAX_MIN_DISCLOSED_COUNT);
    parameters.rejectUnknownNames();
    Validation.checkArgument(
        windowDays.isPresent() || timeZone.isPresent() || minDisclosedCount.isPresent(),
        "the request must have windowDays, timeZone or minDisclosedCount");
    writeSettings(
        context,
        settings.changeSettings(next -> {
          windowDays.ifPresent(days -> next.setWindowDays(Math.toIntExact(days)));
          timeZone.ifPresent(next::setTimeZone);
          minDisclosedCount.ifPresent(count -> next.setMinDisclosedCount(Math.toIntExact(count)));
        }));
  }

  private static void writeSettings(Context context, CompletableFuture<SharedSettings> result)
      throws InterruptedException, ExecutionException {
    SharedSettings values = ClientConnection.of(context).awaitResult(result);
    context.json(
        new SettingsJson(
            values.getVersion(),
            values.getWindowDays(),
            values.getTimeZone(),
            values.getMinDisclosedCount()));
  }
}
