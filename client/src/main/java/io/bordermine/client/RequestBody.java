package io.bordermine.client;

import java.io.ByteArrayOutputStream;

/** A request body with its media type. */
public record RequestBody(String contentType, byte[] content) {
  /** One basket a line, with items separated by spaces or tabs. */
  public static RequestBody ofText(byte[] content) {
    return new RequestBody("text/plain", content);
  }

  /** One JSON array of items, or one {@link Receipt}, a line. */
  public static RequestBody ofNdjson(byte[] content) {
    return new RequestBody("application/x-ndjson", content);
  }

  public static RequestBody ofReceipts(Iterable<Receipt> receipts) {
    var lines = new ByteArrayOutputStream();
    for (Receipt receipt : receipts) {
      lines.writeBytes(Json.MAPPER.writeValueAsBytes(receipt));
      lines.write('\n');
    }
    return ofNdjson(lines.toByteArray());
  }

  public static RequestBody ofJson(Object value) {
    return new RequestBody("application/json", Json.MAPPER.writeValueAsBytes(value));
  }
}
