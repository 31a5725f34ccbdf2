package io.bordermine.site.partitions;

import io.bordermine.core.Validation;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.PartitionKind;
import io.bordermine.site.log.wire.RecordFields;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How an insert treats the batches of its date.
 *
 * @param additional whether the baskets are known to differ from those of another kind
 * @param checkIdSpellings whether a till may correct a receipt by another spelling of its id
 * @param partCount the staged batches that the insert activates, whose ids are its own with {@code
 *     .1}, {@code .2} and so on
 * @param load null for a till's write
 * @param dryRun whether the outcome is only reported
 * @param named whether the user of a load has chosen the batch id
 * @param reinstates whether a load stores a receipt in spite of its tombstone
 */
public record InsertOptions(
    Mode mode,
    boolean additional,
    boolean checkIdSpellings,
    int partCount,
    IdFields idFields,
    @Nullable Load load,
    boolean dryRun,
    boolean named,
    boolean reinstates) {
  public static final InsertOptions DEFAULT = new InsertOptions(Mode.ADD, false, 0);

  /** The kinds of insert. */
  public enum Mode {
    /** A receipt with other items is a conflict. */
    ADD,
    /** A receipt with other items replaces the one in the window, and one with none voids it. */
    REPLACE_RECEIPTS,
    /** The batch is stored, but enters the window only as a part of a later insert. */
    STAGE,
    /** The batch and its parts become the whole content of their dates. */
    REPLACE_DATES
  }

  public InsertOptions(
      Mode mode,
      boolean additional,
      boolean checkIdSpellings,
      int partCount,
      IdFields idFields,
      @Nullable Load load,
      boolean dryRun) {
    this(mode, additional, checkIdSpellings, partCount, idFields, load, dryRun, false, false);
  }

  public InsertOptions(Mode mode, boolean additional, int partCount) {
    this(mode, additional, false, partCount, IdFields.UNSTATED, null, false);
  }

  /** Returns the options of one request of {@code load}. */
  public static InsertOptions of(Load load, boolean staged, int partCount, boolean dryRun) {
    Mode mode =
        switch (load.operation()) {
          case UPSERT -> Mode.REPLACE_RECEIPTS;
          case OVERWRITE -> Mode.REPLACE_DATES;
          default -> Mode.ADD;
        };
    return new InsertOptions(
        staged ? Mode.STAGE : mode,
        load.isAdditional(),
        true,
        partCount,
        load.idFields(),
        load,
        dryRun);
  }

  public InsertOptions withNamed(boolean isNamed) {
    return new InsertOptions(
        mode, additional, checkIdSpellings, partCount, idFields, load, dryRun, isNamed, reinstates);
  }

  public InsertOptions withReinstatement(boolean isRequested) {
    return new InsertOptions(
        mode, additional, checkIdSpellings, partCount, idFields, load, dryRun, named, isRequested);
  }

  InsertOptions asDryRun() {
    return new InsertOptions(
        mode, additional, checkIdSpellings, partCount, idFields, load, true, named, reinstates);
  }

  /** Returns whether the insert may change earlier batches. */
  public boolean revisesBatches() {
    return mode == Mode.REPLACE_RECEIPTS || mode == Mode.REPLACE_DATES || partCount > 0;
  }

  /** Returns the fields of the record that do not depend on the log. */
  RecordFields.Builder createFields(EncodedBatch request, boolean datedByArrival) {
    RecordFields.Builder fields =
        load != null
            ? load.createFields()
            : RecordFields.newBuilder()
                .setOrigin(datedByArrival ? Origin.ORIGIN_ARRIVAL : Origin.ORIGIN_TILL)
                .setOverwrite(mode == Mode.STAGE || mode == Mode.REPLACE_DATES)
                .setAdditional(additional)
                .addAllIdFields(idFields.fields());
    if (load == null) {
      fields.setKind(
          request.hashes() != null
              ? PartitionKind.PARTITION_KIND_RECEIPTS
              : fields.getOverwrite()
                  ? PartitionKind.PARTITION_KIND_SNAPSHOT
                  : PartitionKind.PARTITION_KIND_BATCHES);
    }
    return fields
        .setUpsert(mode == Mode.REPLACE_RECEIPTS)
        .setNamed(named)
        .setRequestFingerprint(computeFingerprint(request));
  }

  /**
   * Hashes all that a request states about other batches, which a header keeps only until its
   * relocation. Returns 0 for a request that only adds its baskets. Records store the result.
   */
  long computeFingerprint(EncodedBatch request) {
    if (mode == Mode.ADD && partCount == 0) {
      return 0;
    }
    DayRange range = load == null || load.range() == null ? DayRange.ALL : load.range();
    return LongStream.of(
            mode.name().hashCode(),
            partCount,
            range.firstDay(),
            range.lastDay(),
            request.hourHash())
        .reduce(0, (hash, value) -> HashCommon.murmurHash3(hash + value));
  }

  /** Throws {@code INVALID_ARGUMENT} unless the ids of {@code request} are as stated. */
  void checkIds(EncodedBatch request) {
    BasketHashes hashes = request.hashes();
    Validation.checkArgument(
        load == null
            || load.operation() != Load.Operation.CLAIM
            || request.summary().basketCount() == 0,
        "a claim has no baskets");
    if (idFields.isStated()) {
      Validation.checkArgument(
          !request.hasBasketWithoutId()
              && (hashes == null || hashes.getValueCount() == idFields.size()),
          "each basket needs an id with one value for each of the idFields " + idFields);
    } else {
      Validation.checkArgument(
          load == null || hashes == null,
          "the baskets have ids, which need the operation insert or upsert, or overwrite with idFields");
    }
  }
}
