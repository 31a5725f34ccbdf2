package io.bordermine.benchmarks.multiplied;

import io.bordermine.client.BordermineClient;
import io.bordermine.core.ItemsetTable;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import io.bordermine.workload.oracle.Oracle;
import io.bordermine.workload.replay.GeneratedBatches;
import io.bordermine.workload.replay.QuerySample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks rows of results against the oracle. A true count is the sum, over all clones, of the real
 * site's count at the clone's sequence. Omitted itemsets are not detected.
 */
record WeightedRecount(Topology topology, GeneratedBatches batches, BordermineClient client) {
  private static final int ROWS_PER_RESULT = 1_000;

  /** A row, and the sum of its true counts so far. */
  private static final class Row {
    final Itemset itemset;
    final long lowerBound;
    final long upperBound;
    long trueCount;

    Row(Itemset itemset, long lowerBound, long upperBound) {
      this.itemset = itemset;
      this.lowerBound = lowerBound;
      this.upperBound = upperBound;
    }
  }

  private record Result(Map<String, Long> cut, List<Row> rows) {}

  /** Prints the outcome, and returns whether rows were checked and all were right. */
  boolean checkSamples(List<QuerySample> samples) {
    List<Result> results =
        samples.parallelStream()
            .filter(sample -> sample.request().isPlain() && sample.error() == null)
            .flatMap(sample -> readResult(sample.answers().getLast()))
            .toList();
    List<Row> rows = results.stream().flatMap(result -> result.rows.stream()).toList();
    var counter = new ItemsetCounter(rows.stream().map(row -> row.itemset).distinct().toList());
    for (int realIndex = 0; realIndex < topology.realSiteCount(); realIndex++) {
      addTrueCounts(realIndex, results, counter);
    }
    List<Row> wrongRows =
        rows.stream()
            .filter(row -> row.trueCount < row.lowerBound || row.trueCount > row.upperBound)
            .toList();
    System.out.printf(
        "== recount: %d of %d rows in %d results are wrong%n",
        wrongRows.size(), rows.size(), results.size());
    wrongRows.stream()
        .limit(5)
        .forEach(row ->
            System.out.printf(
                "  %s: %d..%d, expected %d%n",
                row.itemset, row.lowerBound, row.upperBound, row.trueCount));
    return wrongRows.isEmpty() && !rows.isEmpty();
  }

  private Stream<Result> readResult(ReceivedAnswer answer) {
    return Stream.ofNullable(answer.wholeResult())
        .map(table -> new Result(answer.line().cut(), selectRows(table.get())));
  }

  private List<Row> selectRows(ItemsetTable table) {
    int step = Math.max(1, table.getRowCount() / ROWS_PER_RESULT);
    return IntStream.iterate(0, row -> row < table.getRowCount(), row -> row + step)
        .mapToObj(row ->
            new Row(
                new Itemset(table.getItems(row).stream().mapToInt(batches::getItemCode).toArray()),
                table.getIntervals().lower()[row],
                table.getIntervals().upper()[row]))
        .toList();
  }

  /** Moves through the real site's log once, and stops at each sequence that a cut names. */
  private void addTrueCounts(int realIndex, List<Result> results, ItemsetCounter counter) {
    SortedMap<Long, List<Result>> resultsBySequence = new TreeMap<>();
    for (Result result : results) {
      result.cut.forEach((site, sequence) -> {
        if (topology.getRealIndex(Chain.parseSiteId(site)) == realIndex) {
          resultsBySequence.computeIfAbsent(sequence, _ -> new ArrayList<>()).add(result);
        }
      });
    }
    if (resultsBySequence.isEmpty()) {
      return;
    }
    String site = Chain.formatSiteId(realIndex);
    Oracle oracle = new Oracle(Map.of(site, client.readLog(site, 1)), batches);
    long[] counts = new long[counter.getItemsets().size()];
    long previous = 0;
    for (var entry : resultsBySequence.entrySet()) {
      oracle.addDifference(counter, Map.of(site, previous), Map.of(site, entry.getKey()), counts);
      previous = entry.getKey();
      for (Result result : entry.getValue()) {
        result.rows.forEach(row -> row.trueCount += counts[counter.findIndex(row.itemset)]);
      }
    }
  }
}
