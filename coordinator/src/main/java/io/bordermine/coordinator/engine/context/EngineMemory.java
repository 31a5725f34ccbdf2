package io.bordermine.coordinator.engine.context;

import io.bordermine.runtime.MemoryAccount;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A leader's part of the process's account: its tiers, predictions and decoded vectors. */
public final class EngineMemory {
  /** A plan needs a grant from the memory for counts divided by this. */
  private static final int UNGRANTED_DIVISOR = 32;

  private final MemoryAccount account;
  private final EngineTuning tuning;
  private final MemoryAccount.Budget tierMemory;
  private final MemoryAccount.Budget taskMemory;
  private final MemoryAccount.Budget predictionMemory;

  // Each has its own share of the free bytes, so no tier waits for a much larger one.
  private final DecodingQueue smallQueue = new DecodingQueue(() -> getFreeBytes() / 8);
  private final DecodingQueue largeQueue = new DecodingQueue(() -> getFreeBytes() / 4);
  private final DecodingQueue deepQueue = new DecodingQueue(() -> getFreeBytes() / 2);

  public EngineMemory(MemoryAccount account, EngineTuning tuning) {
    this.account = account;
    this.tuning = tuning;
    tierMemory = account.createBudget(tuning.memoryBytes());
    taskMemory = account.createBudget(tuning.memoryBytes());
    predictionMemory = account.createBudget(tuning.memoryBytes());
  }

  /** Records the heap of all tiers, including that which their steps have been granted. */
  public void setTierBytes(long byteCount) {
    tierMemory.setUsedBytes(byteCount);
  }

  /** Returns by how much the tiers may grow. Tasks are left out, because they yield to them. */
  public long getFreeBytes() {
    return account.getFreeBytesWithout(taskMemory);
  }

  /** Returns the plan size up to which a step needs no grant, so that small queries go on. */
  public int getMaxUngrantedSize(int bytesPerItemset) {
    return (int)
        Math.min(
            tuning.largePlanSize(), tuning.memoryBytes() / UNGRANTED_DIVISOR / bytesPerItemset);
  }

  /** Returns null if {@code byteCount} does not fit. A step then does without its prediction. */
  public MemoryAccount.@Nullable Reservation tryReservePrediction(long byteCount) {
    return byteCount <= getFreeBytes()
        ? predictionMemory.reserveBytes(new Object(), byteCount)
        : null;
  }

  /**
   * Starts {@code task}, which decodes a vector or predicts a step of {@code itemsetCount}
   * itemsets, once its {@code byteCount} fit or it is the only one of its size class. The task must
   * wait for no other. Any thread may call it.
   */
  public <T> CompletableFuture<T> submitTask(
      int itemsetCount, long byteCount, Supplier<CompletableFuture<T>> task) {
    DecodingQueue queue =
        itemsetCount > tuning.getDeepPlanSize()
            ? deepQueue
            : itemsetCount > tuning.largePlanSize() ? largeQueue : smallQueue;
    return queue.submitTask(
        byteCount,
        () -> {
          taskMemory.addUsedBytes(byteCount);
          return CompletableFuture.completedFuture(task)
              .thenCompose(Supplier::get)
              .whenComplete((_, _) -> taskMemory.addUsedBytes(-byteCount));
        });
  }
}
