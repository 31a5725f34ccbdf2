package io.bordermine.benchmarks.border;

import static io.bordermine.workload.generator.Chain.DAY_INTERVALS;
import static io.bordermine.workload.generator.Chain.WINDOW_INTERVALS;

import com.google.protobuf.ByteString;
import io.bordermine.benchmarks.border.SiteDriver.TimedReply;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.BatchKey.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Times the construction, growth, refreshes and restart of three tiers and three scopes at one
 * site, on one thread. The first run only writes the plans, so that a measured run holds nothing
 * but the site.
 */
@Command(name = "TierBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class TierBenchmark implements Callable<Integer> {
  private static final double SAMPLE_SUPPORT = 0.000011;
  private static final double QUOTA_FRACTION = 0.65;
  private static final int CATEGORY_COUNT = 300;
  private static final int GROUP_RANK = 50;

  private record Step(String name, int baseTier, int tier, int size, double threshold) {}

  private static final List<Step> CONSTRUCTION =
      List.of(
          new Step("build 0.05%", 0, 1, 35_000, 0.0005),
          new Step("fork 0.005%", 1, 2, 1_500_000, 0.00005),
          new Step("fork 0.002%", 2, 3, 7_000_000, 0.00002));
  private static final List<Step> GROWTH =
      List.of(
          new Step("0.05% + 20", 1, 1, 35_020, 0.0005),
          new Step("0.005% + 20", 2, 2, 1_500_020, 0.00005),
          new Step("0.002% + 20", 3, 3, 7_000_020, 0.00002),
          new Step("0.005% + 1,000", 2, 2, 1_501_020, 0.00005),
          new Step("0.005%, quota - 10%", 2, 2, 1_501_020, 0.000045),
          new Step("0.005% + 300,000, quota - 11%", 2, 2, 1_801_020, 0.00004),
          new Step("0.002% + 300,000", 3, 3, 7_300_020, 0.00002));
  private static final List<String> SCOPES =
      List.of(
          "a week at 0.05%", "pairs of categories", "partners of a rare item", "a group of items");

  @Mixin SiteWorkload workload = new SiteWorkload();

  @Option(names = "--small-commits", description = "The number of commits of 10 baskets.")
  int smallCommitCount = 1000;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TierBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Path file = workload.getTierFile();
    if (!Files.exists(file)) {
      Files.write(file, encodeTasks());
      System.out.println("Wrote " + file + "; run again to measure.");
      return 0;
    }
    GeneratedLog log = workload.createLog();
    SiteDriver site = new SiteDriver(log, Runtime.getRuntime().maxMemory() / 4);
    site.runMaintenance();
    try (InputStream tasks = Files.newInputStream(file)) {
      runSteps(CONSTRUCTION, tasks, site);
      measureRefreshes("refresh", 31, log::insertBatch, site);
      measureRefreshes(
          "refresh of 10 baskets", smallCommitCount, key -> log.insertBaskets(key, 10), site);
      measureEvents(site, log);
      runSteps(GROWTH, tasks, site);
      site.restartSite();
      site.listVersions().forEach(version -> printReply("restart", site.prepareVersion(version)));
      site.runMaintenance();
      measureExpiries(site, log);
      for (String scope : SCOPES) {
        runTask(scope, AdvanceTask.parseDelimitedFrom(tasks), true, site);
      }
    }
    System.out.println(site.describeState());
    return 0;
  }

  private static void runSteps(List<Step> steps, InputStream tasks, SiteDriver site)
      throws IOException {
    for (Step step : steps) {
      runTask(step.name, AdvanceTask.parseDelimitedFrom(tasks), step.baseTier != step.tier, site);
    }
    System.out.println(site.describeState());
  }

  private static void runTask(String name, AdvanceTask task, boolean keepsBase, SiteDriver site) {
    printReply(
        "%s (%d bytes)".formatted(name, task.getSerializedSize()),
        site.advancePlan(task, keepsBase));
    System.out.printf("  background: %.0f ms%n", site.runMaintenance() + site.runMaintenance());
  }

  private static void measureRefreshes(
      String name, int commitCount, Consumer<BatchKey> inserter, SiteDriver site) {
    Map<Long, List<TimedReply>> replies = new LinkedHashMap<>();
    double backgroundMillis = 0;
    for (int index = 0; index < commitCount; index++) {
      inserter.accept(BatchKey.createRegular(0, WINDOW_INTERVALS + index, 1));
      site.listVersions()
          .forEach(version ->
              replies
                  .computeIfAbsent(version, _ -> new ArrayList<>())
                  .add(site.refreshVersion(version, 0)));
      backgroundMillis += site.runMaintenance();
    }
    for (List<TimedReply> tier : replies.values()) {
      tier.sort(Comparator.comparingDouble(TimedReply::millis));
      printReply("median " + name, tier.get(tier.size() / 2));
    }
    System.out.printf("  background: %.2f ms for each%n", backgroundMillis / commitCount);
  }

  /** Inserts a file of one day's size, and then the batches of a flash sale. */
  private static void measureEvents(SiteDriver site, GeneratedLog log) {
    measureEvent(new BatchKey(Kind.FILE, 0, WINDOW_INTERVALS, DAY_INTERVALS), site, log);
    for (int index = 0; index < BatchKey.EVENT_INTERVALS; index++) {
      measureEvent(new BatchKey(Kind.SALE, 0, WINDOW_INTERVALS + index, 1), site, log);
    }
  }

  private static void measureEvent(BatchKey key, SiteDriver site, GeneratedLog log) {
    log.readBatch(log.insertBatch(key));
    String name = key.kind().name().toLowerCase(Locale.ROOT);
    site.listVersions().forEach(version -> printReply(name, site.refreshVersion(version, 0)));
    System.out.printf("  background: %.0f ms; %s%n", site.runMaintenance(), site.describeState());
  }

  private static void measureExpiries(SiteDriver site, GeneratedLog log) {
    LongStream.rangeClosed(1, DAY_INTERVALS).forEach(log::expireBatch);
    site.listVersions().forEach(version -> printReply("expiry", site.refreshVersion(version, 0)));
    Map<Long, Long> forecastIds = new LinkedHashMap<>();
    for (long version : site.listVersions()) {
      TimedReply forecast = site.requestForecast(version);
      printReply("forecast", forecast);
      forecastIds.put(version, forecast.reply().getRanges(0).getForecastId());
    }
    LongStream.rangeClosed(DAY_INTERVALS + 1, 2 * DAY_INTERVALS).forEach(log::expireBatch);
    forecastIds.forEach(
        (version, id) -> printReply("forecast expiry", site.refreshVersion(version, id)));
  }

  private static void printReply(String name, TimedReply timed) {
    System.out.printf(
        "%s: %.2f ms, %d bytes of counts, %d of excesses%n",
        name, timed.millis(), timed.reply().getCounts().size(), timed.reply().getExcesses().size());
  }

  private byte[] encodeTasks() throws IOException {
    SampledItemsets sample = new SampledItemsets(workload.createChainSample(), SAMPLE_SUPPORT);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Plan[] tiers = {Plan.EMPTY, Plan.EMPTY, Plan.EMPTY, Plan.EMPTY};
    for (Step step : Stream.concat(CONSTRUCTION.stream(), GROWTH.stream()).toList()) {
      Plan base = tiers[step.baseTier];
      tiers[step.tier] =
          writeTask(
              base,
              sample.createDelta(
                  base, step.size, QUOTA_FRACTION * step.threshold, step.tier, PlanScope.ALL),
              output);
    }
    double quota = tiers[1].getQuotaSupport();
    PlanScope week =
        new PlanScope(LocalDate.ofEpochDay(70), LocalDate.ofEpochDay(76), null, List.of());
    writeTask(Plan.EMPTY, sample.createDelta(Plan.EMPTY, tiers[1].size(), quota, 4, week), output);
    Map<String, String> values =
        sample.getItemNames().stream()
            .collect(
                Collectors.toMap(
                    name -> name,
                    name -> "category-" + Math.floorMod(name.hashCode(), CATEGORY_COUNT)));
    List<String> categories = values.values().stream().distinct().toList();
    writeTask(
        Plan.EMPTY,
        new PlanDelta(
            quota,
            categories,
            new long[0],
            IntStream.rangeClosed(1, categories.size()).toArray(),
            5,
            0,
            new PlanScope(LocalDate.MIN, LocalDate.MAX, new ItemMapping(values), List.of())),
        output);
    writeTask(
        Plan.EMPTY,
        new PlanDelta(
            0,
            List.of(),
            new long[0],
            new int[0],
            6,
            0,
            PlanScope.ALL.withRequiredItems(List.of(sample.getItemNames().getLast()))),
        output);
    writeTask(Plan.EMPTY, createGroupDelta(sample, tiers[1]), output);
    return output.toByteArray();
  }

  /** Returns a plan like {@code usual}, in which an item also stands for twenty rare ones. */
  private static PlanDelta createGroupDelta(SampledItemsets sample, Plan usual) {
    List<String> names = sample.getItemNames();
    Map<String, String> members =
        names.subList(names.size() - 20, names.size()).stream()
            .collect(Collectors.toMap(name -> name, _ -> names.get(GROUP_RANK)));
    return sample.createDelta(
        Plan.EMPTY,
        usual.size(),
        usual.getQuotaSupport(),
        7,
        new PlanScope(LocalDate.MIN, LocalDate.MAX, new ItemMapping(members, true), List.of()));
  }

  private static Plan writeTask(Plan base, PlanDelta delta, OutputStream output)
      throws IOException {
    long startNanos = System.nanoTime();
    Plan plan = base.extend(delta);
    double millis = (System.nanoTime() - startNanos) / 1e6;
    ByteString encoded = PlanCodec.encode(base, delta);
    System.out.printf(
        "%d to %d itemsets: %.1f ms, %d bytes, %d without the base%n",
        base.size(), plan.size(), millis, encoded.size(), PlanCodec.encode(delta).size());
    AdvanceTask.newBuilder()
        .setBaseVersion(base.getVersion())
        .setPlanVersion(plan.getVersion())
        .addDeltas(encoded)
        .build()
        .writeDelimitedTo(output);
    return plan;
  }
}
