package io.bordermine.workload.history;

/** What a history can violate. Locality is not among them: clients cannot observe it. */
public enum Rule {
  /** Every acknowledged operation and every published sequence is in the site's final log. */
  DURABILITY,
  /** An operation has one sequence, and a repeated request is reported as a duplicate. */
  EXACTLY_ONCE,
  /** A log has no gaps, only requested operations, and the order in which clients saw them. */
  SEQUENCE_ORDER,
  EXACTNESS,
  MONOTONIC_CUTS,
  SOUND_BOUNDS,
  /** Within a stream and at one cut, no bound gets weaker and no frequent itemset is delisted. */
  REFINEMENT,
  /** A cut names exactly the sites of its scope. */
  NO_OMITTED_SITE,
  /**
   * The cut of an exact or converged answer or of a count includes all earlier acknowledgements,
   * except at sites that may and do lag. A reachable site lags only after 1.8 s, never with {@code
   * allowLag: none}, and in an exact answer not together with most others.
   */
  FRESHNESS,
  /** An answer has the documented order, size and {@code minCount}, and repeats no itemset. */
  ANSWER_FORMAT
}
