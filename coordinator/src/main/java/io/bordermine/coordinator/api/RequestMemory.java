package io.bordermine.coordinator.api;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import org.jspecify.annotations.Nullable;

/** The heap that one request holds for its parameters, documents and counts, until it ends. */
final class RequestMemory {
  /** The limits of concurrent requests bound what smaller ones take. */
  private static final int UNRESERVED_BYTES = 8192;

  /** A value's tree node, and its copies in a filter's list and set. */
  private static final long BYTES_PER_JSON_VALUE = 128;

  /** The body itself, the decoded strings, and the text that is retained with a result. */
  private static final long COPIES_PER_JSON_BYTE = 4;

  private static final String ATTRIBUTE = RequestMemory.class.getName();

  private final ResourceLimit.@Nullable Reservation reservation;
  private final long maxBytes;
  private long byteCount;

  private RequestMemory(ResourceLimit.@Nullable Reservation reservation, long maxBytes) {
    this.reservation = reservation;
    this.maxBytes = maxBytes;
  }

  /** Returns a handler that charges the memory of {@code handler} to {@code limit}. */
  static Handler limitHandler(ResourceLimit limit, Handler handler) {
    return context -> {
      try (var reservation = limit.createReservation(ClientConnection.of(context))) {
        // A request that took the whole capacity could never run beside a watch.
        context.attribute(ATTRIBUTE, new RequestMemory(reservation, limit.getCapacity() / 2));
        handler.handle(context);
      }
    };
  }

  /** Outside {@link #limitHandler}, the result reserves nothing. */
  static RequestMemory of(Context context) {
    RequestMemory memory = context.attribute(ATTRIBUTE);
    return memory == null ? new RequestMemory(null, 0) : memory;
  }

  static long estimateParsedBytes(byte[] json) {
    long valueCount = 0;
    for (byte value : json) {
      if (value == ',' || value == '[' || value == '{') {
        valueCount++;
      }
    }
    return BYTES_PER_JSON_VALUE * valueCount + COPIES_PER_JSON_BYTE * json.length;
  }

  /** Waits briefly for {@code change} more bytes, and then fails with {@code OVERLOADED}. */
  void addBytes(long change) {
    byteCount += change;
    if (reservation != null) {
      reservation.resize(byteCount <= UNRESERVED_BYTES ? 0 : Math.min(byteCount, maxBytes));
    }
  }
}
