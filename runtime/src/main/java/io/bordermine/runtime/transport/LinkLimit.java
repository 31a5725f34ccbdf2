package io.bordermine.runtime.transport;

/** The round trip of an emulated link and its rate in each direction. */
public record LinkLimit(double roundTripMillis, double megabitsPerSecond) {
  public LinkLimit {
    if (!(roundTripMillis >= 0 && megabitsPerSecond > 0)) {
      throw new IllegalArgumentException(
          "expected roundTripMillis >= 0 and megabitsPerSecond > 0, got %s and %s"
              .formatted(roundTripMillis, megabitsPerSecond));
    }
  }
}
