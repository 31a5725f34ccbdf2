package io.bordermine.site.log;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the revisions that make an insert and its staged parts the whole content of their dates.
 */
record DateReplacement(LogStore store, String batchId) {
  void addRevisions(EncodedBatch request, int epochDay, int partCount, InsertOutcome outcome)
      throws IOException {
    LogIndex index = store.getIndex();
    Map<Integer, List<RecordHeader>> partsByDay =
        new TreeMap<>(Map.of(epochDay, new ArrayList<>()));
    for (int number = 1; number <= partCount; number++) {
      RecordHeader part = findStagedPart(batchId + "." + number);
      partsByDay.computeIfAbsent(part.epochDay(), _ -> new ArrayList<>()).add(part);
      outcome.revisions.add(
          createRevision(part, Revision.Kind.ACTIVATE, part.summary().getStoredCount()));
    }
    for (Map.Entry<Integer, List<RecordHeader>> day : partsByDay.entrySet()) {
      checkDistinctIds(day.getKey() == epochDay ? request.hashes() : null, day.getValue());
      for (long sequence : index.findLiveInserts(day.getKey(), day.getKey())) {
        RecordHeader insert = index.getHeader(sequence);
        if (index.isActive(insert)) {
          outcome.revisions.add(
              createRevision(insert, Revision.Kind.CLEAR, index.countRemainingBaskets(insert)));
        }
      }
    }
    if (outcome.revisions.isEmpty()) {
      // No batch has sequence 0. This tells the record from a plain insert with the same content.
      outcome.revisions.add(new Revision(0, Revision.Kind.CLEAR, 0, IntList.of()));
    }
    outcome.checkSize();
  }

  private static Revision createRevision(RecordHeader insert, Revision.Kind kind, int basketCount) {
    return new Revision(insert.getSequence(), kind, basketCount, IntList.of());
  }

  private RecordHeader findStagedPart(String partId) {
    LogIndex index = store.getIndex();
    RecordHeader part = index.findInsert(partId);
    if (part == null
        || !index.awaitsActivation(part)
        || index.findExpiry(part.getSequence()) != null) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          "batch " + partId + " is not staged; repeat all parts with a new batch id");
    }
    return part;
  }

  private void checkDistinctIds(@Nullable BasketHashes request, List<RecordHeader> parts)
      throws IOException {
    LongSet idHashes =
        new LongOpenHashSet(request == null || parts.isEmpty() ? new long[0] : request.idHashes());
    for (RecordHeader part : parts) {
      for (long idHash : store.requireHashes(part.getSequence()).idHashes()) {
        if (idHash != BasketHashes.NO_ID && !idHashes.add(idHash)) {
          throw new BordermineException(
              ErrorCode.BATCH_CONFLICT,
              "batch " + part.batchId() + " repeats a receipt id of another part");
        }
      }
    }
  }
}
