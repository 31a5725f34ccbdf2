package io.bordermine.site.border.resources;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.runtime.NodeRuntime;
import io.bordermine.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Scheduling on several real threads. */
@Timeout(60)
class ScanSchedulerTest {
  private static final int THREAD_COUNT = 3;

  private final ExecutorService pool =
      Executors.newFixedThreadPool(
          ScanScheduler.computePoolSize(THREAD_COUNT), Thread.ofPlatform().daemon().factory());
  private final SharedResources shared = new SharedResources();
  private final NodeRuntime node = new Simulation(1).addNode("site").start();
  private final NodeRuntime runtime =
      new NodeRuntime(
          node.loop(), node.network(), node.disk(), pool, pool, pool, THREAD_COUNT, node.random());

  @AfterEach
  void stopPool() {
    pool.shutdownNow();
  }

  @Test
  void urgentScanBorrowsEveryThreadOfABackgroundScan() throws Exception {
    CountDownLatch backgroundThreads = new CountDownLatch(THREAD_COUNT);
    CountDownLatch urgentThreads = new CountDownLatch(THREAD_COUNT);
    var background = runOnAllThreads(WorkClass.BACKGROUND, backgroundThreads, urgentThreads);
    backgroundThreads.await();
    assertEquals(THREAD_COUNT, runOnAllThreads(WorkClass.COLD, urgentThreads, urgentThreads).get());
    assertEquals(THREAD_COUNT, background.get());
  }

  @Test
  void scanWaitsForOneOfItsCopyClassAndSizeDespiteIdleThreads() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    var first = createJob(WorkClass.COLD).submitScan(1_000_000, _ -> release.join());
    var second = createJob(WorkClass.COLD).submitScan(1_000_000, _ -> first.isDone());
    assertFalse(createJob(WorkClass.COLD).submitScan(0, _ -> first.isDone()).get());
    release.complete(true);
    assertTrue(second.get());
  }

  @Test
  void scansOfDifferentCopiesWaitUnlessTheyFitInTheHeap() throws Exception {
    var process = new SharedResources(BorderTuning.DEFAULT, new ProcessMemory(384 << 20));
    List<Job> jobs = new ArrayList<>();
    for (WorkClass workClass : List.of(WorkClass.COLD, WorkClass.COLD, WorkClass.WARM)) {
      String site = "site-" + jobs.size();
      process.budgetShares.updateShare(site, 1);
      jobs.add(process.createJob(runtime, site, workClass));
    }
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    var first = jobs.get(0).submitScan(2_000_000, _ -> started.complete(true) && release.join());
    started.get();
    var second = jobs.get(1).submitScan(2_000_000, _ -> first.isDone());
    assertFalse(jobs.get(1).submitScan(500_000, _ -> first.isDone()).get());
    assertFalse(jobs.get(2).submitScan(2_000_000, _ -> first.isDone()).get());
    assertThrows(TimeoutException.class, () -> second.get(200, TimeUnit.MILLISECONDS));
    release.complete(true);
    assertTrue(second.get());
  }

  @Test
  void smallHeapLimitsTheScanThreads() throws Exception {
    var process = new SharedResources(BorderTuning.DEFAULT, new ProcessMemory(256 << 20));
    CountDownLatch started = new CountDownLatch(THREAD_COUNT);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    for (int index = 0; index < THREAD_COUNT; index++) {
      process.budgetShares.updateShare("site-" + index, 1);
      Job job = process.createJob(runtime, "site-" + index, WorkClass.COLD);
      var _ =
          job.submitScan(
              0,
              _ -> {
                started.countDown();
                return release.join();
              });
    }
    assertFalse(started.await(200, TimeUnit.MILLISECONDS));
    release.complete(true);
    started.await();
  }

  @Test
  void longPassKeepsNoScanFromIdleThreads() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    var pass = createJob(WorkClass.WARM).submitPass(300_000, release::join);
    assertFalse(createJob(WorkClass.WARM).submitScan(1_000_000, _ -> pass.isDone()).get());
    release.complete(true);
    assertTrue(pass.get());
  }

  @Test
  void jobInheritsTheClassOfItsWaitersUntilTheyAreCancelled() {
    Job builder = createJob(WorkClass.BACKGROUND);
    Job holder = createJob(WorkClass.BACKGROUND);
    Job request = createJob(WorkClass.COLD);
    var _ = builder.awaitJob(holder, new CompletableFuture<>());
    var _ = request.awaitJob(builder, new CompletableFuture<>());
    assertEquals(WorkClass.COLD, holder.getWorkClass());
    request.promoteTo(WorkClass.WARM);
    assertEquals(WorkClass.WARM, holder.getWorkClass());
    request.cancel();
    assertEquals(WorkClass.BACKGROUND, holder.getWorkClass());
  }

  @Test
  void everyNestedScanEndsDespiteCancellationsAndClassChanges() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      List<Job> requests = new ArrayList<>();
      List<CompletableFuture<Boolean>> results = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        String site = "site-" + random.nextInt(3);
        shared.budgetShares.updateShare(site, 1);
        Job request =
            shared.createJob(runtime, site, List.of(WorkClass.values()).get(random.nextInt(3)));
        Job builder = shared.createJob(runtime, site, WorkClass.BACKGROUND);
        results.add(
            (random.nextBoolean() ? request : builder)
                .submitScan(
                    20_000L << random.nextInt(8),
                    context ->
                        context.runLoop(20, Object::new, (_, _) -> LockSupport.parkNanos(1000)))
                .handle((_, failure) -> failure == null || Failures.isExpected(failure)));
        var _ = request.awaitJob(builder, new CompletableFuture<>());
        requests.add(request);
        LockSupport.parkNanos(random.nextInt(200_000));
        if (random.nextInt(3) == 0) {
          requests.get(random.nextInt(requests.size())).cancel();
        }
      }
      for (CompletableFuture<Boolean> result : results) {
        assertTrue(result.get());
      }
    }
    assertTrue(shared.scans.getSuspensionCount() > 0);
  }

  private CompletableFuture<Integer> runOnAllThreads(
      WorkClass workClass, CountDownLatch started, CountDownLatch end) {
    return createJob(workClass)
        .submitScan(
            0,
            context ->
                context
                    .runLoop(
                        THREAD_COUNT,
                        Thread::currentThread,
                        (_, _) -> {
                          started.countDown();
                          while (end.getCount() > 0 && !pool.isShutdown()) {
                            context.checkCancellation();
                          }
                        })
                    .size());
  }

  private Job createJob(WorkClass workClass) {
    shared.budgetShares.updateShare("site", 1);
    return shared.createJob(runtime, "site", workClass);
  }
}
