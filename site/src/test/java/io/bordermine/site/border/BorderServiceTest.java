package io.bordermine.site.border;

import static io.bordermine.core.SitePosition.ORIGIN;
import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.ProbeTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SampleTask;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.border.TestCoordinator.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Request handling: refusals, repeats, cancellation and heartbeats. */
class BorderServiceTest {
  private static final PlanDelta ITEMS =
      new PlanDelta(0.1, List.of("a", "b", "c"), new long[0], new int[] {1, 2, 3});

  private final TestCoordinator coordinator = new TestCoordinator(1, 1 << 26);
  private final InMemoryLog log = coordinator.log;
  private final SitePosition first = log.insertBatch(nCopies(10, Set.of("a", "b", "c")));
  private final Step step = coordinator.extendPlan(Plan.EMPTY, ITEMS);

  @Test
  void onlyProbesOfTheCurrentHistoryReportMissingPublishedPositions() {
    SitePosition foreign = new SitePosition(1, first.chainHash() + 1, 10, 0);
    coordinator.assertRefusal(
        RefusalReason.UNKNOWN_POSITION, coordinator.createRefresh(step.plan(), foreign, first));
    coordinator.assertRefusal(
        RefusalReason.UNKNOWN_POSITION, coordinator.createExpansion(step, foreign));
    Request.Builder probe = createProbe(foreign);
    probe.getRangesBuilder(0).setEpoch(log.getHistoryEpoch() - 1);
    coordinator.assertRefusal(RefusalReason.UNKNOWN_POSITION, probe);
    assertEquals(0, log.missingPublishedCount);
    probe = createProbe(foreign);
    probe.getRangesBuilder(0).setEpoch(log.getHistoryEpoch());
    coordinator.assertRefusal(RefusalReason.UNKNOWN_POSITION, probe);
    assertEquals(1, log.missingPublishedCount);
  }

  @Test
  void probeDoesNotWaitForWorkers() {
    coordinator.siteNode.setMaxWorkerDelay(Duration.ofDays(1));
    coordinator.sendRequest(coordinator.createExpansion(step, first));
    assertEquals(
        Positions.encode(first),
        coordinator.requestReply(createProbe(ORIGIN)).getRanges(0).getTo());
  }

  @Test
  void copyThatStopsServingRefusesRunningAndNewRequests() {
    coordinator.ignoredFetchCount = 100;
    Request.Builder parked = coordinator.createRefresh(step.plan(), ORIGIN, first);
    coordinator.simulation.schedule(Duration.ofSeconds(1), () -> log.setServing(false));
    coordinator.assertRefusal(RefusalReason.UNAVAILABLE, parked);
    coordinator.assertRefusal(RefusalReason.UNAVAILABLE, createProbe(ORIGIN));
  }

  @Test
  void missingPlanIsRefusedUntilItsChainArrives() {
    coordinator.chains.clear();
    coordinator.assertRefusal(
        RefusalReason.UNAVAILABLE, coordinator.createRefresh(step.plan(), ORIGIN, first));
    coordinator.extendPlan(Plan.EMPTY, ITEMS);
    coordinator.ignoredFetchCount = 2;
    coordinator.assertRefresh(step.plan(), ORIGIN, first);
  }

  @Test
  void deltaWithAnotherVersionIsRefused() {
    Request.Builder request = coordinator.createExpansion(step, first);
    request.getAdvanceBuilder().setPlanVersion(5);
    coordinator.assertRefusal(RefusalReason.UNAVAILABLE, request);
  }

  @Test
  void failuresBecomeRefusalsWithoutTheirMessage() {
    for (Exception failure :
        List.of(new IOException("secret"), new IllegalStateException("secret"))) {
      SitePosition from = log.getHead();
      SitePosition to = log.insertBatch(List.of(Set.of("a", "b")));
      log.readFailure = failure;
      Refusal refusal =
          coordinator.assertRefusal(
              RefusalReason.UNAVAILABLE, coordinator.createRefresh(step.plan(), from, to));
      assertFalse(refusal.getMessage().contains("secret"));
      log.readFailure = null;
      coordinator.assertRefresh(step.plan(), from, to);
    }
  }

  @Test
  void reclaimedHistoryIsRefusedOnlyIfItIsNeeded() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, ITEMS);
    log.insertBatch(List.of(Set.of("a", "c")));
    SitePosition to = log.expireBatch(1);
    log.reclaimExpiredBatches();
    coordinator.simulation.runFor(Duration.ofMinutes(1));
    coordinator.assertRefresh(plan, first, to);
    coordinator.restartSite();
    coordinator.assertRefusal(
        RefusalReason.HISTORY_RECLAIMED, coordinator.createRefresh(plan, first, to));
  }

  @Test
  void replacedHistoryDiscardsCountsAndBatches() {
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, ITEMS);
    SitePosition replaced = log.replaceLastBatch(nCopies(10, Set.of("b", "c")));
    coordinator.assertRefresh(plan, replaced, log.expireBatch(1));
  }

  @Test
  void outputLimitsAreEnforced() {
    Request.Builder expansion = coordinator.createExpansion(step, first);
    expansion.getAdvanceBuilder().setMaxExcessCount(2);
    coordinator.assertRefusal(RefusalReason.TOO_MANY_CANDIDATES, expansion);
    expansion.getAdvanceBuilder().setMaxExcessCount(3);
    assertEquals(3, ReferenceReport.decode(coordinator.requestReply(expansion)).excesses().size());

    SampleTask.Builder sample = SampleTask.newBuilder().setMaxBaskets(5).setMaxItemsets(6);
    coordinator.assertRefusal(
        RefusalReason.TOO_MANY_CANDIDATES,
        coordinator.createRequest(first, first).setSample(sample));
    Request.Builder request =
        coordinator.createRequest(first, first).setSample(sample.setMaxItemsets(7));
    assertEquals(
        nCopies(8, 4L),
        List.copyOf(ReferenceReport.decode(coordinator.requestReply(request)).counts().values()));
  }

  @Test
  void refusedUpdateLeavesNoUnrecordedChange() {
    TestCoordinator limited = new TestCoordinator(1, 1 << 26, TestCoordinator.createTuning(2));
    SitePosition from = limited.log.insertBatch(nCopies(5, Set.of("a")));
    Plan plan = limited.assertExpansion(Plan.EMPTY, ITEMS);
    SitePosition peak = limited.log.insertBatch(nCopies(10, Set.of("a", "b", "c")));
    limited.assertRefusal(
        RefusalReason.TOO_MANY_CANDIDATES, limited.createRefresh(plan, from, peak));
    limited.assertRefresh(plan, from, limited.log.expireBatch(peak.sequence()));
  }

  @Test
  void advanceAfterItsPreparationScansNothing() {
    Request.Builder preparation = coordinator.createAdvance(Plan.EMPTY, ORIGIN, step.plan(), first);
    preparation.getAdvanceBuilder().setPrepareOnly(true).setMaxExcessCount(2);
    coordinator.assertRefusal(RefusalReason.TOO_MANY_CANDIDATES, preparation);
    preparation.getAdvanceBuilder().setMaxExcessCount(3);
    assertTrue(coordinator.requestReply(preparation).getCounts().isEmpty());
    long scanCount = coordinator.getScanCount();
    SitePosition to = log.insertBatch(List.of(Set.of("a", "b")));
    assertEquals(
        coordinator.computeAdvance(Plan.EMPTY, ORIGIN, step.plan(), to),
        ReferenceReport.decode(
            coordinator.requestReply(
                coordinator.createAdvance(Plan.EMPTY, ORIGIN, step.plan(), to))));
    assertEquals(scanCount, coordinator.getScanCount());
  }

  @Test
  void cancelledRequestHasNoOutcome() {
    coordinator.ignoredFetchCount = 1;
    Request.Builder request = coordinator.createRefresh(step.plan(), ORIGIN, first);
    coordinator.sendRequest(request);
    coordinator.sendMessage(DownstreamMessage.newBuilder().setCancelledRequestId(request.getId()));
    coordinator.simulation.runFor(TestCoordinator.TIMEOUT);
    assertEquals(List.of(), coordinator.outcomes);
    assertEquals(0, coordinator.getScanCount());
  }

  /** O352. An unused sample of 7 MB delayed a slow site's step by 41 s. */
  @Test
  void cancelledReplyFreesTheUplink() {
    Set<String> longBasket =
        IntStream.range(0, 20_000).mapToObj(item -> "i" + item).collect(toSet());
    SitePosition position = log.insertBatch(nCopies(2, longBasket));
    coordinator.simulation.getNetwork().limitBandwidth("site", "coordinator", 20_000);
    long startNanos = coordinator.simulation.getNanoTime();
    coordinator.requestReply(coordinator.createExpansion(step, position));
    Duration transferTime = Duration.ofNanos(coordinator.simulation.getNanoTime() - startNanos);

    Request.Builder cancelled = coordinator.createExpansion(step, position);
    coordinator.sendRequest(cancelled);
    coordinator.simulation.runFor(transferTime.dividedBy(4));
    coordinator.sendMessage(
        DownstreamMessage.newBuilder().setCancelledRequestId(cancelled.getId()));
    Request.Builder next = coordinator.createExpansion(step, position);
    coordinator.sendRequest(next);
    coordinator.simulation.runFor(transferTime.plus(transferTime.dividedBy(4)));
    assertEquals(
        List.of(next.getId()),
        coordinator.outcomes.stream().map(outcome -> outcome.getReply().getRequestId()).toList());
  }

  @Test
  void repeatIsDroppedWhileInProgressOrInTransit() {
    Set<String> longBasket =
        IntStream.range(0, 20_000).mapToObj(item -> "i" + item).collect(toSet());
    Request.Builder request =
        coordinator.createExpansion(step, log.insertBatch(nCopies(2, longBasket)));
    coordinator.sendRequest(request);
    coordinator.requestReply(request);
    coordinator.sendRequest(request);
    coordinator.simulation.runFor(TestCoordinator.TIMEOUT);
    assertEquals(List.of(), coordinator.outcomes);
    assertEquals(20_000, coordinator.requestReply(request).getItemExcessesCount());
    assertEquals(1, coordinator.getScanCount());
    assertTrue(
        coordinator.meters.get("bordermine.cross.site.sent.bytes").functionCounter().count()
            > coordinator.getCounter("bordermine.cross.site.reply.bytes", "task", "advance"));
  }

  @Test
  void repeatIsDroppedWhileTheReplyIsQueuedOnASlowLink() {
    Set<String> longBasket =
        IntStream.range(0, 20_000).mapToObj(item -> "i" + item).collect(toSet());
    Request.Builder request =
        coordinator.createExpansion(step, log.insertBatch(nCopies(2, longBasket)));
    coordinator.simulation.getNetwork().limitBandwidth("site", "coordinator", 5000);
    for (int repeat = 0; repeat < 3; repeat++) {
      coordinator.sendRequest(request);
      coordinator.simulation.runFor(Duration.ofSeconds(4));
    }
    coordinator.simulation.runFor(Duration.ofMinutes(5));
    assertEquals(1, coordinator.outcomes.size());
  }

  @Test
  void longPollCoversABurstOfExpiries() {
    assertEquals(5, countExpiriesOfLongPoll(5));
  }

  @Test
  void longPollIsAnsweredDuringALongBurstOfExpiries() {
    assertTrue(countExpiriesOfLongPoll(30) < 15);
  }

  /** Expires a large batch every 80 ms, and returns how many of them the poll's reply covers. */
  private long countExpiriesOfLongPoll(int batchCount) {
    List<SitePosition> inserts =
        IntStream.range(0, batchCount)
            .mapToObj(_ -> log.insertBatch(nCopies(10_001, Set.of("a"))))
            .toList();
    SitePosition from = inserts.getLast();
    coordinator.requestReply(coordinator.createExpansion(step, from));
    Request.Builder poll = coordinator.createRefresh(step.plan(), from, SitePosition.ORIGIN);
    poll.getAdvanceBuilder().setAwaitsCommit(true);
    coordinator.sendRequest(poll);
    for (SitePosition insert : inserts) {
      coordinator.simulation.runFor(Duration.ofMillis(80));
      log.expireBatch(insert.sequence());
    }
    coordinator.simulation.runFor(Duration.ofSeconds(5));
    assertEquals(1, coordinator.outcomes.size());
    return coordinator.outcomes.getFirst().getReply().getRanges(0).getTo().getSequence()
        - from.sequence();
  }

  @Test
  void itemIdsAndCountsMayExceedSixteenBits() {
    List<String> names = IntStream.range(0, 70_000).mapToObj(item -> "i" + item).toList();
    SitePosition from = log.insertBatch(List.of(Set.copyOf(names), Set.of("i1", "i69999")));
    int[] expandedIndexes = {2, 300, 65_537, 69_999, 70_000};
    Plan plan =
        coordinator.assertExpansion(
            Plan.EMPTY, new PlanDelta(0, names, new long[0], expandedIndexes));
    log.insertBatch(nCopies(3, Set.of("i65536", "i69998", "i69999")));
    coordinator.assertRefresh(plan, from, log.expireBatch(2));
    coordinator.assertRefresh(
        step.plan(), first, log.insertBatch(nCopies(40_000, Set.of("a", "b"))));
    coordinator.assertRefresh(
        step.plan(), first, log.insertBatch(nCopies(40_000, Set.of("a", "b"))));
  }

  @Test
  void basketWithMillionsOfCandidatesNeedsNoRecount() {
    List<String> names = IntStream.range(0, 2600).mapToObj(item -> "i" + item).toList();
    int[] expandedIndexes = IntStream.rangeClosed(1, names.size()).toArray();
    Plan plan =
        coordinator
            .extendPlan(Plan.EMPTY, new PlanDelta(0.5, names, new long[0], expandedIndexes))
            .plan();
    List<Set<String>> baskets = new ArrayList<>(nCopies(20_000, Set.of("i0", "i1")));
    baskets.add(Set.copyOf(names));
    SitePosition to = log.insertBatch(baskets);
    ReferenceReport report =
        ReferenceReport.decode(
            coordinator.requestReply(coordinator.createRefresh(plan, first, to)));
    assertEquals(20_001, report.counts().get(1L));
    assertEquals(
        Map.of(Plan.createKey(2, 0), Plan.computeExcess(20_001, 10_005)), report.excesses());
    assertEquals(1, coordinator.getScanCount());
  }

  @Test
  void trackedCountsOfSeveralChunksAreComplete() {
    List<String> names = IntStream.range(0, 400).mapToObj(item -> "i" + item).toList();
    long[] pairs =
        IntStream.range(0, names.size())
            .boxed()
            .flatMapToLong(item ->
                IntStream.range(0, item).mapToLong(other -> Plan.createKey(item + 1, other)))
            .toArray();
    Step allPairs =
        coordinator.extendPlan(
            Plan.EMPTY,
            new PlanDelta(0.5, names, pairs, IntStream.rangeClosed(1, names.size()).toArray()));
    SitePosition to = log.insertBatch(nCopies(3, Set.copyOf(names)));
    Map<Long, Long> counts =
        ReferenceReport.decode(coordinator.requestReply(coordinator.createExpansion(allPairs, to)))
            .counts();
    assertEquals(13, counts.remove(0L));
    assertEquals(nCopies(names.size() + pairs.length, 3L), List.copyOf(counts.values()));
  }

  @Test
  void longBasketWithoutAQuotaIsRefusedWithinTheBudget() {
    List<String> names = IntStream.range(0, 4000).mapToObj(item -> "i" + item).toList();
    Plan plan =
        coordinator
            .extendPlan(
                Plan.EMPTY,
                new PlanDelta(
                    0, names, new long[0], IntStream.rangeClosed(1, names.size()).toArray()))
            .plan();
    SitePosition peak = log.insertBatch(List.of(Set.copyOf(names)));
    coordinator.assertRefusal(
        RefusalReason.TOO_MANY_CANDIDATES, coordinator.createRefresh(plan, first, peak));
    coordinator.assertRefusal(
        RefusalReason.TOO_MANY_CANDIDATES,
        coordinator.createAdvance(Plan.EMPTY, ORIGIN, plan, peak));
    Plan raised =
        coordinator
            .extendPlan(
                plan, new PlanDelta(0, List.of(), new long[0], new int[0], 0, 1, PlanScope.ALL))
            .plan();
    assertTrue(
        coordinator
            .requestReply(coordinator.createAdvance(plan, first, raised, peak))
            .getExcesses()
            .isEmpty());
  }

  @Test
  void countsKeepTheNamesOfItemsThatHaveLeftTheCachedWindow() {
    log.insertBatch(
        List.of(
            IntStream.range(0, ItemDictionary.FIRST_WIDE_CODE)
                .mapToObj(item -> "i" + item)
                .collect(toSet())));
    Plan plan = coordinator.assertExpansion(Plan.EMPTY, ITEMS);
    SitePosition from = log.insertBatch(nCopies(5, Set.of("item-0")));
    for (int round = 1; round < 5; round++) {
      log.expireBatch(from.sequence());
      coordinator.simulation.runFor(Duration.ofSeconds(2));
      SitePosition to = log.insertBatch(nCopies(5, Set.of("item-" + round)));
      coordinator.simulation.runFor(Duration.ofSeconds(2));
      coordinator.assertRefresh(plan, from, to);
      from = to;
    }
  }

  @Test
  void commitsShareOneHeartbeat() {
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    coordinator.heartbeats.clear();
    coordinator.simulation.waitUntil(
        () -> !coordinator.heartbeats.isEmpty(), TestCoordinator.TIMEOUT);
    for (int batch = 0; batch < 5; batch++) {
      log.insertBatch(List.of(Set.of("a")));
    }
    coordinator.simulation.runFor(Duration.ofMillis(200));
    assertEquals(2, coordinator.heartbeats.size());
    assertEquals(
        Positions.encode(log.getHead()),
        coordinator.heartbeats.getLast().getCopies(0).getCommitted());
  }

  @Test
  void assignmentAndCoordinatorTimeReachTheLog() {
    SiteAssignment assignment = SiteAssignment.newBuilder().setSite("north").build();
    coordinator.sendMessage(DownstreamMessage.newBuilder().setAssignment(assignment));
    coordinator.sendActivePlans(List.of());
    coordinator.simulation.runFor(Duration.ofSeconds(1));
    assertEquals(assignment, log.assignment);
    assertEquals(SimulatedNode.START_TIME.toEpochMilli(), log.coordinatorTimeMillis);
  }

  private Request.Builder createProbe(SitePosition published) {
    return coordinator.createRequest(published, ORIGIN).setProbe(ProbeTask.getDefaultInstance());
  }
}
