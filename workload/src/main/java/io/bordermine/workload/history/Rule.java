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
  NO_OMITTED_SITE,
  /** An exact cut includes all earlier acknowledgements, except at sites that may and do lag. */
  FRESHNESS,
  /** An answer has the documented order, size and {@code minCount}, and repeats no itemset. */
  ANSWER_FORMAT
}
