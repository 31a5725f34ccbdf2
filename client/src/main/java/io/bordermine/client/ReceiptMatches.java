package io.bordermine.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.LocalDate;
import java.util.List;

/**
 * The stored receipts that have the ids of a request.
 *
 * @param today the date that the site would give a batch without one
 */
public record ReceiptMatches(LocalDate today, List<Match> matches) {
  /** How a stored receipt relates to a requested one, in ascending order of preference. */
  public enum Kind {
    /** The ids differ in characters that a reader of the text cannot see. */
    @JsonProperty("unnormalized")
    UNNORMALIZED,
    /** The window has the id with other items. */
    @JsonProperty("changed")
    CHANGED,
    /** A correction has taken the receipt out of the window. */
    @JsonProperty("outdated")
    OUTDATED,
    /** The window has the receipt. */
    @JsonProperty("equal")
    EQUAL,
    /** Several dates have the id, and the window has it with other items on one of them. */
    @JsonProperty("ambiguous")
    AMBIGUOUS
  }

  /** The {@code indexes} count the request's baskets, and then its receipts without items. */
  public record Match(LocalDate date, Kind kind, List<Integer> indexes) {}
}
