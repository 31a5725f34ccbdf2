package io.bordermine.client;

/** What a load has to do for one partition, according to {@link SiteLoader#checkLoad}. */
public enum LoadAction {
  /** Nothing stored can conflict with the input. */
  WRITE,
  /** The outcome depends on the baskets: preview the batches, or supply their content hash. */
  COMPARE,
  /** The site has equal baskets under this key. */
  SKIP,
  /** The source had these baskets, but an overwrite has removed them. */
  SUPERSEDED
}
