package io.bordermine.formats;

/** The integer of an unused column whose type is a duration, and which thus states no date. */
record DurationCell(String text) {
  @Override
  public String toString() {
    return text;
  }
}
