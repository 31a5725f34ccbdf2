package io.bordermine.site.border.resources;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.counting.ScanContext;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which task waits for which, on real threads. The clock moves only when a test advances it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UrgencyTest {
  private static final int SMALL_TIER = 33_000;
  private static final int MIDDLE_TIER = 1_600_000;
  private static final int DEEP_TIER = 11_000_000;
  private static final int WINDOW_BASKETS = 7_500_000;

  private final ExecutorService pool =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final NodeRuntime node = new Simulation(1).addNode("site").start();
  private final AtomicLong clockNanos = new AtomicLong();

  /** The scheduler uses only the loop's clock. */
  private final EventLoop loop =
      (EventLoop)
          Proxy.newProxyInstance(
              EventLoop.class.getClassLoader(),
              new Class<?>[] {EventLoop.class},
              (_, _, _) -> clockNanos.get());

  private final SharedResources shared =
      new SharedResources(BorderTuning.DEFAULT, new ProcessMemory(16L << 30));
  private int coreCount = 1;

  @AfterEach
  void stopPool() {
    pool.shutdownNow();
  }

  @Test
  void smallerTiersOvertakeOverTheSameBaskets() {
    List<Body> bodies = new ArrayList<>();
    for (int tier : List.of(DEEP_TIER, MIDDLE_TIER, SMALL_TIER)) {
      Body body = new Body();
      var _ = createJob(WorkClass.WARM).submitStep(20, createMove(tier, 90_000), body);
      body.awaitProgress();
      bodies.forEach(Body::awaitSuspension);
      bodies.add(body);
    }
    bodies.getLast().isFinished = true;
    bodies.get(1).awaitProgress();
    assertTrue(bodies.getFirst().isSuspended());
  }

  @Test
  void urgentTaskStartsBesideAPassThatCannotYield() {
    Body pass = new Body();
    var _ =
        createJob(WorkClass.WARM).submitPass(DEEP_TIER, () -> pass.apply(ScanContext.SEQUENTIAL));
    pass.awaitProgress();
    startScan(createJob(WorkClass.WARM), SMALL_TIER);
  }

  @Test
  void backgroundUpdateIsSuspendedForAWarmScan() {
    Body update = new Body();
    var _ = createJob(WorkClass.BACKGROUND).submitUpdate(createMove(DEEP_TIER, 40_000), update);
    update.awaitProgress();
    Body scan = startScan(createJob(WorkClass.WARM), MIDDLE_TIER);
    update.awaitSuspension();
    scan.isFinished = true;
    update.awaitProgress();
  }

  @Test
  void shortUpdatesWaitForNoScanOfTheirSizeOrOfTheBackground() {
    startScan(createJob(WorkClass.BACKGROUND), DEEP_TIER);
    assertTrue(
        createJob(WorkClass.STANDBY).submitUpdate(createMove(DEEP_TIER, 600), _ -> true).join());
    startScan(createJob(WorkClass.WARM), 0);
    assertTrue(
        createJob(WorkClass.WARM).submitUpdate(createMove(DEEP_TIER, 600), _ -> true).join());
  }

  @Test
  void promotedTaskResumesBeforeTheOneThatSuspendedIt() {
    Job builder = createJob(WorkClass.STANDBY);
    Body small = startScan(builder, SMALL_TIER);
    Body deep = startScan(createJob(WorkClass.WARM), DEEP_TIER);
    small.awaitSuspension();
    builder.promoteTo(WorkClass.WARM);
    small.awaitProgress();
    deep.awaitSuspension();
  }

  @Test
  void cancelledTaskEndsWhileItIsSuspended() {
    Job job = createJob(WorkClass.BACKGROUND);
    Body body = new Body();
    var result = job.submitScan(DEEP_TIER, body);
    body.awaitProgress();
    startScan(createJob(WorkClass.WARM), SMALL_TIER);
    body.awaitSuspension();
    job.cancel();
    assertTrue(result.handle((_, failure) -> Failures.isExpected(failure)).join());
  }

  @Test
  void scansOfSimilarSizeRunInOrder() {
    Body first = startScan(createJob(WorkClass.WARM), 2 * SMALL_TIER);
    var second = createJob(WorkClass.WARM).submitScan(SMALL_TIER, _ -> first.isFinished);
    first.awaitProgress();
    first.isFinished = true;
    assertTrue(second.join());
  }

  @Test
  void onlyAShortColdScanSuspendsALongWarmScan() {
    Body warm = startScan(createJob(WorkClass.WARM), DEEP_TIER);
    var longScan = createJob(WorkClass.COLD).submitScan(MIDDLE_TIER, _ -> warm.isFinished);
    Body shortScan = startScan(createJob(WorkClass.COLD), 0);
    warm.awaitSuspension();
    shortScan.isFinished = true;
    warm.awaitProgress();
    warm.isFinished = true;
    assertTrue(longScan.join());
  }

  @Test
  void warmRefreshesSuspendALookup() {
    Body lookup = startScan(createJob(WorkClass.COLD), 0);
    for (CountMove move :
        List.of(createMove(SMALL_TIER, 1_170_000), createMove(MIDDLE_TIER, 90_000))) {
      Body refresh = new Body();
      var _ = createJob(WorkClass.WARM).submitStep(0, move, refresh);
      lookup.awaitSuspension();
      refresh.isFinished = true;
      lookup.awaitProgress();
    }
  }

  @Test
  void recountsThatFillTheMemoryLimitDoNotSerializeWarmScans() {
    coreCount = 8;
    List<Body> recounts = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      recounts.add(startScan(createJob("site-" + index, WorkClass.BACKGROUND), DEEP_TIER));
    }
    var seventh = createJob("site-6", WorkClass.BACKGROUND).submitScan(DEEP_TIER, _ -> true);
    for (int index = 0; index < coreCount; index++) {
      startScan(createJob("site-" + index, WorkClass.WARM), MIDDLE_TIER);
    }
    recounts.forEach(Body::awaitSuspension);
    assertFalse(seventh.isDone());
  }

  @Test
  void backgroundWorkEndsInTurnsBesideAnEndlessWarmScan() {
    Body suspended = startScan(createJob(WorkClass.BACKGROUND), DEEP_TIER);
    var queued = createJob(WorkClass.STANDBY).submitScan(DEEP_TIER, _ -> suspended.isFinished);
    Body warm = startScan(createJob(WorkClass.WARM), MIDDLE_TIER);
    suspended.awaitSuspension();
    advanceClock(5);
    suspended.awaitProgress();
    warm.awaitProgress();
    advanceClock(2);
    suspended.awaitSuspension();
    suspended.isFinished = true;
    advanceClock(5);
    assertTrue(queued.join());
  }

  /** In one jump, because a thread that saw a time in between could start and end a turn. */
  private void advanceClock(int sliceCount) {
    clockNanos.addAndGet(sliceCount * BorderTuning.DEFAULT.timeSlice().toNanos());
  }

  private static CountMove createMove(int itemsetCount, int basketCount) {
    return new CountMove(itemsetCount, basketCount, WINDOW_BASKETS);
  }

  private Job createJob(WorkClass workClass) {
    return createJob("site", workClass);
  }

  private Job createJob(String site, WorkClass workClass) {
    var runtime =
        new NodeRuntime(
            loop, node.network(), node.disk(), pool, pool, pool, coreCount, node.random());
    return shared.createJob(runtime, site, workClass);
  }

  private static Body startScan(Job job, int itemsetCount) {
    Body body = new Body();
    var _ = job.submitScan(itemsetCount, body);
    body.awaitProgress();
    return body;
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertFalse(Thread.currentThread().isInterrupted(), "the test has timed out");
      LockSupport.parkNanos(100_000);
    }
  }

  /** Yields until it is finished. */
  private static final class Body implements Function<ScanContext, Boolean> {
    volatile boolean isFinished;
    private final CompletableFuture<Thread> thread = new CompletableFuture<>();
    private volatile boolean hasProgressed;

    @Override
    public Boolean apply(ScanContext context) {
      thread.complete(Thread.currentThread());
      while (!isFinished && !Thread.currentThread().isInterrupted()) {
        context.checkCancellation();
        hasProgressed = true;
        LockSupport.parkNanos(100_000);
      }
      return true;
    }

    /** The first flag may be from before a suspension. */
    void awaitProgress() {
      for (int index = 0; index < 2; index++) {
        hasProgressed = false;
        waitUntil(() -> hasProgressed);
      }
    }

    boolean isSuspended() {
      return thread.join().getState() == Thread.State.WAITING;
    }

    void awaitSuspension() {
      waitUntil(this::isSuspended);
    }
  }
}
