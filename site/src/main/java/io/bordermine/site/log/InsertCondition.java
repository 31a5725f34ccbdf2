package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Requires that a client which has listed the batches up to {@code listedSequence} has missed none
 * that it did not write itself.
 *
 * @param prefixes of the ids that the client has listed; empty for all
 * @param ownIdPart what the ids of the client's own batches contain; empty if it has none
 * @param patterns of the ids that count; empty for all. Each has one {@code *} for any text, and
 *     may have {@code ?} for any character.
 */
public record InsertCondition(
    long listedSequence, List<String> prefixes, String ownIdPart, List<String> patterns) {
  public InsertCondition {
    for (String pattern : patterns) {
      Validation.checkArgument(
          pattern.chars().filter(character -> character == '*').count() == 1,
          "pattern must contain exactly one '*'");
    }
  }

  /**
   * Throws unless the condition holds at the end of the log, committed or not.
   *
   * @param unindexedBatchIds of the inserts that are about to be appended before this one
   */
  public void checkLog(LogIndex index, Collection<String> unindexedBatchIds) {
    unindexedBatchIds.forEach(this::checkUnlistedBatch);
    for (long sequence : index.findLiveInserts(Long.MIN_VALUE, Long.MAX_VALUE)) {
      if (sequence > listedSequence) {
        RecordHeader insert = index.getHeader(sequence);
        if (insert.getFirstSequence() > listedSequence) {
          checkUnlistedBatch(insert.batchId());
        }
      }
    }
  }

  private void checkUnlistedBatch(String batchId) {
    if ((prefixes.isEmpty() || prefixes.stream().anyMatch(batchId::startsWith))
        && (patterns.isEmpty()
            || patterns.stream().anyMatch(pattern -> matchesPattern(batchId, pattern)))
        && (ownIdPart.isEmpty() || !batchId.contains(ownIdPart))) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          "batch %s was inserted after sequence %d; list the batches again"
              .formatted(batchId, listedSequence));
    }
  }

  private static boolean matchesPattern(String batchId, String pattern) {
    int wildcardIndex = pattern.indexOf('*');
    int suffixOffset = batchId.length() - pattern.length();
    return suffixOffset >= -1
        && IntStream.range(0, pattern.length())
            .filter(index -> index != wildcardIndex && pattern.charAt(index) != '?')
            .allMatch(index ->
                pattern.charAt(index)
                    == batchId.charAt(index < wildcardIndex ? index : index + suffixOffset));
  }
}
