package io.bordermine.core;

/** Inclusive bounds on a count, which are equal if it is known. */
public record CountInterval(long lowerBound, long upperBound) {
  public static CountInterval ofCount(long count) {
    return new CountInterval(count, count);
  }

  public long computeWidth() {
    return upperBound - lowerBound;
  }

  public CountInterval add(CountInterval other) {
    return new CountInterval(lowerBound + other.lowerBound, upperBound + other.upperBound);
  }
}
