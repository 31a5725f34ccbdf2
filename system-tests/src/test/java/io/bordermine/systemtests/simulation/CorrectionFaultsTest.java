package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.node.NodeTuning;
import io.bordermine.simulation.SimulatedNode;
import io.bordermine.site.log.LogSettings;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Corrections of receipts and dates under random faults, which the recorded history lacks. */
@Tag("slow")
class CorrectionFaultsTest {
  private enum Variant {
    PLAIN,
    RELOCATIONS,
    /** The writes are those of files. */
    LOADS,
    /** Queries have item groups, a maximum length or a catalog level. */
    RESTRICTIONS,
    /** Sites have spares, and run until their logs drop records by the default limits. */
    AGING
  }

  @Test
  void answersEqualTheCorrectedWindowsUnderRandomFaults() {
    List<Integer> answerCounts =
        SeededRuns.runSeeds(30, seed -> new Scenario(seed, Variant.PLAIN).runSteps());
    System.out.printf(
        "%d seeds: checked %d answers%n",
        answerCounts.size(), answerCounts.stream().mapToInt(Integer::intValue).sum());
  }

  @Test
  void answersEqualTheLoadedWindowsUnderRandomFaults() {
    List<Integer> answerCounts =
        SeededRuns.runSeeds(20, seed -> new Scenario(seed, Variant.LOADS).runSteps());
    assertTrue(answerCounts.stream().allMatch(count -> count > 0));
  }

  @Test
  void restrictedAnswersAreSoundUnderRandomFaults() {
    List<Integer> answerCounts =
        SeededRuns.runSeeds(10, seed -> new Scenario(seed, Variant.RESTRICTIONS).runSteps());
    assertTrue(answerCounts.stream().allMatch(count -> count > 0));
  }

  @Test
  void relocationsChangeNoAnswerUnderRandomFaults() {
    long relocationCount =
        SeededRuns.runSeeds(4, CorrectionFaultsTest::countRelocations).stream()
            .mapToLong(Long::longValue)
            .sum();
    System.out.printf("%d relocations%n", relocationCount);
    assertTrue(relocationCount > 0 || Long.getLong("seedCount", 0) == 1);
  }

  @Test
  void droppedRecordsChangeNoAnswerUnderRandomFaults() {
    List<Long> baseSequences = SeededRuns.runSeeds(12, CorrectionFaultsTest::runForAYear);
    assertTrue(
        baseSequences.stream().anyMatch(base -> base > LogSettings.DEFAULT.minRetainedRecords())
            || Long.getLong("seedCount", 0) == 1,
        baseSequences::toString);
  }

  /** Returns the base sequence of the primary. */
  private static long runForAYear(long seed) {
    var scenario = new Scenario(seed, Variant.AGING);
    for (int period = 0; period < 4; period++) {
      scenario.runSteps();
      scenario.passRetention();
    }
    scenario.runSteps();
    return scenario.cluster.sites.getFirst().primary().getLog().getBaseSequence();
  }

  private static long countRelocations(long seed) {
    var scenario = new Scenario(seed, Variant.RELOCATIONS);
    scenario.runSteps();
    return scenario.writers.stream().mapToLong(ReceiptWriter::countRelocations).sum();
  }

  /** Lets the sites drop records, and so relocate batches, after seconds instead of 90 days. */
  private static Shape shortenRetention(Shape shape) {
    LogSettings log = shape.tuning().log();
    return replaceLogSettings(
        shape,
        shape.windowDays(),
        new LogSettings(
            log.segmentBytes(),
            log.groupBytes(),
            log.minRetainedBytes(),
            Duration.ofSeconds(1),
            12));
  }

  private static Shape replaceLogSettings(
      Shape shape, @Nullable Integer windowDays, LogSettings log) {
    NodeTuning tuning = shape.tuning();
    return new Shape(
        shape.siteCount(),
        shape.aggregatorCount(),
        shape.coordinatorCount(),
        windowDays,
        new NodeTuning(tuning.engine(), log, tuning.border(), tuning.borderBytes()));
  }

  private static final class Scenario {
    private static final int STEP_COUNT = 150;

    /** The items 0 to 5 have three values, which are named like items. Item 6 has none. */
    private static final ItemMapping LEVEL =
        new ItemMapping(Map.of("0", "0", "1", "0", "2", "1", "3", "1", "4", "2", "5", "2"));

    private static final List<PlanScope> SCOPES =
        List.of(
            PlanScope.ALL,
            PlanScope.ALL,
            new PlanScope(ReceiptWriter.getDate(1), LocalDate.MAX, null, List.of()),
            new PlanScope(LocalDate.MIN, ReceiptWriter.getDate(2), null, List.of()));

    private final Variant variant;
    private final int stepCount;
    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final FaultInjector faults;
    private final List<ReceiptWriter> writers;

    /** The acknowledged sequence of each writer when a query was sent. */
    private final Map<AnswerStream, List<Long>> sequencesByStream = new LinkedHashMap<>();

    Scenario(long seed, Variant variant) {
      this.variant = variant;
      boolean provokesRelocations = variant == Variant.RELOCATIONS;
      boolean ages = variant == Variant.AGING;
      stepCount = provokesRelocations ? 3 * STEP_COUNT : ages ? STEP_COUNT / 3 : STEP_COUNT;
      random = new SplittableRandom(~seed);
      Shape shape =
          Shape.drawRandom(random, provokesRelocations || ages ? 1 : random.nextInt(1, 4), 100_000);
      if (ages) {
        shape = replaceLogSettings(shape, null, new LogSettings(64 << 10, 16 << 10, 16 << 10));
      }
      cluster =
          new SimulatedCluster(seed, provokesRelocations ? shortenRetention(shape) : shape, ages);
      client = new RecordingClient(cluster);
      faults = new FaultInjector(cluster);
      writers =
          cluster.sites.stream()
              .map(site ->
                  variant == Variant.LOADS
                      ? new LoadWriter(site, random)
                      : new ReceiptWriter(site, random, provokesRelocations))
              .toList();
    }

    /** Returns the number of checked answers. */
    int runSteps() {
      double faultRate = random.nextDouble(0.2);
      for (int step = 0; step < stepCount; step++) {
        if (random.nextDouble() < faultRate) {
          faults.injectFault();
        }
        switch (random.nextInt(10)) {
          case 0 -> faults.healAll();
          case 1, 2, 3 -> sendQuery(faults.chooseElement(List.of(AllowLag.values())));
          case 4 -> {
            if (variant == Variant.AGING) {
              pauseCopy();
            } else {
              faults.chooseElement(writers).drawOperationsIfIdle();
            }
          }
          default -> faults.chooseElement(writers).drawOperationsIfIdle();
        }
        writers.forEach(ReceiptWriter::sendPendingOperation);
        cluster.simulation.runFor(
            Duration.ofMillis(random.nextInt(random.nextInt(8) == 0 ? 6000 : 200)));
      }
      faults.healAll();
      cluster.waitUntilRecovered();
      finishOperations();
      AnswerStream last = sendQuery(AllowLag.NONE);
      cluster.simulation.waitUntil(last::hasEnded, SimulatedCluster.TIMEOUT);
      last.getExactAnswer();
      sequencesByStream.forEach(this::checkStream);
      return sequencesByStream.keySet().stream().mapToInt(stream -> stream.answers.size()).sum();
    }

    private void finishOperations() {
      for (int second = 0; second < 120; second++) {
        writers.forEach(ReceiptWriter::sendPendingOperation);
        cluster.simulation.runFor(Duration.ofSeconds(1));
      }
      assertTrue(writers.stream().allMatch(ReceiptWriter::isIdle));
    }

    /** If the spare takes over, the former copy keeps its window and its counts. */
    private void pauseCopy() {
      SimulatedNode machine = faults.chooseElement(writers.getFirst().site.getCopies()).machine;
      machine.pause();
      cluster.simulation.runFor(Duration.ofSeconds(5));
      machine.resume();
      cluster.simulation.runFor(Duration.ofSeconds(3));
    }

    /** Expires some batches, and adds the time and the operations that let the log drop them. */
    void passRetention() {
      if (random.nextBoolean()) {
        cluster.coordinators.forEach(coordinator -> coordinator.machine.pause());
      }
      ReceiptWriter writer = writers.getFirst();
      writer.expireOldestBatches();
      finishOperations();
      faults.skipTime(LogSettings.DEFAULT.retention().plusDays(1));
      cluster.simulation.runFor(Duration.ofSeconds(10));
      for (int count = 0; count <= LogSettings.DEFAULT.minRetainedRecords(); count += 2 * 300) {
        cluster.simulation.waitFor(writer.sendStagedBatches(300), SimulatedCluster.TIMEOUT);
      }
      cluster.simulation.runFor(Duration.ofSeconds(10));
      faults.healAll();
    }

    private AnswerStream sendQuery(AllowLag allowLag) {
      AnswerStream stream =
          client.sendQuery(
              cluster.getLeader().getEngine(),
              new QueryEngine.Query(
                  Threshold.parseSupport(faults.chooseElement(List.of("30%", "10%", "3%"))),
                  allowLag,
                  Duration.ofSeconds(60),
                  false,
                  false,
                  new QueryEngine.Scope(Set.of(), drawScope(), false),
                  drawRestriction()));
      sequencesByStream.put(
          stream, writers.stream().map(ReceiptWriter::getAcknowledgedSequence).toList());
      return stream;
    }

    private PlanScope drawScope() {
      PlanScope dates = faults.chooseElement(SCOPES);
      return variant == Variant.RESTRICTIONS && random.nextInt(3) == 0
          ? new PlanScope(
              dates.predicate().fromDate(), dates.predicate().toDate(), LEVEL, List.of())
          : dates;
    }

    private QueryEngine.Restriction drawRestriction() {
      if (variant != Variant.RESTRICTIONS) {
        return QueryEngine.Restriction.NONE;
      }
      List<ItemGroup> groups =
          Stream.of(new ItemGroup(Set.of("0", "3"), ""), new ItemGroup(Set.of("5"), "1"))
              .filter(_ -> random.nextBoolean())
              .toList();
      return new QueryEngine.Restriction(
          List.of(), random.nextBoolean() ? 2 : Integer.MAX_VALUE, groups);
    }

    private static List<String> listItems(int mask) {
      return IntStream.range(0, ReceiptWriter.ITEM_COUNT)
          .filter(item -> (mask >> item & 1) != 0)
          .mapToObj(Integer::toString)
          .toList();
    }

    private static int computeMask(Stream<String> items) {
      return items.distinct().mapToInt(item -> 1 << Integer.parseInt(item)).sum();
    }

    private static int mapBasket(int mask, @Nullable ItemMapping mapping) {
      return mapping == null
          ? mask
          : computeMask(
              listItems(mask).stream()
                  .map(item -> mapping.getValuesByItem().get(item))
                  .filter(Objects::nonNull));
    }

    private void checkStream(AnswerStream stream, List<Long> acknowledgedSequences) {
      assertTrue(stream.error == null || stream.error.getCode() != ErrorCode.INTERNAL);
      for (Answer answer : stream.answers) {
        checkCounts(stream.request, answer);
        for (int index = 0; index < writers.size() && answer.isExact(); index++) {
          String site = writers.get(index).site.id();
          assertTrue(
              answer.laggingSites().contains(site)
                  || answer.cut().getPosition(site).sequence() >= acknowledgedSequences.get(index),
              () -> answer.cut() + " lacks an acknowledged write of " + site);
        }
      }
    }

    private void checkCounts(QueryEngine.Query query, Answer answer) {
      int[] baskets =
          writers.stream()
              .flatMapToInt(writer ->
                  writer.streamBaskets(
                      answer.cut().getPosition(writer.site.id()).sequence(),
                      query.scope().baskets()))
              .map(basket -> mapBasket(basket, query.scope().baskets().mapping()))
              .toArray();
      var basketBounds = answer.getBasketCountBounds(query.scope());
      assertWithin(basketBounds.lowerBound(), baskets.length, basketBounds.upperBound(), answer, 0);
      if (answer.isExact()) {
        assertEquals(query.threshold().getMinCount(baskets.length), answer.minCount());
      }
      long[] lowerBounds = new long[1 << ReceiptWriter.ITEM_COUNT];
      long[] upperBounds =
          IntStream.range(0, lowerBounds.length)
              .mapToLong(_ -> answer.unlistedUpperBound())
              .toArray();
      ItemsetTable table = answer.itemsets();
      for (int row = 0; row < table.getRowCount(); row++) {
        int mask = computeMask(table.getItems(row).stream());
        lowerBounds[mask] = table.getIntervals().lower()[row];
        upperBounds[mask] = table.getIntervals().upper()[row];
      }
      PlanScope restricted = query.restriction().restrictScope(query.scope());
      IntStream.range(1, lowerBounds.length)
          .filter(mask -> Integer.bitCount(mask) <= query.restriction().maxLength())
          .filter(mask -> restricted.meetsGroups(listItems(mask)))
          .forEach(mask -> {
            long count = IntStream.of(baskets).filter(basket -> (basket & mask) == mask).count();
            assertWithin(lowerBounds[mask], count, upperBounds[mask], answer, mask);
          });
    }

    private static void assertWithin(long lower, long count, long upper, Answer answer, int mask) {
      assertTrue(
          lower <= count && count <= upper,
          () ->
              "item mask %d has count %d, outside [%d, %d], at %s"
                  .formatted(mask, count, lower, upper, answer.cut()));
    }
  }
}
