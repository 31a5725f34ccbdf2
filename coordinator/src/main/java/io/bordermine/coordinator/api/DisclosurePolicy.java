package io.bordermine.coordinator.api;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.core.Threshold;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

/** Restricts analyst tokens to counts of at least {@code minDisclosedCount}. */
final class DisclosurePolicy {
  private static final Threshold HIGHEST_THRESHOLD = new Threshold.MinSupport(BigDecimal.ONE);

  private final QueryEngine engine;
  private final Disclosure restricted;
  private volatile long lastBasketCount;

  DisclosurePolicy(QueryEngine engine, int minDisclosedCount) {
    this.engine = engine;
    restricted = new Disclosure(minDisclosedCount);
  }

  Disclosure getDisclosure(Context context) {
    return Requests.findToken(context)
            .filter(token -> token.role() != Token.Role.ADMINISTRATOR)
            .isPresent()
        ? restricted
        : Disclosure.UNRESTRICTED;
  }

  /**
   * Refuses a forbidden threshold before the sites work on it. Each answer needs its own check too,
   * because the basket count changes.
   */
  void checkRequest(Context context, Threshold threshold, Duration timeout, JsonLineStream stream)
      throws InterruptedException, ExecutionException {
    Disclosure disclosure = getDisclosure(context);
    if (threshold instanceof Threshold.MinCount(long minCount)) {
      disclosure.checkMinCount(minCount);
    }
    ClientConnection connection = ClientConnection.of(context);
    if (threshold.getMinCount(lastBasketCount) < disclosure.minDisclosedCount()) {
      lastBasketCount =
          StatusEndpoint.countLatestBaskets(connection.awaitResult(engine.getStatus()));
    }
    // The status can lack the writes of the last seconds, so a denial needs a fresh cut.
    if (threshold.getMinCount(lastBasketCount) < disclosure.minDisclosedCount()) {
      long basketCount = fetchBasketCount(stream, timeout);
      disclosure.checkThreshold(threshold.getMinCount(basketCount), basketCount);
    }
  }

  private long fetchBasketCount(JsonLineStream stream, Duration timeout) {
    AnswerQueue answers = new AnswerQueue();
    Cancellable query =
        engine.submitQuery(
            new QueryEngine.Query(
                HIGHEST_THRESHOLD,
                QueryEngine.AllowLag.UNREACHABLE,
                timeout,
                true,
                true,
                QueryEngine.Scope.ALL,
                QueryEngine.Restriction.NONE),
            answers);
    try {
      return answers.awaitAnswer(stream).basketCount();
    } finally {
      query.cancel();
    }
  }
}
