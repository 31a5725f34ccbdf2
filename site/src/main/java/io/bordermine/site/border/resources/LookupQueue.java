package io.bordermine.site.border.resources;

import io.bordermine.protocol.ScopeCodec;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.runtime.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Admits the large lookups of a process in order, while their decoded itemsets and mappings fit.
 * One that exceeds its budget runs alone, and a small one never waits. Thread-safe.
 */
public final class LookupQueue {
  private static final int TASK_HEAP_DIVISOR = 8;
  private static final int MAPPING_HEAP_DIVISOR = 16;

  /** The parsed message, lists of its names, and their counters. */
  private static final long HEAP_BYTES_PER_TASK_BYTE = 32;

  /** The peak while a mapping is decoded and packed. */
  private static final long BYTES_PER_MAPPED_ITEM = 200;

  private static final long MAX_SMALL_BYTES = 256 << 10;

  private final MemoryAccount.Budget taskMemory;
  private final MemoryAccount.Budget mappingMemory;
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  private record Waiter(
      long taskBytes,
      ScopeCodec.EncodedMapping mapping,
      CompletableFuture<MemoryAccount.Reservation> grant) {
    long getMappingBytes() {
      return BYTES_PER_MAPPED_ITEM * mapping.itemCount();
    }
  }

  LookupQueue(ProcessMemory memory) {
    taskMemory = memory.getAccount().createBudget(memory.getHeapBytes() / TASK_HEAP_DIVISOR);
    mappingMemory = memory.getAccount().createBudget(memory.getHeapBytes() / MAPPING_HEAP_DIVISOR);
  }

  /** Completes on any thread. The caller closes the result when the lookup has ended. */
  public CompletableFuture<MemoryAccount.Reservation> reserveMemory(LookupTask task) {
    var waiter =
        new Waiter(
            HEAP_BYTES_PER_TASK_BYTE * (task.getSerializedSize() - task.getScope().size()),
            ScopeCodec.peekMapping(task.getScope()),
            new CompletableFuture<>());
    if (waiter.taskBytes + waiter.getMappingBytes() <= MAX_SMALL_BYTES) {
      return CompletableFuture.completedFuture(() -> {});
    }
    synchronized (this) {
      waiters.add(waiter);
    }
    startWaiters();
    return waiter.grant;
  }

  private void startWaiters() {
    for (Runnable start = admitWaiter(); start != null; start = admitWaiter()) {
      start.run();
    }
  }

  private synchronized @Nullable Runnable admitWaiter() {
    Waiter waiter = waiters.peek();
    var mapping =
        waiter == null
            ? null
            : mappingMemory.tryReserveBytes(waiter.mapping.bytes(), waiter.getMappingBytes());
    if (waiter == null || mapping == null) {
      return null;
    }
    var task = taskMemory.tryReserveBytes(waiter.grant, waiter.taskBytes);
    if (task == null) {
      mapping.close();
      return null;
    }
    waiters.remove();
    return () ->
        waiter.grant.complete(() -> {
          mapping.close();
          task.close();
          startWaiters();
        });
  }
}
