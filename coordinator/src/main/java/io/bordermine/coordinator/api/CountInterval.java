package io.bordermine.coordinator.api;

/** Inclusive bounds on a count, which are equal if it is known. */
record CountInterval(long lowerBound, long upperBound) {
  static CountInterval ofCount(long count) {
    return new CountInterval(count, count);
  }

  long getWidth() {
    return upperBound - lowerBound;
  }

  CountInterval add(CountInterval other) {
    return new CountInterval(lowerBound + other.lowerBound, upperBound + other.upperBound);
  }
}
