package io.bordermine.coordinator.results;

/**
 * The values of {@code minDisclosedCount} at which analysts may read a result. A lower value can
 * refuse a scope too, because the periods move with it.
 */
public record SettingRange(long lowest, long highest) {
  public static final SettingRange ALL = upTo(Long.MAX_VALUE);
  public static final SettingRange NONE = upTo(1);

  public static SettingRange upTo(long highest) {
    return new SettingRange(1, highest);
  }

  public static SettingRange ofValue(long value) {
    return new SettingRange(value, value);
  }

  public SettingRange intersect(SettingRange other) {
    var range = new SettingRange(Math.max(lowest, other.lowest), Math.min(highest, other.highest));
    return range.lowest > range.highest ? NONE : range;
  }

  /** The value 1 restricts nothing, so every range permits it. */
  public boolean permitsValue(long value) {
    return value == 1 || (lowest <= value && value <= highest);
  }
}
