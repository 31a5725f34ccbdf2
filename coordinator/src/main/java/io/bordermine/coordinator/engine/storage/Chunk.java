package io.bordermine.coordinator.engine.storage;

/**
 * The location of one record of the reply log.
 *
 * @param length the bytes in the main file of its segment
 * @param part the file of the segment that has the payload
 * @param partLength the bytes in that file, unless it is the main one
 */
public record Chunk(long offset, int length, int part, int partLength) {
  /** A record that was never stored. */
  static final Chunk UNKNOWN = new Chunk(-1, 0, LogParts.MAIN, 0);

  public long getEnd() {
    return offset + length;
  }

  public long countBytes() {
    return (long) length + partLength;
  }
}
