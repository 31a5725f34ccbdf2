package io.bordermine.client;

/** One committed operation of a site; {@code type} is {@code insert} or {@code expire}. */
public record LogEntry(long sequence, String type, String batchId, long basketCount) {
  public boolean isInsert() {
    return type.equals("insert");
  }
}
