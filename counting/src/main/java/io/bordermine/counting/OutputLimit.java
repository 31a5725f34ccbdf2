package io.bordermine.counting;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Bounds the total output of all threads of a scan. */
final class OutputLimit {
  /** A thread adds to the shared total in steps of this size, to avoid contention. */
  private static final int STEP = 1024;

  private final long limit;
  private final Supplier<String> message;
  private final AtomicLong approximateTotal = new AtomicLong();

  OutputLimit(long limit, Supplier<String> message) {
    this.limit = limit;
    this.message = message;
  }

  static OutputLimit forItemsets(String kind, long minCount, long limit) {
    return new OutputLimit(
        limit,
        () ->
            "the %s itemsets at minCount %d exceed the limit of %d"
                .formatted(kind, minCount, limit));
  }

  /** Records that one thread's output has grown by one element, to {@code threadSize}. */
  void recordElement(int threadSize) {
    if (threadSize % STEP == 0) {
      checkTotal(approximateTotal.addAndGet(STEP));
    }
  }

  void checkTotal(long total) {
    if (total > limit) {
      throw new BordermineException(ErrorCode.RESULT_TOO_LARGE, message.get());
    }
  }
}
