package io.bordermine.site.border.resources;

import io.bordermine.core.plan.Plan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** The plans that any copy in the process uses, each fetched and decoded once. Thread-safe. */
public final class PlanCache {
  public static final Duration FIRST_FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_TIMEOUT_DOUBLINGS = 3;

  private final Map<Long, Reference> references = new HashMap<>();
  private final Function<Plan, PreparedPlan> preparer;
  private final ProcessMemory memory;

  /** Equal mappings share their heap only if they are one object. */
  private record MappingKey(int identityHash) {}

  PlanCache(ProcessMemory memory, Function<Plan, PreparedPlan> preparer) {
    this.memory = memory;
    this.preparer = preparer;
  }

  /** Returns the shared reference to {@code version}, which the caller must release once. */
  public synchronized Reference acquireReference(long version) {
    Reference reference = references.computeIfAbsent(version, Reference::new);
    reference.holderCount++;
    return reference;
  }

  public synchronized void releaseReference(Reference reference) {
    if (--reference.holderCount == 0) {
      references.remove(reference.version);
      reference.released.complete(true);
    }
  }

  /** One plan version, which may not have arrived yet. */
  public final class Reference {
    private final long version;
    private int holderCount;
    private final CompletableFuture<Boolean> released = new CompletableFuture<>();
    private volatile long byteCount;
    private CompletableFuture<PreparedPlan> plan = new CompletableFuture<>();
    private boolean decoding;
    private int fetchCount;
    private long nextFetchNanos;

    private Reference(long version) {
      this.version = version;
      if (version == Plan.EMPTY.getVersion()) {
        plan.complete(preparer.apply(Plan.EMPTY));
      }
    }

    /** Returns the heap of the decoded plan, including a mapping that others may share. */
    public long getByteSize() {
      return byteCount;
    }

    /** Returns the current attempt to obtain the plan. */
    public synchronized CompletableFuture<PreparedPlan> getPlan() {
      return plan;
    }

    /** Returns whether the caller should request the plan's chain now. */
    public synchronized boolean claimFetch(long nowNanos) {
      if (plan.isDone() || decoding || (fetchCount > 0 && nowNanos - nextFetchNanos < 0)) {
        return false;
      }
      nextFetchNanos =
          nowNanos
              + (FIRST_FETCH_TIMEOUT.toNanos() << Math.min(fetchCount++, MAX_TIMEOUT_DOUBLINGS));
      return true;
    }

    /** Runs {@code decoder} unless the plan is present or another decoder is running. */
    public synchronized CompletableFuture<PreparedPlan> decodePlan(
        Supplier<Plan> decoder, Executor executor) {
      CompletableFuture<PreparedPlan> attempt = plan;
      if (!attempt.isDone() && !decoding) {
        decoding = true;
        executor.execute(() -> runDecoder(decoder, attempt));
      }
      return attempt;
    }

    private void runDecoder(Supplier<Plan> decoder, CompletableFuture<PreparedPlan> attempt) {
      try {
        Plan decoded = decoder.get();
        if (decoded.getVersion() != version) {
          throw new IllegalArgumentException(
              "the plan has version %x, expected %x".formatted(decoded.getVersion(), version));
        }
        PreparedPlan prepared = preparer.apply(decoded);
        retainPlan(prepared);
        attempt.complete(prepared);
      } catch (RuntimeException e) {
        startAttempt();
        attempt.completeExceptionally(e);
      }
    }

    /** Charges the plan, and keeps its item codes, until the last copy has released it. */
    private void retainPlan(PreparedPlan prepared) {
      long mappingBytes = prepared.filter().estimateMappingBytes();
      long planBytes = prepared.estimateBytes();
      byteCount = planBytes + mappingBytes;
      var planReservation = memory.planMemory.reserveBytes(this, planBytes);
      var mappingKey =
          new MappingKey(System.identityHashCode(prepared.plan().getScope().mapping()));
      boolean isShared = memory.planMemory.hasReservation(mappingKey);
      var mappingReservation = memory.planMemory.reserveBytes(mappingKey, mappingBytes);
      Runnable release =
          () -> {
            planReservation.close();
            mappingReservation.close();
            prepared.counter().releaseCodes();
          };
      try {
        memory.checkMapping(isShared ? 0 : mappingBytes);
      } catch (RefusalException e) {
        release.run();
        throw e;
      }
      var _ = released.thenRun(release);
    }

    private synchronized void startAttempt() {
      plan = new CompletableFuture<>();
      decoding = false;
      fetchCount = 0;
    }
  }
}
