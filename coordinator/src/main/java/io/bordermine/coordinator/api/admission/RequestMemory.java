package io.bordermine.coordinator.api.admission;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** The heap that one request holds for its parameters, documents and counts, until it ends. */
public final class RequestMemory {
  /** The limits of concurrent requests bound what smaller ones take. */
  private static final int UNRESERVED_BYTES = 8192;

  /** A value's tree node, and its copies in a filter's list and set. */
  private static final long BYTES_PER_JSON_VALUE = 128;

  /** The body itself, the decoded strings, and the text that is retained with a result. */
  private static final long COPIES_PER_JSON_BYTE = 4;

  /** The tree of the densest document, which is a list of one-letter codes. */
  private static final long BYTES_PER_DOCUMENT_BYTE = 20;

  private final ResourceLimit.@Nullable Reservation reservation;
  private final long maxBytes;
  private long byteCount;
  private long documentBytes;
  private long rowBytes;

  private RequestMemory(ResourceLimit.@Nullable Reservation reservation, long maxBytes) {
    this.reservation = reservation;
    this.maxBytes = maxBytes;
  }

  /** Returns a handler that charges the memory of {@code handler} to {@code limit}. */
  public static Handler limitHandler(ResourceLimit limit, Handler handler) {
    return context -> {
      ClientConnection connection = ClientConnection.of(context);
      try (var reservation = limit.createReservation(connection)) {
        // A request that took the whole capacity could never run beside a watch.
        connection.setMemory(new RequestMemory(reservation, limit.getCapacity() / 2));
        handler.handle(context);
      }
    };
  }

  public static RequestMemory of(Context context) {
    return ClientConnection.of(context).getMemory();
  }

  static RequestMemory createUnlimited() {
    return new RequestMemory(null, 0);
  }

  public static long estimateParsedBytes(byte[] json) {
    long valueCount = 0;
    for (byte value : json) {
      if (value == ',' || value == '[' || value == '{') {
        valueCount++;
      }
    }
    return BYTES_PER_JSON_VALUE * valueCount + COPIES_PER_JSON_BYTE * json.length;
  }

  /** Reserves the heap to decode {@code document}. A request decodes one at a time. */
  public void reserveDocument(DocumentStore.Document document) {
    long neededBytes = Math.max(documentBytes, BYTES_PER_DOCUMENT_BYTE * getDecodedSize(document));
    addBytes(neededBytes - documentBytes);
    documentBytes = neededBytes;
  }

  /** Reserves the heap for the extra measures of rows. A request computes one set at a time. */
  public void reserveRows(long neededBytes) {
    rowBytes = Math.max(rowBytes, neededBytes);
    addBytes(0);
  }

  /**
   * Releases the parsed body of a watch, except for {@code retainedBytes}. Fails with {@code
   * OVERLOADED} if the client's watches would hold more than half of the limit.
   */
  public void retainForWatch(long retainedBytes) {
    addBytes(retainedBytes + documentBytes - byteCount);
    if (reservation != null && !reservation.tryHoldIndefinitely()) {
      throw new BordermineException(
          ErrorCode.OVERLOADED,
          "the filters of this client's watches exceed its limit of %d bytes; end a watch, or exclude categories instead of items"
              .formatted(maxBytes));
    }
  }

  /** Waits briefly for {@code change} more bytes, and then fails with {@code OVERLOADED}. */
  public void addBytes(long change) {
    byteCount += change;
    if (reservation != null) {
      // The sizes of parameters and documents have limits, and their estimates are far too high.
      long neededBytes = Math.min(byteCount, maxBytes) + rowBytes;
      reservation.resizeWithExcess(neededBytes <= UNRESERVED_BYTES ? 0 : neededBytes, maxBytes);
    }
  }

  /** Returns the size of the JSON text, with which gzip ends. */
  private static long getDecodedSize(DocumentStore.Document document) {
    ByteString content = document.content();
    return Integer.toUnsignedLong(
        content
            .substring(content.size() - Integer.BYTES)
            .asReadOnlyByteBuffer()
            .order(ByteOrder.LITTLE_ENDIAN)
            .getInt());
  }
}
