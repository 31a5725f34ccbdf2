package io.bordermine.client;

import java.util.List;
import java.util.Map;

/**
 * Requires that no unexpired batch was inserted after {@code listedSequence}.
 *
 * @param prefixes of the batch ids that count; empty for all
 * @param ownIdPart batch ids that contain it do not count, unless it is empty
 * @param patterns of the batch ids that count, each with one {@code *} and any {@code ?}; empty for
 *     all
 */
public record InsertCondition(
    long listedSequence, List<String> prefixes, String ownIdPart, List<String> patterns) {
  public InsertCondition(long listedSequence, List<String> prefixes, String ownIdPart) {
    this(listedSequence, prefixes, ownIdPart, List.of());
  }

  public InsertCondition withPatterns(List<String> newPatterns) {
    return new InsertCondition(listedSequence, prefixes, ownIdPart, newPatterns);
  }

  Map<String, Object> getParameters() {
    return Map.of(
        "ifNoneAfter",
        listedSequence,
        "prefix",
        prefixes,
        "except",
        ownIdPart,
        "pattern",
        patterns);
  }
}
