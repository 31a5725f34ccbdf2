package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNullElse;

import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Dating;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.PartitionKind;
import io.bordermine.site.log.wire.RecordFields;
import io.bordermine.site.log.wire.StoredDayRule;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the headers of the unexpired batches of one date say about it. */
final class Partition {
  final int epochDay;

  PartitionKind kind = PartitionKind.PARTITION_KIND_NONE;
  long basketCount;
  int batchCount;

  /** Unstated while the partition has no receipts. */
  IdFields idFields = IdFields.UNSTATED;

  /** The fields of the stored ids whose batches name none. */
  IdFields adoptedIdFields = IdFields.UNSTATED;

  /** Whether an active batch has ids without field names. */
  boolean hasUnnamedIds;

  /** Whether any batch has ids, even if it is overwritten. */
  boolean hasReceipts;

  /** Whether a load has written to the partition. */
  boolean hasLoad;

  boolean overwritten;

  /** The sum of the hour hashes of the active batches. */
  long overwriteHourHash;

  /** Whether it has a claim or a share of a spread input. */
  boolean claimed;

  /** The latest batch without ids that new receipts may repeat. */
  @Nullable String batchWithoutIds;

  /** Whether {@code ingest} or a till has stored a batch before release 0.5.0. */
  boolean hasEarlierBatch;

  /** The latest batch without ids that an earlier release has stored, or that had no date. */
  @Nullable String earlierBatchWithoutIds;

  /** How the active loads have dated their baskets, skipped ones included. */
  final Set<LoadDating> datings = new HashSet<>();

  /** The latest batch whose date awaits an adoption. */
  @Nullable String unconfirmedBatch;

  /** Whether such a batch may hold sales of the next date. */
  boolean mayHoldNextDay;

  @Nullable StoredDayRule dayRule;

  /** The baskets that a create compares its input with. */
  final KeyState snapshot = new KeyState();

  final SortedMap<String, KeyState> sources = new TreeMap<>();

  /** The sum of the requests of the active batches. */
  Content activeContent = Content.EMPTY;

  /** By batch id, the requests of the active batches that may each be a whole file. */
  final Map<String, Content> namedContents = new HashMap<>();

  /** The hashes of the values of each tag; see {@link TagLimits}. */
  final Map<String, Set<TagLimits.ValueHash>> tagHashes = new HashMap<>();

  /** The staged parts of loads, by their sequences. */
  final LongList waitingParts = new LongArrayList();

  /** The parts of the last overwrite; null if there is none, or if anything was written since. */
  private @Nullable KeyState overwrite;

  private boolean hasActiveBatch;

  /** Whether any committed batch has baskets, even if it is overwritten. */
  private boolean hasStoredBaskets;

  private long adoptionSequence;
  private long boundarySequence;

  /** Whether all batches are {@link #isPlain plain}. */
  private boolean plain = true;

  /** Whether a batch has expired since the state was read; see {@link #removeBatch}. */
  private boolean approximate;

  /**
   * How the batches that expire together were dated.
   *
   * @param source null for a batch whose id its user has chosen
   */
  record LoadDating(@Nullable String source, Dating dating, @Nullable StoredDayRule rule) {}

  /** What is stored under the key of a create or an append. */
  static final class KeyState {
    /** Null while there is at most a claim. */
    @Nullable Content content;

    /** Empty for an input that is not spread, and null while the key is unused. */
    @Nullable String claim;

    boolean hasIds;

    /** Whether an overwrite has taken the baskets of a source out of the window. */
    boolean superseded;

    void addBatch(RecordHeader insert) {
      claim = insert.fields().getClaim();
      hasIds |= hasIds(insert);
      if (insert.fields().getOrigin() != Origin.ORIGIN_CLAIM) {
        content = requireNonNullElse(content, Content.EMPTY).add(Content.of(insert.summary()));
      }
    }
  }

  /** Reads {@code inserts}, which are the date's unexpired batches. */
  Partition(int epochDay, LongStream inserts, LogIndex index) {
    this.epochDay = epochDay;
    LongList sequences = new LongArrayList();
    Long2LongMap firstSequences = new Long2LongOpenHashMap();
    inserts
        .mapToObj(index::getHeader)
        .forEach(insert -> {
          addAdoption(insert);
          sequences.add(insert.getSequence());
          if (insert.getFirstSequence() != insert.getSequence()) {
            firstSequences.put(insert.getSequence(), insert.getFirstSequence());
          }
        });
    // A relocation must not change which batch was the first.
    sequences.sort(LongComparator.comparingLong(key -> firstSequences.getOrDefault(key, key)));
    sequences
        .longStream()
        .mapToObj(index::getHeader)
        .forEach(insert ->
            addBatch(
                insert,
                index.countRemainingBaskets(insert),
                index.awaitsActivation(insert),
                index.isActive(insert),
                isClearedByExpiredOverwrite(insert, index)));
  }

  /** Nothing stands for the baskets of such a batch any more, so it makes no load a repeat. */
  static boolean isClearedByExpiredOverwrite(RecordHeader insert, LogIndex index) {
    return !index.isActive(insert)
        && !index.awaitsActivation(insert)
        && !index.isOutdatedAt(insert, Long.MAX_VALUE);
  }

  /** Returns whether a batch stores receipts, skipped ids or tombstones. */
  static boolean hasIds(RecordHeader insert) {
    return insert.summary().receipts().hasIds() || countTombstones(insert.fields()) > 0;
  }

  static int countTombstones(RecordFields fields) {
    return fields.getMatchedTombstoneCount() + fields.getUnmatchedTombstoneCount();
  }

  /** Returns the fields that order the values of a batch's ids. */
  IdFields getIdFields(RecordHeader insert) {
    var stated = new IdFields(insert.fields().getIdFieldsList());
    // A later batch states the fields that it takes from the partition.
    return insert.getFirstSequence() > adoptionSequence ? stated : stated.orElse(adoptedIdFields);
  }

  /** Adds a new record that neither activates nor clears a batch, and is no adoption. */
  void addInsert(RecordHeader insert) {
    ReceiptSummary receipts = insert.summary().receipts();
    basketCount -= receipts.getReplacedCount() + receipts.getRemovedCount();
    addBatch(
        insert, insert.summary().basketCount(), receipts.isStaged(), !receipts.isStaged(), false);
  }

  /**
   * Records an expiry, or returns false if the partition must be read again. Tills may expire as
   * often as they insert, so among plain batches the state remains, but only for plain writes.
   */
  boolean removeBatch(RecordHeader insert) {
    approximate = true;
    return plain && !insert.batchId().equals(batchWithoutIds) && --batchCount > 0;
  }

  boolean isApproximate() {
    return approximate;
  }

  /** Returns whether the partition's whole content is an overwrite with {@code content}. */
  boolean equalsOverwrite(Content content, Load load) {
    return overwrite != null
        && content.equals(overwrite.content)
        && basketCount == content.basketCount()
        && load.claim().equals(overwrite.claim)
        && (!hasStoredBaskets || load.idFields().equals(idFields));
  }

  boolean isUnconfirmed(RecordHeader insert) {
    return needsAdoption(insert) && insert.getFirstSequence() > adoptionSequence;
  }

  static boolean needsAdoption(RecordHeader insert) {
    Origin origin = insert.fields().getOrigin();
    return origin == Origin.ORIGIN_EARLIER_RELEASE || origin == Origin.ORIGIN_ARRIVAL;
  }

  /** A plain batch has no effect on the refusals of a till's write without {@code idFields}. */
  private static boolean isPlain(RecordHeader insert) {
    RecordFields fields = insert.fields();
    return (needsAdoption(insert) || fields.getOrigin() == Origin.ORIGIN_TILL)
        && !fields.getOverwrite()
        && !fields.getAdditional()
        && fields.getIdFieldsCount() == 0
        && fields.getNewTagsCount() == 0;
  }

  private void addAdoption(RecordHeader insert) {
    Origin origin = insert.fields().getOrigin();
    if (origin == Origin.ORIGIN_ADOPTION) {
      var fields = new IdFields(insert.fields().getIdFieldsList());
      adoptedIdFields =
          insert.getFirstSequence() > adoptionSequence
              ? fields.orElse(adoptedIdFields)
              : adoptedIdFields.orElse(fields);
      adoptionSequence = Math.max(adoptionSequence, insert.getFirstSequence());
    } else if (origin == Origin.ORIGIN_ADOPTION_BOUNDARY) {
      boundarySequence = Math.max(boundarySequence, insert.getFirstSequence());
    }
  }

  private void addBatch(
      RecordHeader insert, int remainingCount, boolean waiting, boolean active, boolean obsolete) {
    RecordFields fields = insert.fields();
    batchCount++;
    basketCount += remainingCount;
    plain &= isPlain(insert);
    if (waiting || active) {
      fields
          .getNewTagsList()
          .forEach(tag ->
              tagHashes
                  .computeIfAbsent(tag.getName(), _ -> new HashSet<>())
                  .addAll(TagLimits.decodeHashes(tag)));
    }
    if (waiting) {
      if (fields.getOrigin() == Origin.ORIGIN_LOAD) {
        waitingParts.add(insert.getSequence());
      }
      return;
    }
    dayRule = selectLater(dayRule, fields.hasDayRule() ? fields.getDayRule() : null);
    hasStoredBaskets |= insert.summary().getStoredCount() > 0;
    hasLoad |=
        fields.getOrigin() == Origin.ORIGIN_LOAD || fields.getOrigin() == Origin.ORIGIN_CLAIM;
    hasEarlierBatch |= fields.getOrigin() == Origin.ORIGIN_EARLIER_RELEASE;
    hasReceipts |= hasIds(insert);
    String source = EarlierBatchIds.getSource(insert);
    boolean holdsOnlyDating =
        fields.getOrigin() == Origin.ORIGIN_LOAD
            && fields.getKind() == PartitionKind.PARTITION_KIND_NONE;
    if (!source.isEmpty() && !obsolete && !holdsOnlyDating) {
      KeyState state = sources.computeIfAbsent(source, _ -> new KeyState());
      state.addBatch(insert);
      state.superseded |= !active;
    }
    boolean hasEffect =
        insert.summary().getStoredCount() > 0
            || countTombstones(fields) > 0
            || fields.getOverwrite()
            || !fields.getClaim().isEmpty();
    // An overwrite has dated nothing on a date that it leaves empty.
    if (active
        && fields.getOrigin() == Origin.ORIGIN_LOAD
        && (!fields.getOverwrite() || insert.summary().getRequestCount() > 0)) {
      datings.add(
          new LoadDating(
              fields.getNamed() ? null : source,
              fields.getDating(),
              fields.hasDayRule() ? fields.getDayRule() : null));
    }
    if (active && hasEffect) {
      addActiveBatch(insert);
    }
  }

  private void addActiveBatch(RecordHeader insert) {
    RecordFields fields = insert.fields();
    claimed |= !fields.getClaim().isEmpty();
    overwrite = !fields.getOverwrite() ? null : hasActiveBatch ? overwrite : new KeyState();
    hasActiveBatch = true;
    activeContent = activeContent.add(Content.of(insert.summary()));
    if (fields.getNamed() || fields.getOrigin() == Origin.ORIGIN_EARLIER_RELEASE) {
      namedContents.put(insert.batchId(), Content.of(insert.summary()));
    }
    if (overwrite != null) {
      overwrite.addBatch(insert);
    }
    if (fields.getOverwrite() && !hasStoredBaskets && !claimed && countTombstones(fields) == 0) {
      // The range of an overwrite may reach into the future. No later write can repeat this date.
      return;
    }
    PartitionKind batchKind = getKind(insert);
    kind = kind == PartitionKind.PARTITION_KIND_NONE ? batchKind : kind;
    overwritten |= fields.getOverwrite();
    overwriteHourHash += fields.getHourHash();
    if (batchKind == PartitionKind.PARTITION_KIND_SNAPSHOT) {
      snapshot.addBatch(insert);
    }
    boolean hasBaskets = insert.summary().getStoredCount() > 0;
    if (hasIds(insert) || fields.getIdFieldsCount() > 0) {
      hasUnnamedIds |= fields.getIdFieldsCount() == 0;
      addIdFields(getIdFields(insert).orElse(IdFields.SCALAR));
    } else if ((hasBaskets || !fields.getClaim().isEmpty())
        && !(fields.getAdditional() && kind == PartitionKind.PARTITION_KIND_RECEIPTS)) {
      batchWithoutIds = insert.batchId();
      if (needsAdoption(insert)) {
        earlierBatchWithoutIds = insert.batchId();
      }
    }
    if (hasBaskets && isUnconfirmed(insert)) {
      unconfirmedBatch = insert.batchId();
      mayHoldNextDay |= insert.getFirstSequence() > boundarySequence;
    }
  }

  private PartitionKind getKind(RecordHeader insert) {
    if (!needsAdoption(insert) || isUnconfirmed(insert)) {
      return insert.fields().getKind();
    }
    return hasIds(insert)
        ? PartitionKind.PARTITION_KIND_RECEIPTS
        : PartitionKind.PARTITION_KIND_SNAPSHOT;
  }

  /** The first name of a single field replaces {@code id}, which would match any other too. */
  private void addIdFields(IdFields batchFields) {
    if (!idFields.isStated()
        || (idFields.equals(IdFields.SCALAR) && idFields.matchesFields(batchFields))) {
      idFields = batchFields;
    }
  }

  static @Nullable StoredDayRule selectLater(
      @Nullable StoredDayRule first, @Nullable StoredDayRule second) {
    return first == null || (second != null && second.getFirstSequence() > first.getFirstSequence())
        ? second
        : first;
  }
}
