package io.bordermine.site.partitions;

/** What follows for one partition from the parameters and the sums of a load. */
public enum LoadAction {
  /** Nothing stored can conflict with the input. */
  WRITE,
  /** The outcome depends on the input's receipts or on its content hash. */
  COMPARE,
  /** The site has equal baskets under this key. */
  SKIP,
  /** The source is stored with equal baskets, but an overwrite has replaced those of this date. */
  SUPERSEDED;

  boolean isSkipped() {
    return this == SKIP || this == SUPERSEDED;
  }
}
