package io.bordermine.coordinator.engine.storage;

import java.util.List;
import java.util.stream.Stream;

/**
 * What one site has contributed to a tier: the keys of stored replies that add up to its report.
 */
public record SiteVector(List<String> keys) {
  public static final SiteVector EMPTY = new SiteVector(List.of());

  /** The vector of a site whose replies are in a tier's sums, but were never stored. */
  public static final SiteVector UNKNOWN = new SiteVector(List.of("unknown"));

  public SiteVector append(SiteVector suffix) {
    return new SiteVector(Stream.concat(keys.stream(), suffix.keys.stream()).toList());
  }

  /** Returns this vector with {@code replacement} instead of {@code prefix}, if it begins so. */
  public SiteVector replacePrefix(SiteVector prefix, SiteVector replacement) {
    int length = prefix.keys.size();
    return length <= keys.size() && keys.subList(0, length).equals(prefix.keys)
        ? replacement.append(new SiteVector(keys.subList(length, keys.size())))
        : this;
  }
}
