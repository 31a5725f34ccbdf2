package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.follow.FileName;
import io.bordermine.cli.follow.FileOrder;
import io.bordermine.cli.follow.FollowedDirectory;
import io.bordermine.cli.follow.ReceiptHistory;
import io.bordermine.cli.follow.RejectedFile;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a followed file from replacing the receipts of a newer one, in whatever order they reach a
 * site.
 *
 * @param order that of the file
 */
record ReceiptOrder(
    ReceiptHistory history, FileName name, FileOrder order, Map<String, ReceiptLoad> loads) {
  /** Spreads consecutive dates over all bits. */
  private static final long DATE_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Before a site's name in the history, marks keys that were read but not loaded there. */
  private static final String UNLOADED_PREFIX = "?";

  /**
   * Before a site's name in the history, marks keys that are being sent, or are {@link
   * ReceiptLoad#unconfirmed}.
   */
  private static final String UNCONFIRMED_PREFIX = "~";

  static final String UNTERMINATED_KEY_REASON =
      "the last line ends in an id, site, date or -0 without a line break. Its producer may have paused inside that"
          + " value, so it could change another receipt. The file is loaded if it grows. If it is complete, append a line"
          + " break; if all such files are, pass --complete-last-line";

  /** Takes those of {@code loads} that can replace receipts. */
  static ReceiptOrder of(
      ReceiptHistory history,
      FileName name,
      FileOrder order,
      Map<String, SiteLoad> loads,
      boolean replaces) {
    Map<String, ReceiptLoad> upserts = new HashMap<>();
    loads.forEach((site, load) -> {
      if (replaces && load instanceof ReceiptLoad upsert) {
        upserts.put(site, upsert);
      }
    });
    return new ReceiptOrder(history, name, order, upserts);
  }

  /** Returns whether the history is too short for the file, which may then replace nothing. */
  boolean isTooOld() {
    return !loads.isEmpty() && !history.isCompleteAfter(order.getTime());
  }

  void markSupersededReceipts() throws IOException {
    if (isTooOld()) {
      loads.values().forEach(ReceiptLoad::refuseReplacements);
    }
    if (!loads.isEmpty() && (hasGrown() || history.hasNewerFile(name, order))) {
      Map<String, ReceiptHistory.KeyConsumer> ownConsumers = new HashMap<>();
      Map<String, ReceiptHistory.KeyConsumer> consumers = new HashMap<>();
      loads.forEach((site, load) -> {
        Long2IntMap baskets = indexBaskets(load);
        // The position of a grown file is that of only the receipts that it had before.
        BitSet earlierBaskets = load.earlierBaskets;
        ReceiptHistory.KeyConsumer markEarlier =
            (key, _) -> {
              if (baskets.containsKey(key)) {
                earlierBaskets.set(baskets.get(key));
              }
            };
        ownConsumers.put(UNLOADED_PREFIX + site, markEarlier);
        ownConsumers.put(
            site,
            (key, isOrderUncertain) -> {
              markEarlier.acceptKey(key, isOrderUncertain);
              if (!baskets.containsKey(key)) {
                load.markTruncatedKey();
              }
            });
        addConsumer(
            consumers,
            site,
            (key, isOrderUncertain) -> {
              if (baskets.containsKey(key)) {
                int basket = baskets.get(key);
                load.markSuperseded(
                    basket, isOrderUncertain || (hasGrown() && !earlierBaskets.get(basket)));
              }
            });
      });
      if (hasGrown()) {
        history.readOwnKeys(name, order, ownConsumers::get);
      }
      history.readNewerKeys(name, order, consumers);
    }
  }

  private static void addConsumer(
      Map<String, ReceiptHistory.KeyConsumer> consumers,
      String site,
      ReceiptHistory.KeyConsumer consumer) {
    consumers.put(site, consumer);
    consumers.put(UNCONFIRMED_PREFIX + site, (key, _) -> consumer.acceptKey(key, true));
  }

  /** A receipt that {@code rejected} has too may be as old as that file. */
  void markCopiedReceipts(RejectedFile rejected) throws IOException {
    Map<String, ReceiptHistory.KeyConsumer> consumers = new HashMap<>();
    RejectedCopies.findBaskets(rejected, loads.values())
        .forEach((site, copies) -> {
          ReceiptLoad load = requireNonNull(loads.get(site));
          load.unconfirmed.or(copies);
          if (!history.isCompleteAfter(rejected.order().getTime())) {
            copies.stream().forEach(basket -> load.markSuperseded(basket, true));
            return;
          }
          Long2IntMap baskets = indexBaskets(load);
          addConsumer(
              consumers,
              site,
              (key, _) -> {
                if (baskets.containsKey(key) && copies.get(baskets.get(key))) {
                  load.markSuperseded(baskets.get(key), true);
                }
              });
        });
    if (!consumers.isEmpty()) {
      history.readNewerKeys(rejected.name(), rejected.order(), consumers);
    }
  }

  private boolean hasGrown() {
    return order.origin() == FileOrder.Origin.BEFORE_GROWTH;
  }

  /** Returns the refusal if the completed {@code load} has skipped receipts that may be current. */
  @Nullable BordermineException findSkipRefusal(SiteLoad load) {
    if (!(load instanceof ReceiptLoad receipts)) {
      return null;
    }
    String reason;
    if (receipts.hasTruncatedKey()) {
      reason =
          "an incomplete earlier version of this file ended inside an id, and has added or replaced a receipt"
              + " that this version lacks; to restore it, load all files of its date with ingest --replace-dates";
    } else if (receipts.hasSkippedLastLine()) {
      reason = UNTERMINATED_KEY_REASON;
    } else if (receipts.countUncertainReceipts() > 0) {
      reason =
          ("%d receipts stay as another file has them, because the order of the two is uncertain; if this file is"
                  + " the newer one, load it with ingest --replace%s")
              .formatted(
                  receipts.countUncertainReceipts(),
                  receipts.hasUncertainCopy()
                      ? "; it may be a copy of an earlier, rejected file"
                      : order.origin() == FileOrder.Origin.OWN
                          ? "; if modification times always give the order, pass --synchronized-clocks"
                          : "");
    } else if (hasGrown() && receipts.countVoidedReceipts() > 0) {
      reason =
          ("%d receipts are skipped as corrected or voided, possibly by an incomplete earlier version of this file;"
                  + " to restore them, load their whole dates with ingest --replace-dates")
              .formatted(receipts.countVoidedReceipts());
    } else {
      return null;
    }
    return new BordermineException(
        ErrorCode.BATCH_CONFLICT, FollowedDirectory.LOADED_NOTICE + ", but " + reason);
  }

  /** Returns the keys of the voids of {@code siteLoads}, with or without {@code --replace}. */
  static Set<Long> listVoidKeys(Map<String, SiteLoad> siteLoads) {
    Set<Long> keys = new HashSet<>();
    siteLoads.forEach((site, load) -> {
      if (load instanceof ReceiptLoad receipts && !load.spool.voids().isEmpty()) {
        indexBaskets(receipts)
            .forEach((key, basket) -> {
              if (load.spool.voids().get(basket)) {
                keys.add(addSite(key, site));
              }
            });
      }
    });
    return keys;
  }

  /** A producer that pauses inside a quantity, as after the 0 of 0.75, has voided nothing. */
  static void markReinstatedReceipts(Map<String, SiteLoad> siteLoads, Set<Long> voidKeys) {
    siteLoads.forEach((site, load) -> {
      if (load instanceof ReceiptLoad receipts && !voidKeys.isEmpty()) {
        indexBaskets(receipts)
            .forEach((key, basket) -> {
              if (voidKeys.contains(addSite(key, site))) {
                receipts.markReinstated(basket);
              }
            });
      }
    });
  }

  private static long addSite(long key, String site) {
    return HashCommon.murmurHash3(key) + site.hashCode();
  }

  /** Call it before the attempt records anything. */
  boolean isFirstAttempt() {
    return !hasGrown() && !history.hasOwnKeys(name, order);
  }

  /**
   * Call it between the checks and the writes of {@code sites}. A write whose reply is lost is not
   * applied again, so no older file may replace it meanwhile.
   */
  void recordPlannedBatches(Collection<String> sites, long fileSize) throws IOException {
    Map<String, Supplier<LongCollection>> newKeys = new HashMap<>();
    Map<String, Supplier<LongCollection>> earlierKeys = new HashMap<>();
    loads.forEach((site, load) -> {
      var planned = new BitSet();
      load.listBatches()
          .values()
          .forEach(batch -> batch.baskets().forEach((int basket) -> planned.set(basket)));
      String truncatedId = load.getTruncatedBatchId();
      if (sites.contains(site) && truncatedId != null) {
        newKeys.put(SentBatches.formatWithdrawalLabel(site, truncatedId), LongSet::of);
      }
      if (sites.contains(site) && !planned.isEmpty()) {
        IntPredicate isEarlier = load.earlierBaskets::get;
        newKeys.putAll(SentBatches.listContentHashes(load, fileSize));
        newKeys.put(
            UNCONFIRMED_PREFIX + site, () -> listKeys(load, isEarlier.negate().and(planned::get)));
        earlierKeys.put(
            UNCONFIRMED_PREFIX + site, () -> listKeys(load, isEarlier.and(planned::get)));
      }
    });
    addKeys(newKeys, earlierKeys);
  }

  /** Call it before the file's progress names {@code sites}. */
  void recordLoads(Collection<String> sites, boolean isFirstAttempt) throws IOException {
    Map<String, Supplier<LongCollection>> newKeys = new HashMap<>();
    Map<String, Supplier<LongCollection>> earlierKeys = new HashMap<>();
    loads.forEach((site, load) -> {
      boolean isLoaded = sites.contains(site);
      if (isLoaded || isFirstAttempt) {
        String label = isLoaded ? site : UNLOADED_PREFIX + site;
        // A grown file omits its uncertain receipts, so that its next version reports them too.
        IntPredicate isRecorded =
            basket -> !load.unconfirmed.get(basket) && (!hasGrown() || !load.isUncertain(basket));
        IntPredicate isEarlier = load.earlierBaskets::get;
        newKeys.put(label, () -> listKeys(load, isRecorded.and(isEarlier.negate())));
        earlierKeys.put(label, () -> listKeys(load, isRecorded.and(isEarlier)));
      }
      if (isLoaded) {
        SentBatches.listCompletionLabels(load).forEach(label -> newKeys.put(label, LongSet::of));
      }
      if (isLoaded && !load.unconfirmed.isEmpty()) {
        newKeys.put(UNCONFIRMED_PREFIX + site, () -> listKeys(load, load.unconfirmed::get));
      }
    });
    addKeys(newKeys, earlierKeys);
  }

  private void addKeys(
      Map<String, Supplier<LongCollection>> newKeys,
      Map<String, Supplier<LongCollection>> earlierKeys)
      throws IOException {
    if (newKeys.isEmpty()) {
      return;
    }
    history.addKeys(name, order, true, newKeys);
    if (hasGrown()) {
      history.addKeys(name, order, false, earlierKeys);
    }
  }

  private static LongSet listKeys(ReceiptLoad load, IntPredicate selector) {
    LongSet keys = new LongOpenHashSet();
    for (Long2IntMap.Entry entry : indexBaskets(load).long2IntEntrySet()) {
      if (selector.test(entry.getIntValue())) {
        keys.add(entry.getLongKey());
      }
    }
    return keys;
  }

  private static Long2IntMap indexBaskets(ReceiptLoad load) {
    Long2IntMap baskets = new Long2IntOpenHashMap();
    for (Partition partition : load.partitions) {
      partition
          .baskets()
          .forEach((int basket) -> baskets.put(computeKey(load, partition, basket), basket));
    }
    return baskets;
  }

  static long computeKey(SiteLoad load, Partition partition, int basket) {
    LocalDate date = partition.date();
    return load.spool.getCell(SpooledInput.ID_HASH, basket)
        + DATE_MULTIPLIER * (date == null ? Long.MIN_VALUE : date.toEpochDay());
  }
}
