package io.bordermine.site.border.resources;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.site.border.plans.LocalCounts;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the failures of requests. */
public final class Failures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  /** Returns whether {@code failure} is one that leaves a {@link LocalCounts} consistent. */
  public static boolean isExpected(Throwable failure) {
    return findRefusal(failure) != null;
  }

  /** Converts any failure. The message of an unexpected one stays at the site. */
  public static RefusalException toRefusal(Throwable failure) {
    RefusalException refusal = findRefusal(failure);
    return refusal != null
        ? refusal
        : new RefusalException(RefusalReason.UNAVAILABLE, "counting failed; see the site's log");
  }

  public static void logIfUnexpected(Throwable failure) {
    if (!isExpected(failure)) {
      LOGGER.error("Counting failed", failure);
    }
  }

  private static @Nullable RefusalException findRefusal(@Nullable Throwable failure) {
    return switch (failure) {
      case CompletionException e -> findRefusal(e.getCause());
      case RefusalException e -> e;
      case CancellationException _ ->
          new RefusalException(RefusalReason.UNAVAILABLE, "the request was cancelled");
      case BordermineException e when e.getCode() == ErrorCode.RESULT_TOO_LARGE ->
          new RefusalException(RefusalReason.TOO_MANY_CANDIDATES, String.valueOf(e.getMessage()));
      case null, default -> null;
    };
  }
}
