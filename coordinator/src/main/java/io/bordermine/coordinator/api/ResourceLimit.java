package io.bordermine.coordinator.api;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.Handler;

/** A bounded quantity, such as concurrent requests or bytes, that is refused when it is used up. */
final class ResourceLimit {
  private final long capacity;
  private final String unit;
  private long used;

  ResourceLimit(long capacity, String unit) {
    this.capacity = capacity;
    this.unit = unit;
  }

  /** Returns a handler that holds one unit while {@code handler} runs. */
  Handler limitHandler(Handler handler) {
    return context -> {
      try (Reservation reservation = createReservation()) {
        reservation.resize(1);
        handler.handle(context);
      }
    };
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** One request's share, which is initially zero. */
  final class Reservation implements AutoCloseable {
    private long amount;

    boolean tryResize(long newAmount) {
      synchronized (ResourceLimit.this) {
        if (used - amount + newAmount > capacity) {
          return false;
        }
        used += newAmount - amount;
        amount = newAmount;
        return true;
      }
    }

    void resize(long newAmount) {
      if (newAmount > capacity) {
        throw new BordermineException(
            ErrorCode.RESULT_TOO_LARGE,
            "the request exceeds the limit of %d %s; request fewer rows".formatted(capacity, unit));
      }
      if (!tryResize(newAmount)) {
        throw new BordermineException(
            ErrorCode.OVERLOADED,
            "the coordinator has reached its limit of %d %s".formatted(capacity, unit));
      }
    }

    @Override
    public void close() {
      resize(0);
    }
  }
}
