package io.bordermine.coordinator.engine.storage;

/** The offset and length of one record of the reply log. */
public record Chunk(long offset, int length) {
  /** A record that was never stored. */
  static final Chunk UNKNOWN = new Chunk(-1, 0);

  long getEnd() {
    return offset + length;
  }
}
