package io.bordermine.client;

/** A request body with its media type. */
public record RequestBody(String contentType, byte[] content) {
  /** One basket a line, with items separated by spaces or tabs. */
  public static RequestBody ofText(byte[] content) {
    return new RequestBody("text/plain", content);
  }

  /** One JSON array of items a line. */
  public static RequestBody ofNdjson(byte[] content) {
    return new RequestBody("application/x-ndjson", content);
  }

  public static RequestBody ofJson(Object value) {
    return new RequestBody("application/json", Json.MAPPER.writeValueAsBytes(value));
  }
}
