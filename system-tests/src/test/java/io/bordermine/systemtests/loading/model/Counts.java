package io.bordermine.systemtests.loading.model;

/**
 * What a command reports for one site. An expiry reports only {@code removed}.
 *
 * @param inserted includes {@code replaced}
 * @param present the baskets that are skipped because the window has them
 * @param corrected the receipts that are skipped because they were replaced or voided
 * @param unmatched the voids that have matched no receipt
 */
public record Counts(
    long inserted, long present, long replaced, long removed, long corrected, long unmatched) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0, 0, 0);
  static final Counts INSERTED = ofInserted(1);
  static final Counts PRESENT = ofPresent(1);
  static final Counts REPLACED = new Counts(1, 0, 1, 0, 0, 0);
  static final Counts CORRECTED = new Counts(0, 0, 0, 0, 1, 0);
  static final Counts UNMATCHED = new Counts(0, 0, 0, 0, 0, 1);

  static Counts ofInserted(long basketCount) {
    return new Counts(basketCount, 0, 0, 0, 0, 0);
  }

  static Counts ofPresent(long basketCount) {
    return new Counts(0, basketCount, 0, 0, 0, 0);
  }

  public static Counts ofRemoved(long basketCount) {
    return new Counts(0, 0, 0, basketCount, 0, 0);
  }

  public Counts add(Counts other) {
    return new Counts(
        inserted + other.inserted,
        present + other.present,
        replaced + other.replaced,
        removed + other.removed,
        corrected + other.corrected,
        unmatched + other.unmatched);
  }
}
