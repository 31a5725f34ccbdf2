package io.bordermine.cli.sites;

import static java.util.Objects.requireNonNull;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one command: first the checks of all reachable sites, then their writes. */
public final class SiteTasks<T extends SiteTask> {
  private static final int MAX_REPORTED_FAILURES = 5;

  private final SiteRequests requests;
  private final SortedMap<String, T> tasks;
  private final Function<Collection<T>, String> countFormatter;
  private final Set<String> uncheckedSites = new HashSet<>();

  /** {@code countFormatter} describes what some of the {@code tasks} have done so far. */
  public SiteTasks(
      SiteRequests requests,
      SortedMap<String, T> tasks,
      Function<Collection<T>, String> countFormatter) {
    this.requests = requests.withSiteCount(tasks.size());
    this.tasks = tasks;
    this.countFormatter = countFormatter;
  }

  /** Checks, runs and reports the task of {@code site}, or of every site if it is null. */
  public static <T extends SiteTask> Collection<T> runCommand(
      ConnectionOptions connection,
      @Nullable String site,
      Function<String, T> taskFactory,
      Function<Collection<T>, String> countFormatter) {
    try (BordermineClient client = connection.createSiteClient(site)) {
      SortedMap<String, T> tasks = new TreeMap<>();
      for (String target : site == null ? client.getSites() : List.of(site)) {
        tasks.put(target, taskFactory.apply(target));
      }
      var requests =
          new SiteRequests(client, connection.getRetryTimeout(), SiteRequests.DEFAULT_PARALLELISM);
      var command = new SiteTasks<>(requests, tasks, countFormatter);
      command.checkReachableSites();
      command.reportOutcomes(command.sendWrites());
      return tasks.values();
    }
  }

  /** Throws the refusals of the reachable sites. Another site is checked before its own writes. */
  public void checkReachableSites() {
    if (tasks.size() == 1) {
      checkAllSites();
      return;
    }
    SiteRequests probes = requests.withProbeTimeout();
    SortedMap<String, BordermineException> failures =
        runTasks(tasks.keySet(), task -> task.checkWrites(probes));
    uncheckedSites.addAll(failures.keySet());
    failures.values().removeIf(SiteRequests::isUnavailable);
    throwFailures(failures);
  }

  /** Throws unless every site accepts its task. */
  public void checkAllSites() {
    throwFailures(runTasks(tasks.keySet(), task -> task.checkWrites(requests)));
  }

  /** Runs {@code step} at the first site, and then at the others, or throws. */
  public void runFirstSiteFirst(BiConsumer<T, SiteRequests> step) {
    Consumer<T> siteStep = task -> step.accept(task, requests);
    throwFailures(runTasks(tasks.keySet().stream().limit(1).toList(), siteStep));
    throwFailures(runTasks(tasks.keySet().stream().skip(1).toList(), siteStep));
  }

  /** Writes to each site independently, and returns the failures. */
  public SortedMap<String, BordermineException> sendWrites() {
    return runAfterChecks(SiteTask::sendWrites);
  }

  /** Runs {@code step} at each site that accepts its task, and returns the failures. */
  public SortedMap<String, BordermineException> runAfterChecks(BiConsumer<T, SiteRequests> step) {
    return SiteRequests.runAtSites(
        tasks.keySet(),
        site -> {
          T task = requireNonNull(tasks.get(site));
          if (uncheckedSites.contains(site)) {
            task.checkWrites(requests);
          }
          step.accept(task, requests);
        });
  }

  /** Prints the outcome of each site, and then throws the {@code failures} of its writes. */
  public void reportOutcomes(SortedMap<String, BordermineException> failures) {
    tasks.forEach((site, task) ->
        System.out.println(
            site
                + (failures.containsKey(site) ? ": failed after " : ": ")
                + countFormatter.apply(List.of(task))));
    if (tasks.size() != 1) {
      System.out.println("total: " + countFormatter.apply(tasks.values()));
    }
    if (!failures.isEmpty()) {
      System.err.println("To complete the command, remove the cause below and repeat it.");
    }
    throwFailures(failures);
  }

  private SortedMap<String, BordermineException> runTasks(
      Collection<String> sites, Consumer<T> step) {
    return SiteRequests.runAtSites(sites, site -> step.accept(requireNonNull(tasks.get(site))));
  }

  public static void throwFailures(SortedMap<String, BordermineException> failures) {
    if (!failures.isEmpty()) {
      throw joinFailures(failures);
    }
  }

  /** Joins {@code failures} under the code of the first. */
  public static BordermineException joinFailures(SortedMap<String, BordermineException> failures) {
    String message =
        failures.entrySet().stream()
            .limit(MAX_REPORTED_FAILURES)
            .map(SiteTasks::formatFailure)
            .collect(Collectors.joining("\n  "));
    if (failures.size() > MAX_REPORTED_FAILURES) {
      message += "\n  and %d more sites".formatted(failures.size() - MAX_REPORTED_FAILURES);
    }
    return new BordermineException(failures.firstEntry().getValue().getCode(), message);
  }

  private static String formatFailure(Map.Entry<String, BordermineException> failure) {
    String prefix = "site " + failure.getKey();
    String message = String.valueOf(failure.getValue().getMessage());
    return message.startsWith(prefix) ? message : prefix + ": " + message;
  }
}
