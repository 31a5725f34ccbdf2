package io.bordermine.coordinator.api;

import io.bordermine.coordinator.EngineStatus;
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
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;

/** Restricts analyst tokens to counts of at least {@code minDisclosedCount}. */
final class DisclosurePolicy {
  private static final Threshold HIGHEST_THRESHOLD = new Threshold.MinSupport(BigDecimal.ONE);
  private static final int SLOT_COUNT = 4093;

  private final QueryEngine engine;
  private final Disclosure restricted;

  /** By the hash of a scope. A collision only defers a denial to the answer. */
  private final AtomicLongArray lastBasketCounts = new AtomicLongArray(SLOT_COUNT);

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
  void checkRequest(
      Context context,
      Threshold threshold,
      QueryEngine.Scope scope,
      Duration timeout,
      JsonLineStream stream)
      throws InterruptedException, ExecutionException {
    Disclosure disclosure = getDisclosure(context);
    if (threshold instanceof Threshold.MinCount(long minCount)) {
      disclosure.checkMinCount(minCount);
    }
    int slot = Math.floorMod(scope.hashCode(), SLOT_COUNT);
    BooleanSupplier isForbidden =
        () -> threshold.getMinCount(lastBasketCounts.get(slot)) < disclosure.minDisclosedCount();
    if (isForbidden.getAsBoolean() && !scope.baskets().limitsDates()) {
      EngineStatus status = ClientConnection.of(context).awaitResult(engine.getStatus());
      lastBasketCounts.set(
          slot,
          status.sites().stream()
              .filter(site -> scope.sites().isEmpty() || scope.sites().contains(site.site()))
              .mapToLong(site -> StatusEndpoint.countLatestBaskets(site, status.published()))
              .sum());
    }
    // The status can lack the writes of the last seconds, so a denial needs a fresh cut.
    if (isForbidden.getAsBoolean()) {
      long basketCount = fetchBasketCount(scope, stream, timeout);
      lastBasketCounts.set(slot, basketCount);
      disclosure.checkThreshold(threshold.getMinCount(basketCount), basketCount);
    }
  }

  private long fetchBasketCount(QueryEngine.Scope scope, JsonLineStream stream, Duration timeout) {
    AnswerQueue answers = new AnswerQueue();
    Cancellable query =
        engine.submitQuery(
            new QueryEngine.Query(
                HIGHEST_THRESHOLD,
                QueryEngine.AllowLag.UNREACHABLE,
                timeout,
                true,
                true,
                scope,
                QueryEngine.Restriction.NONE),
            answers);
    try {
      return answers.awaitAnswer(stream).basketCount();
    } finally {
      query.cancel();
    }
  }
}
