package io.bordermine.client;

import java.util.List;
import java.util.Map;

/**
 * Requires that no unexpired batch was inserted after {@code listedSequence}.
 *
 * @param prefixes of the batch ids that count; empty for all
 * @param ownIdPart batch ids that contain it do not count, unless it is empty
 */
public record InsertCondition(long listedSequence, List<String> prefixes, String ownIdPart) {
  Map<String, Object> getParameters() {
    return Map.of("ifNoneAfter", listedSequence, "prefix", prefixes, "except", ownIdPart);
  }
}
