package io.bordermine.benchmarks.border;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.formats.FimiParser;
import io.bordermine.protocol.LruMap;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.CommittedLog.State;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A log that generates each batch when it is read. */
final class GeneratedLog implements CommittedLog {
  private final Chain chain;
  private final List<Operation> operations = new ArrayList<>();
  private final Map<Long, BatchKey> keys = new HashMap<>();
  private final Map<BatchKey, BasketBatch> lastBatch = new LruMap<>(1);
  private final Map<Long, BasketBatch> cachedBatches = new HashMap<>();
  private SitePosition head = SitePosition.ORIGIN;

  GeneratedLog(Chain chain) {
    this.chain = chain;
  }

  SitePosition getHead() {
    return head;
  }

  /** Returns the sequence of the insert. */
  long insertBatch(BatchKey key) {
    keys.put(head.sequence() + 1, key);
    appendOperation(head.sequence() + 1, chain.countBaskets(key), 0);
    return head.sequence();
  }

  /** Inserts the first {@code basketCount} baskets of {@code key}, as a till would. */
  void insertBaskets(BatchKey key, int basketCount) {
    String text =
        new String(chain.generateBatch(key).toFimiText(), UTF_8)
            .lines()
            .limit(basketCount)
            .collect(Collectors.joining("\n"));
    cachedBatches.put(head.sequence() + 1, FimiParser.parse(text.getBytes(UTF_8)));
    appendOperation(head.sequence() + 1, basketCount, 0);
  }

  /** Generates a batch now, so that its timed reads do not. */
  void cacheBatch(long insertSequence) {
    cachedBatches.put(insertSequence, readBatch(insertSequence));
  }

  void expireBatch(long insertSequence) {
    appendOperation(insertSequence, 0, getOperation(insertSequence).basketCount());
  }

  private void appendOperation(long insertSequence, int inserted, int expired) {
    head =
        new SitePosition(
            head.sequence() + 1,
            0,
            head.insertedBaskets() + inserted,
            head.expiredBaskets() + expired);
    operations.add(
        new Operation(
            head,
            insertSequence,
            inserted + expired,
            (int) (insertSequence - 1) / Chain.DAY_INTERVALS,
            List.of()));
  }

  @Override
  public State getState() {
    return new State(head, head.sequence(), 0, "");
  }

  @Override
  public boolean confirmPosition(SitePosition position, boolean published) {
    return position.sequence() <= head.sequence();
  }

  @Override
  public Operation getOperation(long sequence) {
    return operations.get((int) sequence - 1);
  }

  @Override
  public BasketBatch readBatch(long insertSequence) {
    BasketBatch cachedBatch = cachedBatches.get(insertSequence);
    if (cachedBatch != null) {
      return cachedBatch;
    }
    return lastBatch.computeIfAbsent(
        Objects.requireNonNull(keys.get(insertSequence)),
        key -> FimiParser.parse(chain.generateBatch(key).toFimiText()));
  }

  @Override
  public void addListener(Runnable listener) {}

  @Override
  public void observeAnnouncement(ActivePlans announcement) {}

  @Override
  public void assign(SiteAssignment assignment) {}
}
