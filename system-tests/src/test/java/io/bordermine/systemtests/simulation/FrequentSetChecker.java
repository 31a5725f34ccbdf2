package io.bordermine.systemtests.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.LogEntry;
import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.EngineStatus;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.QueryEngine.AllowLag;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.systemtests.simulation.RecordingClient.AnswerStream;
import io.bordermine.systemtests.simulation.SimulatedCluster.Site;
import io.bordermine.workload.oracle.Oracle;
import io.bordermine.workload.oracle.ScopedBatches;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks that answers and monitored sets are as current and as complete as the running sites
 * permit.
 */
record FrequentSetChecker(SimulatedCluster cluster, RecordingClient client) {
  private static final Duration MAX_SET_AGE = Duration.ofSeconds(10);

  /**
   * Checks that each live watch, and the status, has the oracle's set at the end of all logs. The
   * cluster must be healthy and quiescent.
   */
  void checkMonitoredSets() {
    for (EngineStatus.FrequentSetStatus set : client.getFrequentSets()) {
      if (cluster.getLeader().machine.getCurrentTimeMillis() - set.currentAtMillis()
          < MAX_SET_AGE.toMillis()) {
        var query = new QueryEngine.Query(set.threshold(), AllowLag.NONE, Duration.ZERO, true);
        assertEquals(
            mineLatestSet(query, cluster.sites, set.threshold()).size(),
            set.itemsetCount(),
            set::toString);
      }
    }
    for (AnswerStream watch : client.listLiveWatches()) {
      assertFalse(
          watch.answers.isEmpty() || watch.answers.getLast().converged(), watch.request::toString);
      assertEquals(
          mineLatestSet(watch.request, cluster.sites, watch.request.threshold()),
          listItemsets(
              (watch.acceptsProvenSets ? watch.answers.getLast() : watch.getExactAnswer())
                  .itemsets()),
          watch.request::toString);
    }
  }

  /**
   * Checks that the last answer of {@code stream} lists each itemset that the quiescent {@code
   * reachableSites} make frequent by themselves.
   */
  void checkConvergence(AnswerStream stream, List<Site> reachableSites) {
    Answer answer = stream.answers.getLast();
    Set<Set<String>> missing =
        mineLatestSet(stream.request, reachableSites, new Threshold.MinCount(answer.minCount()));
    missing.removeAll(listItemsets(HistoryForms.selectRows(answer, stream.request.restriction())));
    assertTrue(
        missing.isEmpty(),
        () ->
            "%s has minCount=%d and does not list %s"
                .formatted(stream.request, answer.minCount(), missing));
  }

  /** Checks that a watch of converged answers has all commits of the quiescent sites. */
  void checkConvergedCut(AnswerStream watch, List<Site> reachableSites) {
    if (watch.request.allowLag() == AllowLag.UNREACHABLE
        && !watch.answers.isEmpty()
        && watch.answers.getLast().converged()) {
      Map<String, Long> cut = HistoryForms.convertCut(watch.answers.getLast().cut());
      client
          .history
          .readLogs(reachableSites)
          .forEach((site, log) ->
              assertEquals(
                  log.size(), cut.getOrDefault(site, (long) log.size()), watch.request::toString));
    }
  }

  int countFrequentItemsets(QueryEngine.Query query) {
    return mineLatestSet(query, cluster.sites, query.threshold()).size();
  }

  private static Set<Set<String>> listItemsets(ItemsetTable table) {
    return IntStream.range(0, table.getRowCount())
        .mapToObj(row -> Set.copyOf(table.getItems(row)))
        .collect(Collectors.toSet());
  }

  private Set<Set<String>> mineLatestSet(
      QueryEngine.Query query, List<Site> sites, Threshold threshold) {
    ItemMapping mapping = query.scope().baskets().mapping();
    var recorded = HistoryForms.convertQuery(query, 0);
    var source =
        new ScopedBatches(
            client.history.batches,
            recorded.scope(),
            recorded.restriction(),
            mapping == null ? Map.of() : HistoryForms.convertMapping(mapping));
    Map<String, List<LogEntry>> logs = client.history.readLogs(sites);
    Map<String, Long> cut = new TreeMap<>();
    logs.forEach((site, log) -> cut.put(site, (long) log.size()));
    long basketCount = client.history.countBaskets(logs, cut, recorded.scope());
    return new Oracle(logs, source)
        .mineSuperset(cut, cut, threshold.getMinCount(basketCount)).stream()
            .filter(source::matchesItemset)
            .map(itemset ->
                Arrays.stream(itemset.items())
                    .mapToObj(source::getItemName)
                    .collect(Collectors.toSet()))
            .collect(Collectors.toCollection(HashSet::new));
  }
}
