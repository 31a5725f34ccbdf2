package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.systemtests.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each answer to a search restricted by item groups is sound for the itemsets that meet them. */
class ItemGroupSearchTest {
  @Test
  void answersBoundTheMatchingItemsets() {
    List<Integer> matchCounts = SeededRuns.runSeeds(8, seed -> new Scenario(seed).runQueries());
    assertTrue(matchCounts.stream().filter(count -> count == 0).count() <= matchCounts.size() / 10);
  }

  /** While a site is off, a tier of fewer groups covers the search. */
  @Test
  void absentSiteIsBoundedByEveryGroup() {
    assertTrue(new Scenario(8_100_500).runQueries() > 0);
  }

  private static final class Scenario {
    private final SplittableRandom random;
    private final SimulatedCluster cluster;
    private final Map<Set<String>, Long> expectedCounts = new HashMap<>();
    private final RecordingClient client;

    Scenario(long seed) {
      random = new SplittableRandom(seed);
      cluster =
          new SimulatedCluster(
              seed,
              Shape.createFlat(4)
                  .withEngine(EngineSettings.create(false, 100_000, EngineSettings.DEFAULT_ALPHA)));
      client = new RecordingClient(cluster);
      for (int site = 0; site < cluster.sites.size(); site++) {
        List<List<String>> baskets =
            Stream.generate(() -> drawItems(random.nextInt(1, 7))).limit(500).toList();
        client.insertBatch(site, baskets);
        baskets.forEach(this::countSubsets);
      }
      client.runQuery("1%", QueryEngine.AllowLag.NONE);
    }

    private List<String> drawItems(int count) {
      return Stream.generate(() -> "I" + (int) Math.pow(200, random.nextDouble()))
          .limit(count)
          .distinct()
          .toList();
    }

    private void countSubsets(List<String> basket) {
      IntStream.range(1, 1 << basket.size())
          .mapToObj(mask ->
              IntStream.range(0, basket.size())
                  .filter(bit -> (mask >> bit & 1) == 1)
                  .mapToObj(basket::get)
                  .collect(Collectors.toSet()))
          .forEach(itemset -> expectedCounts.merge(itemset, 1L, Long::sum));
    }

    /** Returns the number of frequent matches of all queries. */
    int runQueries() {
      int matchCount = 0;
      for (int index = 0; index < 8; index++) {
        if (index == 5) {
          cluster
              .sites
              .getLast()
              .nodes()
              .forEach(node -> new FaultInjector(cluster).stopMachine(node.machine));
          cluster.simulation.runFor(Duration.ofSeconds(15));
        }
        List<ItemGroup> groups =
            Stream.generate(() ->
                    new ItemGroup(
                        Set.copyOf(drawItems(random.nextInt(4))),
                        random.nextBoolean() ? "" : "i" + random.nextInt(1, 30)))
                .limit(random.nextInt(1, 3))
                .toList();
        var restriction =
            new QueryEngine.Restriction(
                random.nextInt(4) == 0 ? drawItems(1) : List.of(),
                random.nextBoolean() ? 3 : Integer.MAX_VALUE,
                groups);
        matchCount += checkQuery(restriction, random.nextInt(2, 30));
      }
      return matchCount;
    }

    private int checkQuery(QueryEngine.Restriction restriction, long minCount) {
      var query =
          new QueryEngine.Query(
              new Threshold.MinCount(minCount),
              QueryEngine.AllowLag.SLOW,
              SimulatedCluster.TIMEOUT,
              false,
              true,
              QueryEngine.Scope.ALL,
              restriction,
              true,
              false);
      var stream = client.sendQuery(cluster.getLeader().getEngine(), query);
      List<Answer> answers = stream.answers;
      cluster.simulation.waitUntil(stream::hasEnded, SimulatedCluster.TIMEOUT);
      assertNull(stream.error);

      PlanScope scope = restriction.restrictScope(QueryEngine.Scope.ALL);
      Map<Set<String>, Long> matches = new HashMap<>(expectedCounts);
      matches
          .keySet()
          .removeIf(itemset ->
              !scope.meetsGroups(itemset)
                  || !itemset.containsAll(restriction.include())
                  || itemset.size() > restriction.maxLength());
      answers.forEach(answer -> checkAnswer(answer, restriction, matches));
      // An absent site with 500 baskets adds at most the count of one of its items.
      long maxItemCount =
          restriction.groups().stream().mapToLong(this::findMaxItemCount).min().orElseThrow();
      assertTrue(answers.getLast().unlistedUpperBound() <= 2 * minCount + maxItemCount + 20);
      return (int) matches.values().stream().filter(count -> count >= minCount).count();
    }

    private long findMaxItemCount(ItemGroup group) {
      return expectedCounts.entrySet().stream()
          .filter(entry -> entry.getKey().stream().anyMatch(group::containsItem))
          .mapToLong(Map.Entry::getValue)
          .max()
          .orElse(0);
    }

    private static void checkAnswer(
        Answer answer, QueryEngine.Restriction restriction, Map<Set<String>, Long> matches) {
      Map<Set<String>, Long> unlisted = new HashMap<>(matches);
      ItemsetTable table = HistoryForms.selectRows(answer, restriction);
      for (int row = 0; row < table.getRowCount(); row++) {
        if (restriction.restrictScope(QueryEngine.Scope.ALL).meetsGroups(table.getItems(row))) {
          Set<String> itemset = Set.copyOf(table.getItems(row));
          long count = matches.getOrDefault(itemset, 0L);
          unlisted.remove(itemset);
          assertEquals(
              count,
              Math.clamp(
                  count, table.getIntervals().lower()[row], table.getIntervals().upper()[row]),
              itemset::toString);
        }
      }
      unlisted.forEach(
          (itemset, count) -> assertTrue(count <= answer.unlistedUpperBound(), itemset::toString));
    }
  }
}
