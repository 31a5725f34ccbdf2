package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.util.Collection;
import java.util.List;

/**
 * Requires that a client which has listed the batches up to {@code listedSequence} has missed none
 * that it did not write itself.
 *
 * @param prefixes of the ids that the client has listed; empty for all
 * @param ownIdPart what the ids of the client's own batches contain; empty if it has none
 */
public record InsertCondition(long listedSequence, List<String> prefixes, String ownIdPart) {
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
        && (ownIdPart.isEmpty() || !batchId.contains(ownIdPart))) {
      throw new BordermineException(
          ErrorCode.PRECONDITION_FAILED,
          "batch %s was inserted after sequence %d; list the batches again"
              .formatted(batchId, listedSequence));
    }
  }
}
