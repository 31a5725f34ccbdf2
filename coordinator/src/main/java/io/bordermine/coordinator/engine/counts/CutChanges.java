package io.bordermine.coordinator.engine.counts;

import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.PlanScope;

/**
 * What may have changed between a counted cut and a later one.
 *
 * @param inserted no count has risen by more
 * @param expired no count has fallen by more
 * @param basketChange the change of the number of baskets in all windows
 */
public record CutChanges(long inserted, long expired, long basketChange) {
  public static final CutChanges NONE = new CutChanges(0, 0, 0);

  /** {@code later} may also precede {@code counted}, as the cut of an earlier answer does. */
  public static CutChanges between(SitePosition counted, SitePosition later) {
    if (later.sequence() < counted.sequence()) {
      CutChanges forward = between(later, counted);
      return new CutChanges(
          /* inserted= */ forward.expired, /* expired= */ forward.inserted, -forward.basketChange);
    }
    return new CutChanges(
        Math.min(later.insertedBaskets() - counted.insertedBaskets(), later.getBasketCount()),
        Math.min(later.expiredBaskets() - counted.expiredBaskets(), counted.getBasketCount()),
        later.getBasketCount() - counted.getBasketCount());
  }

  public static CutChanges between(Cut counted, Cut later) {
    return later.positions().entrySet().stream()
        .map(entry -> between(counted.getPosition(entry.getKey()), entry.getValue()))
        .reduce(NONE, CutChanges::add);
  }

  public CutChanges add(CutChanges other) {
    return new CutChanges(
        inserted + other.inserted, expired + other.expired, basketChange + other.basketChange);
  }

  /** Returns the baskets in scope at the later cut. Only a site knows which changes it selects. */
  public long adjustBasketCount(long counted, PlanScope scope) {
    return scope.limitsBaskets() ? counted : counted + basketChange;
  }
}
