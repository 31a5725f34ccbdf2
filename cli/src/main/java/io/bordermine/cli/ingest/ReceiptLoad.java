package io.bordermine.cli.ingest;

import io.bordermine.cli.sites.SiteRequests;
import io.bordermine.client.BatchEntry;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.Load;
import io.bordermine.client.Load.Operation;
import io.bordermine.client.LoadAction;
import io.bordermine.client.PartitionInput;
import io.bordermine.client.RequestBody;
import io.bordermine.client.SiteLoader;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Inserts or upserts receipts. Each has its own key, so the batches are independent. */
final class ReceiptLoad extends SiteLoad {
  /** {@code exchanges} is true for those of an upsert, which are inserted instead. */
  private record Batch(String id, Load load, Partition content, boolean exchanges) {}

  private final List<Batch> batches = new ArrayList<>();

  /** By batch id, the replies of the dry runs that would change nothing. */
  private final Map<String, WriteReply> unchangedReplies = new ConcurrentHashMap<>();

  /** The baskets whose receipts a newer file has loaded. */
  private final BitSet superseded = new BitSet();

  /** Those of them for which the order of the two files is uncertain. */
  private final BitSet uncertain = new BitSet();

  /** The baskets whose receipts a shorter version of the file had too. */
  final BitSet earlierBaskets = new BitSet();

  /** The dry runs of the superseded baskets that the site has, and that are therefore not sent. */
  private final List<Map.Entry<Partition, WriteReply>> supersededReplies = new ArrayList<>();

  /** The baskets whose receipts a shorter version of the file has voided. */
  private final BitSet reinstated = new BitSet();

  /** The outcomes of the batches of those baskets. */
  private final LoadCounts reinstatementCounts = new LoadCounts();

  /** The baskets that may be older than their file, or belong to other receipts. */
  final BitSet unconfirmed = new BitSet();

  /** The basket of a last line without a line break, or -1. It is a batch of its own. */
  private int unterminatedBasket = -1;

  /** The baskets that an earlier attempt has applied, and that are not sent. */
  private final BitSet applied = new BitSet();

  private @Nullable String truncatedBatchId;
  private boolean hasUncertainLastKey;
  private @Nullable String unterminatedBatchId;
  private boolean refusesReplacements;
  private boolean hasTruncatedKey;

  ReceiptLoad(SiteInput input) {
    super(input);
  }

  static ReceiptLoad createEmptyLoad(String site, SpooledInput spool) {
    return new ReceiptLoad(new SiteInput(site, List.of(), spool, _ -> Load.of(Operation.INSERT)));
  }

  /** Inserts the basket only if the site lacks its receipt. A void applies in any order. */
  void markSuperseded(int basket, boolean isOrderUncertain) {
    if (!spool.voids().get(basket)) {
      // One file that is certainly newer decides.
      uncertain.set(basket, isOrderUncertain && (uncertain.get(basket) || !superseded.get(basket)));
      superseded.set(basket);
    }
  }

  /**
   * Marks the receipt of a last line without a line break. An expiry undoes its insertion, but no
   * replacement or void, so those need a key that cannot be truncated.
   */
  void markUnterminated(@Nullable LocalDate date, String id, boolean isKeyUncertain) {
    long idHash = InputSpool.hashId(id);
    unterminatedBasket =
        partitions.stream()
            .filter(partition -> Objects.equals(partition.date(), date))
            .flatMapToInt(partition -> partition.baskets().intStream())
            .filter(basket -> spool.getCell(SpooledInput.ID_HASH, basket) == idHash)
            .findFirst()
            .orElse(-1);
    hasUncertainLastKey = isKeyUncertain && unterminatedBasket >= 0;
    if (hasUncertainLastKey) {
      unconfirmed.set(unterminatedBasket);
      markSuperseded(unterminatedBasket, true);
    }
  }

  /** The site has this version of the receipt, unless another writer has changed it since. */
  void markApplied(int basket) {
    applied.set(basket);
    markSuperseded(basket, false);
  }

  Map<String, Partition> listBatches() {
    return batches.stream().collect(Collectors.toMap(Batch::id, Batch::content));
  }

  /**
   * Names the batch of the last line. {@code earlierId} is that of an earlier attempt or version,
   * and ends with the hash of its receipt. That line was truncated if the file lacks the receipt.
   */
  void resolveUnterminatedBatch(@Nullable String earlierId, SiteRequests requests) {
    boolean hasEarlierReceipt = false;
    for (Partition partition : partitions) {
      if (earlierId != null && !hasEarlierReceipt) {
        hasEarlierReceipt =
            SentBatches.hashReceipts(this, partition)
                .contains(
                    HexFormat.fromHexDigitsToLong(
                        earlierId.substring(earlierId.lastIndexOf('.') + 1)));
      }
      if (unterminatedBasket >= 0 && partition.baskets().contains(unterminatedBasket)) {
        long hash =
            SentBatches.hashReceipts(this, partition.withBaskets(IntList.of(unterminatedBasket)))
                .getLong(1);
        String suffix = "." + HexFormat.of().toHexDigits(hash);
        unterminatedBatchId =
            earlierId != null
                    && earlierId.endsWith(suffix)
                    && (applied.get(unterminatedBasket) || isReusable(earlierId, requests))
                ? earlierId
                : createBatchId() + suffix;
      }
    }
    truncatedBatchId = hasEarlierReceipt ? null : earlierId;
  }

  /** A repeat of a batch whose receipt has been expired or replaced would write nothing. */
  private boolean isReusable(String batchId, SiteRequests requests) {
    BatchEntry batch = SentBatches.findBatch(site, batchId, requests);
    return batch == null || (!batch.isExpired() && batch.basketCount() > 0);
  }

  @Nullable String getUnterminatedBatchId() {
    return unterminatedBatchId;
  }

  @Nullable String getTruncatedBatchId() {
    return truncatedBatchId;
  }

  /** Takes back what a truncated line has added, and plans the writes anew. */
  void expireTruncatedBatch(SiteRequests requests) {
    String batchId = truncatedBatchId;
    if (batchId == null) {
      return;
    }
    try {
      requests.sendRequest(client -> client.expireBatch(site, batchId));
    } catch (BordermineException e) {
      // The batch was never stored, or another one has its receipt too.
      if (e.getCode() != ErrorCode.NOT_FOUND && e.getCode() != ErrorCode.BATCH_CONFLICT) {
        throw e;
      }
    }
    checkWrites(requests);
  }

  /** Returns whether a replacement or void was skipped because its key may be truncated. */
  boolean hasSkippedLastLine() {
    return hasUncertainLastKey
        && (spool.voids().get(unterminatedBasket)
            || (uncertain.get(unterminatedBasket)
                && supersededReplies.stream()
                    .anyMatch(skipped -> skipped.getKey().baskets().contains(unterminatedBasket))));
  }

  boolean hasUncertainCopy() {
    return unconfirmed.stream()
        .anyMatch(basket ->
            uncertain.get(basket) && !(hasUncertainLastKey && basket == unterminatedBasket));
  }

  boolean isUncertain(int basket) {
    return uncertain.get(basket);
  }

  /** Records that a shorter version of the file has loaded a key that this one lacks. */
  void markTruncatedKey() {
    hasTruncatedKey = true;
  }

  boolean hasTruncatedKey() {
    return hasTruncatedKey;
  }

  /** Returns the receipts that differ from the site's, and were skipped by an uncertain order. */
  long countUncertainReceipts() {
    return supersededReplies.stream()
        .filter(skipped -> uncertain.get(skipped.getKey().baskets().getInt(0)))
        .mapToLong(skipped -> skipped.getValue().replacedCount())
        .sum();
  }

  /**
   * Returns the receipts that a shorter version has voided, and that the site has not reinstated.
   */
  long countVoidedReceipts() {
    return LoadCounts.sumCounts(List.of(reinstatementCounts))
        .getOrDefault(LoadCounts.Outcome.SUPERSEDED, 0L);
  }

  void markReinstated(int basket) {
    reinstated.set(basket, !spool.voids().get(basket));
  }

  /** Makes a receipt with other items a conflict, as it is for an insert. */
  void refuseReplacements() {
    refusesReplacements = true;
  }

  @Override
  public void checkWrites(SiteRequests requests) {
    if (partitions.isEmpty()) {
      return;
    }
    batches.clear();
    unchangedReplies.clear();
    supersededReplies.clear();
    Load load = loadFactory.apply(requests);
    List<PartitionInput> inputs =
        partitions.stream()
            .map(partition -> new PartitionInput(partition.date(), partition.baskets().size()))
            .toList();
    List<LoadAction> actions =
        requests.sendRequest(client -> client.getLoader(site).checkLoad(load, inputs));
    List<Batch> compared = new ArrayList<>();
    for (int index = 0; index < partitions.size(); index++) {
      List<Batch> planned = planPartition(load, partitions.get(index), requests);
      batches.addAll(planned);
      if (actions.get(index) == LoadAction.COMPARE) {
        compared.addAll(planned);
      }
    }
    requests.sendRequests(
        compared,
        (client, batch) -> {
          WriteReply reply = sendBatch(client, batch, true);
          if (reply.duplicate()) {
            unchangedReplies.put(batch.id, reply);
          }
        });
  }

  @Override
  public void sendWrites(SiteRequests requests) {
    sendBatches(requests, false);
  }

  @Override
  void previewWrites(SiteRequests requests) {
    sendBatches(requests, true);
  }

  private void sendBatches(SiteRequests requests, boolean dryRun) {
    for (Partition partition : applied.isEmpty() ? List.<Partition>of() : partitions) {
      counts.addCount(
          partition.date(),
          LoadCounts.Outcome.PRESENT,
          spool.countBaskets(filterBaskets(partition, applied::get).baskets()));
    }
    for (Map.Entry<Partition, WriteReply> skipped : supersededReplies) {
      counts.addSkipped(skipped.getKey().date(), skipped.getValue());
      counts.addCount(
          skipped.getKey().date(),
          LoadCounts.Outcome.SUPERSEDED,
          skipped.getValue().replacedCount());
    }
    List<Batch> changed = new ArrayList<>();
    for (Batch batch : batches) {
      WriteReply unchanged = unchangedReplies.get(batch.id);
      if (unchanged == null) {
        changed.add(batch);
      } else {
        selectCounts(batch).forEach(target -> target.addSkipped(batch.content.date(), unchanged));
      }
    }
    requests.sendRequests(
        changed,
        (client, batch) -> {
          WriteReply reply = sendBatch(client, batch, dryRun);
          selectCounts(batch).forEach(target -> target.addWrite(batch.content.date(), reply));
          counts.addSentBaskets(batch.content.baskets().size());
        });
  }

  private List<LoadCounts> selectCounts(Batch batch) {
    return reinstatesBasket(batch.content.baskets().getInt(0))
        ? List.of(counts, reinstatementCounts)
        : List.of(counts);
  }

  /** A newer file may have voided the receipt too. */
  private boolean reinstatesBasket(int basket) {
    return reinstated.get(basket) && !superseded.get(basket);
  }

  private List<Batch> planPartition(Load load, Partition input, SiteRequests requests) {
    Partition whole =
        applied.isEmpty() ? input : filterBaskets(input, basket -> !applied.get(basket));
    if (unterminatedBasket < 0 || !whole.baskets().contains(unterminatedBasket)) {
      return planBatches(load, whole, requests);
    }
    List<Batch> planned =
        planBatches(load, filterBaskets(whole, basket -> basket != unterminatedBasket), requests);
    if (!hasUncertainLastKey || !spool.voids().get(unterminatedBasket)) {
      // No other load is a repeat of a named batch, so each keeps its receipt from the expiry.
      Partition last = whole.withBaskets(IntList.of(unterminatedBasket));
      for (Batch batch : planBatches(load.withNamedBatches(), last, requests)) {
        planned.add(
            new Batch(
                Objects.requireNonNull(unterminatedBatchId),
                batch.load,
                batch.content,
                batch.exchanges));
      }
    }
    return planned;
  }

  private List<Batch> planBatches(Load load, Partition whole, SiteRequests requests) {
    List<Batch> planned = new ArrayList<>();
    Partition partition = whole;
    if (!superseded.isEmpty()) {
      IntPredicate isCertain = basket -> superseded.get(basket) && !uncertain.get(basket);
      for (IntPredicate selector : List.<IntPredicate>of(isCertain, uncertain::get)) {
        for (Partition content : spool.splitBatches(filterBaskets(whole, selector))) {
          addAbsentReceipts(planned, load, content, requests);
        }
      }
      partition = filterBaskets(whole, basket -> !superseded.get(basket));
    }
    if (refusesReplacements) {
      IntPredicate isVoid = spool.voids()::get;
      addBatches(
          planned,
          load.withOperation(Operation.INSERT),
          filterBaskets(partition, isVoid.negate()),
          false);
      partition = filterBaskets(partition, isVoid);
    }
    IntPredicate isExchange = spool.exchanges()::get;
    if (load.getOperation() == Operation.UPSERT && !spool.exchanges().isEmpty()) {
      // Lines that sum below zero are a late part of a receipt, so they must not replace it.
      addBatches(
          planned,
          load.withOperation(Operation.INSERT),
          filterBaskets(partition, isExchange),
          true);
      addBatches(planned, load, filterBaskets(partition, isExchange.negate()), false);
    } else {
      addBatches(planned, load, partition, false);
    }
    return planned;
  }

  /**
   * The newer file's receipts may have expired since. A dry run only counts those that the site
   * has, so a batch with both kinds is halved.
   */
  private void addAbsentReceipts(
      List<Batch> planned, Load upsert, Partition content, SiteRequests requests) {
    var batch = new Batch(createBatchId(), upsert, content, false);
    WriteReply reply = requests.sendRequest(client -> sendBatch(client, batch, true));
    IntList baskets = content.baskets();
    if (reply.replacedCount() == 0) {
      addBatches(planned, upsert.withOperation(Operation.INSERT), content, false);
    } else if (reply.replacedCount() == reply.basketCount()) {
      supersededReplies.add(Map.entry(content, reply));
    } else {
      int middle = baskets.size() / 2;
      for (IntList half :
          List.of(baskets.subList(0, middle), baskets.subList(middle, baskets.size()))) {
        addAbsentReceipts(planned, upsert, content.withBaskets(half), requests);
      }
    }
  }

  private void addBatches(List<Batch> planned, Load load, Partition partition, boolean exchanges) {
    IntPredicate reinstates = this::reinstatesBasket;
    Partition others =
        reinstated.isEmpty() ? partition : filterBaskets(partition, reinstates.negate());
    for (Partition content : spool.splitBatches(others)) {
      planned.add(new Batch(createBatchId(), load, content, exchanges));
    }
    if (!reinstated.isEmpty()) {
      for (Partition content : spool.splitBatches(filterBaskets(partition, reinstates))) {
        planned.add(new Batch(createBatchId(), load.withReinstatement(), content, exchanges));
      }
    }
  }

  private static Partition filterBaskets(Partition partition, IntPredicate predicate) {
    return partition.withBaskets(
        IntArrayList.toList(partition.baskets().intStream().filter(predicate)));
  }

  private WriteReply sendBatch(BordermineClient client, Batch batch, boolean dryRun) {
    SiteLoader loader = client.getLoader(site);
    RequestBody body = spool.encodeBody(batch.content.baskets());
    try {
      return dryRun
          ? loader.previewBatch(batch.load, batch.id, batch.content.date(), body)
          : loader.writeBatch(batch.load, batch.id, batch.content.date(), body);
    } catch (BordermineException e) {
      if (!batch.exchanges || e.getCode() != ErrorCode.BATCH_CONFLICT) {
        throw e;
      }
      throw new BordermineException(
          e.getCode(),
          e.getMessage()
              + ". But this receipt has an item whose lines sum below zero, so it is only a part and"
              + " replaces nothing; add its sale lines, or pass the whole date with --replace-dates");
    }
  }
}
