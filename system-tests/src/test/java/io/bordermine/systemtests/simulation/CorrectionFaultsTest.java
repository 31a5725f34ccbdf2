package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Corrections of receipts and dates under random faults, which the recorded history lacks. */
class CorrectionFaultsTest {
  @Test
  void answersEqualTheCorrectedWindowsUnderRandomFaults() {
    List<Integer> answerCounts = SeededRuns.runSeeds(30, seed -> new Scenario(seed).runSteps());
    System.out.printf(
        "%d seeds: checked %d answers%n",
        answerCounts.size(), answerCounts.stream().mapToInt(Integer::intValue).sum());
  }

  private static final class Scenario {
    private static final int STEP_COUNT = 150;
    private static final List<PlanScope> SCOPES =
        List.of(
            PlanScope.ALL,
            PlanScope.ALL,
            new PlanScope(ReceiptWriter.getDate(1), LocalDate.MAX, null, List.of()),
            new PlanScope(LocalDate.MIN, ReceiptWriter.getDate(2), null, List.of()));

    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final RecordingClient client;
    private final FaultInjector faults;
    private final List<ReceiptWriter> writers;

    /** The acknowledged sequence of each writer when a query was sent. */
    private final Map<AnswerStream, List<Long>> sequencesByStream = new LinkedHashMap<>();

    Scenario(long seed) {
      random = new SplittableRandom(~seed);
      cluster = new SimulatedCluster(seed, Shape.drawRandom(random, random.nextInt(1, 4), 100_000));
      client = new RecordingClient(cluster);
      faults = new FaultInjector(cluster);
      writers = cluster.sites.stream().map(site -> new ReceiptWriter(site, random)).toList();
    }

    /** Returns the number of checked answers. */
    int runSteps() {
      double faultRate = random.nextDouble(0.2);
      for (int step = 0; step < STEP_COUNT; step++) {
        if (random.nextDouble() < faultRate) {
          faults.injectFault();
        }
        switch (random.nextInt(10)) {
          case 0 -> faults.healAll();
          case 1, 2, 3 -> sendQuery(faults.chooseElement(List.of(AllowLag.values())));
          default -> faults.chooseElement(writers).drawOperationsIfIdle();
        }
        writers.forEach(ReceiptWriter::sendPendingOperation);
        cluster.simulation.runFor(
            Duration.ofMillis(random.nextInt(random.nextInt(8) == 0 ? 6000 : 200)));
      }
      faults.healAll();
      cluster.waitUntilRecovered();
      for (int second = 0; second < 120; second++) {
        writers.forEach(ReceiptWriter::sendPendingOperation);
        cluster.simulation.runFor(Duration.ofSeconds(1));
      }
      assertTrue(writers.stream().allMatch(ReceiptWriter::isIdle));
      AnswerStream last = sendQuery(AllowLag.NONE);
      cluster.simulation.waitUntil(last::hasEnded, SimulatedCluster.TIMEOUT);
      last.getExactAnswer();
      sequencesByStream.forEach(this::checkStream);
      return sequencesByStream.keySet().stream().mapToInt(stream -> stream.answers.size()).sum();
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
                  new QueryEngine.Scope(Set.of(), faults.chooseElement(SCOPES), false),
                  QueryEngine.Restriction.NONE));
      sequencesByStream.put(
          stream, writers.stream().map(ReceiptWriter::getAcknowledgedSequence).toList());
      return stream;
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
        int mask = table.getItems(row).stream().mapToInt(item -> 1 << Integer.parseInt(item)).sum();
        lowerBounds[mask] = table.getIntervals().lower()[row];
        upperBounds[mask] = table.getIntervals().upper()[row];
      }
      IntStream.range(1, lowerBounds.length)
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
