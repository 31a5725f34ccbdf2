package io.bordermine.cli.workload;

import io.bordermine.cli.cluster.LocalCluster;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.QueryAnswer;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Threshold;
import io.bordermine.workload.history.CheckReport;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.replay.LocalSites;
import io.bordermine.workload.replay.Scenario;
import io.bordermine.workload.replay.SiteGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The steps of the demo. */
final class DemoScript {
  static final int SITE_COUNT = 4;

  private static final int BASKET_COUNT = 300_000;
  private static final int BATCHES_PER_SECOND = 2;
  private static final String LOWEST_SUPPORT = "0.05%";

  private static final int EXAMPLE_COUNT = 2;

  private final LocalFaults faults;
  private final String primaryProcess;
  private final BordermineClient client;
  private final History history = new History();

  DemoScript(LocalCluster cluster, BordermineClient client) {
    this.faults = new LocalFaults(cluster, client);
    this.primaryProcess = cluster.getConfiguration().sites().getFirst().primary();
    this.client = client;
  }

  void runSteps() throws IOException, InterruptedException {
    Scenario traffic = Scenario.createWithoutAnalysts(SITE_COUNT, BASKET_COUNT, BATCHES_PER_SECOND);
    SiteGroup sites =
        new LocalSites(traffic, client, IntStream.range(0, SITE_COUNT).boxed().toList());
    printHeading(
        "Load %,d generated baskets, then keep inserting and expiring batches"
            .formatted(BASKET_COUNT));
    sites.loadHistory();
    sites.startStreaming(System.nanoTime());
    printHeading("Query at 0.5%");
    runQuery("0.5%");
    printHeading("Lower the threshold to " + LOWEST_SUPPORT);
    runQuery(LOWEST_SUPPORT);
    Thread.sleep(Duration.ofSeconds(1));
    printHeading("Repeat the query: the sites count only the new and the expired batches");
    runQuery(LOWEST_SUPPORT);
    printHeading("Kill the primary of site-000 and repeat the query: its replica answers");
    faults.killProcess(primaryProcess);
    runQuery(LOWEST_SUPPORT);
    printHeading("Restart the node, and compare every answer with an independent miner");
    faults.restartProcess(primaryProcess);
    SiteGroup.Recording recording = sites.stopStreaming();
    recording.writes().forEach(history::addWrite);
    CheckReport report = sites.checkHistory(history, recording.logs());
    if (!report.getViolations().isEmpty()) {
      throw new BordermineException(ErrorCode.INTERNAL, String.join("\n", report.getViolations()));
    }
    System.out.printf(
        "All %d exact and %d approximate answers are correct.%n",
        report.getTotals().exactAnswers(), report.getTotals().approximateAnswers());
  }

  private void runQuery(String support) {
    long sentNanos = System.nanoTime();
    List<ReceivedAnswer> answers = new ArrayList<>();
    client.runQuery(
        Map.of("minSupport", support, "limit", 0),
        line -> answers.add(new ReceivedAnswer(System.nanoTime(), line, null)));
    answers.replaceAll(answer -> {
      ItemsetTable result = client.readResult(answer.line().resultId());
      printAnswer(answer.line(), result, answer.receivedNanos() - sentNanos);
      return new ReceivedAnswer(answer.receivedNanos(), answer.line(), () -> result);
    });
    history.addQuery(new Query(Threshold.parseSupport(support), "slow", sentNanos, answers));
  }

  private static void printAnswer(QueryAnswer line, ItemsetTable result, long elapsedNanos) {
    System.out.printf(
        "%5d ms  %-11s  %,6d itemsets in %,d baskets at cut %s%n",
        elapsedNanos / 1_000_000,
        line.status(),
        line.itemsetCount(),
        line.basketCount(),
        line.cut().values());
    ItemsetTable.Bounds bounds = result.bounds();
    IntStream.range(0, result.getRowCount())
        .filter(row -> result.getItems(row).size() > 1)
        .limit(EXAMPLE_COUNT)
        .forEach(row ->
            System.out.printf(
                "%23s%-16s count %s%n",
                "",
                result.getItems(row),
                bounds == null
                    ? Long.toString(result.counts()[row])
                    : bounds.lower()[row] + " to " + bounds.upper()[row]));
  }

  private static void printHeading(String text) {
    System.out.printf("%n== %s%n", text);
  }
}
