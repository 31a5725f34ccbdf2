package io.bordermine.site.partitions;

import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.wire.Dating;
import io.bordermine.site.log.wire.Origin;
import io.bordermine.site.log.wire.PartitionKind;
import io.bordermine.site.log.wire.RecordFields;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that all requests for one file or frame share.
 *
 * @param idFields stated exactly if the baskets have ids
 * @param source empty if the input has no name
 * @param claim empty unless the input is spread over all sites
 * @param statesAdditional whether the writer has stated {@code additional} itself
 * @param dating unstated unless the other kind of column could give other dates
 * @param dayRule the rule that has dated the baskets, if any has
 * @param range the dates of an overwrite; null for any other operation
 * @param allSites whether an overwrite goes to every site
 */
public record Load(
    Operation operation,
    IdFields idFields,
    String source,
    String claim,
    boolean statesAdditional,
    Dating dating,
    @Nullable DayRule dayRule,
    boolean changesDayRule,
    @Nullable DayRange range,
    boolean allSites) {
  /** See docs/ingestion-api.md. */
  public enum Operation {
    INSERT,
    UPSERT,
    CREATE,
    APPEND,
    CLAIM,
    OVERWRITE;

    /** Returns whether each receipt has its own key, so that batches are independent. */
    public boolean isKeyedByReceipt() {
      return this == INSERT || this == UPSERT;
    }
  }

  /** Returns a load without any option. */
  public static Load of(Operation operation, IdFields idFields, @Nullable DayRange range) {
    return new Load(
        operation, idFields, "", "", false, Dating.DATING_UNSTATED, null, false, range, false);
  }

  boolean isAdditional() {
    return statesAdditional || !source.isEmpty();
  }

  /**
   * The user has not chosen the keys of adopted batches, so a source that is new beside them does
   * not imply new baskets.
   */
  boolean isAdditionalTo(Partition partition) {
    return partition.earlierBatchWithoutIds == null ? isAdditional() : statesAdditional;
  }

  /** A batch of a spread source would need its claim, which would reserve the partition again. */
  String getDatingSource() {
    return claim.isEmpty() ? source : "";
  }

  PartitionKind getKind() {
    if (idFields.isStated()) {
      return PartitionKind.PARTITION_KIND_RECEIPTS;
    }
    return operation == Operation.APPEND || !source.isEmpty()
        ? PartitionKind.PARTITION_KIND_BATCHES
        : PartitionKind.PARTITION_KIND_SNAPSHOT;
  }

  RecordFields.Builder createFields() {
    return RecordFields.newBuilder()
        .setOrigin(operation == Operation.CLAIM ? Origin.ORIGIN_CLAIM : Origin.ORIGIN_LOAD)
        .setKind(getKind())
        .addAllIdFields(idFields.fields())
        .setSource(source)
        .setClaim(claim)
        .setAdditional(isAdditional())
        .setDating(dating)
        .setOverwrite(operation == Operation.OVERWRITE);
  }

  /** Returns whether a load with these parameters has written a record with {@code fields}. */
  boolean matchesFields(RecordFields fields) {
    return createFields()
        .build()
        .equals(
            RecordFields.newBuilder()
                .setOrigin(fields.getOrigin())
                .setKind(fields.getKind())
                .addAllIdFields(fields.getIdFieldsList())
                .setSource(fields.getSource())
                .setClaim(fields.getClaim())
                .setAdditional(isAdditional())
                .setDating(dating)
                .setOverwrite(fields.getOverwrite())
                .build());
  }
}
