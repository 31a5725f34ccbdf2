package io.bordermine.coordinator.engine;

import io.bordermine.core.SitePosition;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Operations on cuts in the engine's form: one position for each site index. */
final class Cuts {
  private Cuts() {}

  static SitePosition[] merge(SitePosition[] first, SitePosition[] second) {
    SitePosition[] merged = first.clone();
    Arrays.setAll(merged, site -> SitePosition.max(first[site], second[site]));
    return merged;
  }

  static boolean includes(SitePosition[] cut, SitePosition[] other) {
    return IntStream.range(0, cut.length)
        .allMatch(site -> cut[site].sequence() >= other[site].sequence());
  }

  static long countInserted(SitePosition[] cut) {
    return Arrays.stream(cut).mapToLong(SitePosition::insertedBaskets).sum();
  }

  static long countExpired(SitePosition[] cut) {
    return Arrays.stream(cut).mapToLong(SitePosition::expiredBaskets).sum();
  }

  static long countBaskets(SitePosition[] cut) {
    return countInserted(cut) - countExpired(cut);
  }

  static long countChanges(SitePosition... cut) {
    return countInserted(cut) + countExpired(cut);
  }
}
