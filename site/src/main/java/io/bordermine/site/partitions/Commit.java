package io.bordermine.site.partitions;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.format.Revision;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.RecordFields;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A batch with its staged parts, which enter the window in one sequence. */
final class Commit {
  /** A client that was interrupted for this long has left its parts behind. */
  private static final Duration PART_TIMEOUT = Duration.ofDays(1);

  private final PartitionLog log;
  private final EncodedBatch request;
  private final int epochDay;
  private final List<RecordHeader> parts = new ArrayList<>();

  /** Finds the parts, which may have expired: a retry of a skipped commit has the same outcome. */
  Commit(
      PartitionLog log, String batchId, EncodedBatch request, int epochDay, InsertOptions options) {
    this.log = log;
    this.request = request;
    this.epochDay = epochDay;
    Load load = options.load();
    for (int number = 1; number <= options.partCount(); number++) {
      RecordHeader part = log.index.findInsert(batchId + "." + number);
      if (part == null
          || (load == null
              ? part.fields().getOrigin() == Origin.ORIGIN_LOAD
              : !load.matchesFields(part.fields()))) {
        throw createPartError(batchId + "." + number);
      }
      parts.add(part);
    }
  }

  /** Returns the sums of the baskets by epoch day. */
  NavigableMap<Integer, Content> sumInputs() {
    NavigableMap<Integer, Content> inputs = new TreeMap<>();
    inputs.put(epochDay, Content.of(request.summary()));
    parts.forEach(part -> inputs.merge(part.epochDay(), Content.of(part.summary()), Content::add));
    return inputs;
  }

  /** Returns whether the overwrite of {@code range} has given the baskets the input's hours. */
  boolean hasStoredHours(DayRange range) {
    return range.streamDays().mapToLong(day -> log.getPartition(day).overwriteHourHash).sum()
        == request.hourHash() + parts.stream().mapToLong(part -> part.fields().getHourHash()).sum();
  }

  /** Adds the activation of each part to {@code outcome}. */
  void activateParts(InsertOutcome outcome) throws IOException {
    Map<Integer, List<RecordHeader>> partsByDay = new TreeMap<>();
    for (RecordHeader part : parts) {
      if (!isWaiting(part)) {
        throw createPartError(part.batchId());
      }
      partsByDay.computeIfAbsent(part.epochDay(), _ -> new ArrayList<>()).add(part);
      outcome.revisions.add(createActivation(part));
    }
    for (Map.Entry<Integer, List<RecordHeader>> day : partsByDay.entrySet()) {
      checkDistinctIds(day.getKey() == epochDay ? request.hashes() : null, day.getValue());
    }
  }

  /** Adds to {@code outcome} that the other batches of {@code days} leave the window. */
  void clearDates(IntStream days, InsertOutcome outcome) {
    days.boxed()
        .flatMap(day -> log.streamBatches(DayRange.of(day)))
        .filter(log.index::isActive)
        .forEach(insert ->
            outcome.revisions.add(
                createRevision(
                    insert, Revision.Kind.CLEAR, log.index.countRemainingBaskets(insert))));
    if (outcome.revisions.isEmpty()) {
      // No batch has sequence 0. This tells the record from a plain insert with the same content.
      outcome.revisions.add(new Revision(0, Revision.Kind.CLEAR, 0, IntList.of()));
    }
  }

  /** Stages and activates an empty part for each date of an overwrite that has none. */
  void fillDates(DayRange range, RecordFields fields, InsertOutcome outcome) throws IOException {
    Set<Integer> filledDays = sumInputs().keySet();
    for (int day : range.streamDays().filter(day -> !filledDays.contains(day)).toArray()) {
      outcome.revisions.add(createActivation(log.addMarker("overwrite", day, fields, true)));
    }
  }

  /** Expires the parts of a load that is skipped or refused. */
  void discardParts() {
    parts.stream().filter(this::isWaiting).forEach(log::addExpiry);
  }

  /** Expires the old parts of other loads. Their commit, if it ever arrives, is refused. */
  void discardAbandonedParts() {
    LongSet ownParts = LongOpenHashSet.toSet(parts.stream().mapToLong(RecordHeader::getSequence));
    log.listPartitions(DayRange.ALL).stream()
        .flatMapToLong(partition -> partition.waitingParts.longStream())
        .filter(sequence -> !ownParts.contains(sequence))
        .mapToObj(log.index::getHeader)
        .filter(part -> log.getTimeMillis() - part.stamp().timeMillis() > PART_TIMEOUT.toMillis())
        .forEach(log::addExpiry);
  }

  private boolean isWaiting(RecordHeader part) {
    return log.index.awaitsActivation(part) && !log.isExpired(part);
  }

  private static Revision createActivation(RecordHeader part) {
    return createRevision(part, Revision.Kind.ACTIVATE, part.summary().getStoredCount());
  }

  private static Revision createRevision(RecordHeader insert, Revision.Kind kind, int basketCount) {
    return new Revision(insert.getSequence(), kind, basketCount, IntList.of());
  }

  private static BordermineException createPartError(String partId) {
    return new BordermineException(
        ErrorCode.BATCH_CONFLICT,
        "batch " + partId + " is not staged for this commit; repeat all parts with a new batch id");
  }

  private void checkDistinctIds(@Nullable BasketHashes own, List<RecordHeader> dayParts)
      throws IOException {
    if (own == null && dayParts.size() == 1) {
      return;
    }
    LongSet ids = new LongOpenHashSet(own == null ? new long[0] : own.keys().keys());
    for (RecordHeader part : dayParts) {
      if (!Partition.hasIds(part)) {
        continue;
      }
      var idFields = new IdFields(part.fields().getIdFieldsList());
      for (long id : log.store.requireHashes(part.getSequence(), idFields).keys().keys()) {
        if (id != BasketHashes.NO_ID && !ids.add(id)) {
          throw log.createConflict(
              part.epochDay(),
              "would get a receipt id twice, the second time from batch " + part.batchId());
        }
      }
    }
  }
}
