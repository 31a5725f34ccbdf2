package io.bordermine.systemtests.loading;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.systemtests.loading.drivers.CrashProxy;
import io.bordermine.systemtests.loading.drivers.Driver;
import io.bordermine.systemtests.loading.drivers.Launcher;
import io.bordermine.systemtests.loading.drivers.Layout;
import io.bordermine.systemtests.loading.drivers.Outcome;
import io.bordermine.systemtests.loading.model.Basket;
import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import io.bordermine.systemtests.loading.model.Command.Load;
import io.bordermine.systemtests.loading.model.Counts;
import io.bordermine.systemtests.loading.model.DateRange;
import io.bordermine.systemtests.loading.model.DayRule;
import io.bordermine.systemtests.loading.model.LoadingModel;
import io.bordermine.systemtests.loading.model.LoadingModel.Prediction;
import io.bordermine.systemtests.loading.model.Selection;
import io.bordermine.systemtests.loading.model.SiteModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs commands on two sites and on their model, and compares them after each. */
final class Scenario {
  /** A site that answers no check for this long does not keep the others from writing. */
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(5);

  private static final DateRange ARRIVAL_DATES =
      new DateRange(SiteModel.ARRIVAL_DATE, LocalDate.of(2200, 1, 1));

  private final LoadingCluster cluster;
  private final List<String> sites;
  private final Path clusterFile;
  private final Consumer<String> eventListener;
  private final List<String> history = new ArrayList<>();

  /** One for each order of the concurrent commands that explains all observations. */
  private List<LoadingModel> models;

  /** A command with the interface and the layout that it is given in. */
  record Call(Command command, Driver driver, Layout layout) {
    @Override
    public String toString() {
      return driver.getName() + ": " + command + " " + layout;
    }
  }

  /** {@code eventListener} receives the name of each kind of step and refusal that occurs. */
  Scenario(LoadingCluster cluster, List<String> sites, Consumer<String> eventListener)
      throws IOException {
    this.cluster = cluster;
    this.sites = sites;
    this.eventListener = eventListener;
    clusterFile = cluster.createClusterFile(sites);
    models = List.of(new LoadingModel(ReleaseSites.listBatches(sites.getFirst()), List.of()));
  }

  String formatHistory() {
    return String.join("\n", history);
  }

  Map<String, DayRule> getDayRules() {
    Map<String, DayRule> rules = new HashMap<>();
    for (String site : sites) {
      DayRule rule = models.getFirst().getDayRule(site);
      if (rule != null) {
        rules.put(site, rule);
      }
    }
    return rules;
  }

  void runCall(Call call) throws Exception {
    runCall(call, true);
  }

  /** Applies to the model what the cluster has done. */
  void addChange(Command.SiteChange change) {
    history.add(change.toString());
    eventListener.accept("change " + change.type());
    models = models.stream().map(model -> model.predictOutcome(change).next()).toList();
  }

  /** Requires the refusal of a command for a site that no answer includes. */
  void assertRefused(Call call) throws Exception {
    history.add(call.toString());
    Outcome outcome = call.driver.runCommand(call.command, call.layout, clusterFile);
    assertTrue(
        outcome.refusal() != null && !selectModels(models, call.command, outcome, true).isEmpty(),
        () ->
            "expected "
                + formatPrediction(models.getFirst().predictOutcome(call.command))
                + ", but was "
                + outcome);
    eventListener.accept("refusal of a retired site");
  }

  /** Kills the client after {@code writeCount} writes, and then repeats its command. */
  void runWithCrash(Call call, int writeCount) throws Exception {
    history.add("killed after " + writeCount + " writes: " + call);
    eventListener.accept("client killed");
    long startNanos = System.nanoTime();
    try (var proxy = new CrashProxy(clusterFile, writeCount)) {
      call.driver.runCommand(call.command, call.layout, proxy.getClusterFile());
    }
    recoverFromSkippedCheck(call, startNanos);
    if (call.command instanceof Load load && load.isAtomic()) {
      Map<String, List<Long>> actual = cluster.countItemsets(sites, Selection.ALL);
      for (String site : sites) {
        assertTrue(
            models.stream()
                .flatMap(model -> Stream.of(model, model.predictOutcome(load).next()))
                .anyMatch(
                    model -> countItemsets(model, site, Selection.ALL).equals(actual.get(site))),
            () -> site + " shows a part of the load: " + actual);
      }
    }
    runCall(call, false);
  }

  /** Runs two commands, each of which a site takes as one step, at the same time. */
  void runConcurrently(Call first, Call second) throws Exception {
    history.addAll(List.of("concurrent: " + first, "concurrent: " + second));
    eventListener.accept("concurrent loads");
    var task =
        new FutureTask<>(
            () -> second.driver.runCommand(second.command, second.layout, clusterFile));
    Thread.startVirtualThread(task);
    Outcome firstOutcome = first.driver.runCommand(first.command, first.layout, clusterFile);
    Outcome secondOutcome = task.get();
    history.addAll(List.of("  -> " + firstOutcome, "  -> " + secondOutcome));
    List<LoadingModel> firstThenSecond =
        selectModels(
            selectModels(models, first.command, firstOutcome, true),
            second.command,
            secondOutcome,
            true);
    List<LoadingModel> secondThenFirst =
        selectModels(
            selectModels(models, second.command, secondOutcome, true),
            first.command,
            firstOutcome,
            true);
    Prediction firstPrediction = models.getFirst().predictOutcome(first.command);
    Prediction secondPrediction = models.getFirst().predictOutcome(second.command);
    models = Stream.concat(firstThenSecond.stream(), secondThenFirst.stream()).distinct().toList();
    assertFalse(
        models.isEmpty(),
        () ->
            "no order explains both outcomes; alone they are "
                + formatPrediction(firstPrediction)
                + " and "
                + formatPrediction(secondPrediction));
    assertCounts(Selection.ALL);
  }

  /** Compares every date. An undated partition excludes date scopes. */
  void assertAllDates() {
    assertDates(CommandGenerator.DATES.stream().map(date -> new DateRange(date, date)));
    assertDates(Stream.of(ARRIVAL_DATES));
  }

  /** Compares the baskets of each hour that the window has. */
  void assertAllHours() {
    IntStream.range(0, 24).forEach(this::assertHour);
  }

  /** A scope with an hour that no basket has is refused. */
  private void assertHour(int hour) {
    var selection = new Selection(null, hour);
    if (models.stream()
        .allMatch(model ->
            sites.stream()
                .flatMap(site -> model.listBaskets(site).stream())
                .anyMatch(selection::contains))) {
      assertCounts(selection);
    }
  }

  private void runCall(Call call, boolean isFirstRun) throws Exception {
    history.add(call.toString());
    Command command = call.command;
    int faultVersion = cluster.getFaultVersion();
    long startNanos = System.nanoTime();
    Outcome outcome = call.driver.runCommand(command, call.layout, clusterFile);

    boolean hadFault = faultVersion % 2 == 1 || faultVersion != cluster.getFaultVersion();
    history.add("  -> " + outcome + (hadFault ? " during a fault" : ""));

    // The retry of an expiry by date finds nothing, and another release prints other lines.
    boolean comparesCounts =
        isFirstRun && !(hadFault && command instanceof Expiry) && Launcher.SCRIPT == null;
    Prediction prediction = models.getFirst().predictOutcome(command);
    models = selectModels(models, command, outcome, comparesCounts);
    assertFalse(
        models.isEmpty(),
        () ->
            "expected "
                + formatPrediction(prediction)
                + ", but was "
                + outcome
                + " with "
                + cluster.countItemsets(sites, Selection.ALL));
    eventListener.accept("command of " + call.driver.getName());
    prediction.refusals().forEach(refusal -> eventListener.accept("refusal " + refusal));
    if (hadFault) {
      eventListener.accept("command during a fault");
    }
    if (outcome.refusal() != null) {
      recoverFromSkippedCheck(call, startNanos);
    }
    assertCounts(Selection.ALL);
    if (outcome.refusal() == null && command instanceof Load load) {
      assertDates(
          load.baskets().stream()
              .limit(1)
              .flatMap(basket -> Stream.ofNullable(basket.date()))
              .map(date -> new DateRange(date, date)));
      if (load.replacesHours()) {
        eventListener.accept("replacement with hours");
        assertAllHours();
      }
    }
  }

  /** Empties both sites if a refused command of several requests may have written a part. */
  private void recoverFromSkippedCheck(Call call, long startNanos) throws Exception {
    if (System.nanoTime() - startNanos >= CHECK_TIMEOUT.toNanos()
        && (call.command.sites().size() > 1
            || (call.command instanceof Load load && !load.isAtomic()))
        && !models.getFirst().predictOutcome(call.command).refusals().isEmpty()) {
      eventListener.accept("reset after a slow refusal");
      runCall(
          new Call(new Expiry(sites, null, null, null, false), call.driver, call.layout), false);
    }
  }

  private static List<LoadingModel> selectModels(
      List<LoadingModel> candidates, Command command, Outcome outcome, boolean comparesCounts) {
    String message = outcome.refusal();
    return candidates.stream()
        .map(model -> model.predictOutcome(command))
        .filter(prediction ->
            message != null
                ? prediction.refusals().stream().anyMatch(refusal -> refusal.isNamedBy(message))
                : prediction.refusals().isEmpty()
                    && (!comparesCounts
                        || prediction.counts().entrySet().stream()
                            .allMatch(entry ->
                                entry
                                    .getValue()
                                    .equals(
                                        outcome
                                            .counts()
                                            .getOrDefault(entry.getKey(), Counts.ZERO)))))
        .map(Prediction::next)
        .toList();
  }

  private void assertDates(Stream<DateRange> ranges) {
    if (sites.stream()
        .flatMap(site -> models.getFirst().listBaskets(site).stream())
        .allMatch(basket -> basket.date() != null)) {
      ranges.forEach(range -> assertCounts(new Selection(range, null)));
    }
  }

  void assertCounts(Selection selection) {
    LoadingModel first = models.getFirst();
    Map<String, List<Long>> actual = cluster.countItemsets(sites, selection);
    models = models.stream().filter(model -> hasCounts(model, selection, actual)).toList();
    assertFalse(
        models.isEmpty(),
        () ->
            "expected the counts %s of the baskets %s in %s, but were %s"
                .formatted(
                    sites.stream().map(site -> countItemsets(first, site, selection)).toList(),
                    sites.stream().map(first::listBaskets).toList(),
                    selection,
                    actual.values()));
  }

  private boolean hasCounts(
      LoadingModel model, Selection selection, Map<String, List<Long>> actual) {
    return sites.stream()
        .allMatch(site -> countItemsets(model, site, selection).equals(actual.get(site)));
  }

  private static List<Long> countItemsets(LoadingModel model, String site, Selection selection) {
    List<Basket> baskets = model.listBaskets(site).stream().filter(selection::contains).toList();
    return Stream.concat(Stream.of(List.<String>of()), LoadingCluster.ITEMSETS.stream())
        .map(itemset ->
            baskets.stream().filter(basket -> basket.items().containsAll(itemset)).count())
        .toList();
  }

  private static String formatPrediction(Prediction prediction) {
    return prediction.refusals().isEmpty()
        ? prediction.counts().toString()
        : "a refusal for " + prediction.refusals();
  }
}
