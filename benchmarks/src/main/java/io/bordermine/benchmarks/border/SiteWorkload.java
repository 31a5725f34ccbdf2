package io.bordermine.benchmarks.border;

import static io.bordermine.workload.generator.Chain.WINDOW_INTERVALS;

import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.ItemExcessCodec;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The options that select a site and a plan. */
final class SiteWorkload {
  static final int TIER_COUNT = 3;

  private static final int CHAIN_SITES = 600;
  private static final long CHAIN_BASKETS = 4_500_000_000L;
  private static final double ALPHA = 0.75;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--baskets", description = "The size of the site's window.")
  long basketCount = 7_500_000;

  @Option(names = "--floor", description = "The plan's floor as a fraction.")
  double floorSupport = 0.0000435;

  @Option(names = "--plan-directory", description = "Caches plans between runs.")
  Path planDirectory = Path.of("target");

  Path getTierFile() {
    return planDirectory.resolve("tiers-%d.bin".formatted(seed));
  }

  /** Returns the first tasks of the tier file: one that builds each tier, then a step of each. */
  List<AdvanceTask> readTierTasks(int taskCount) throws IOException {
    List<AdvanceTask> tasks = new ArrayList<>();
    try (InputStream input = Files.newInputStream(getTierFile())) {
      while (tasks.size() < taskCount) {
        tasks.add(AdvanceTask.parseDelimitedFrom(input));
      }
    }
    return tasks;
  }

  /** Returns a log with a full window of 10-minute batches. */
  GeneratedLog createLog() {
    GeneratedLog log = new GeneratedLog(new Chain(seed, 1, basketCount));
    for (int interval = 0; interval < WINDOW_INTERVALS; interval++) {
      log.insertBatch(BatchKey.createRegular(0, interval, 1));
    }
    return log;
  }

  /** Returns one delta for each level of the plan. */
  List<PlanDelta> loadPlanLevels() {
    Path file = planDirectory.resolve("plan-%d-%s.bin".formatted(seed, floorSupport));
    try {
      if (!Files.exists(file)) {
        PlanChain.Builder chain = PlanChain.newBuilder();
        planLevels().forEach(delta -> chain.addDeltas(PlanCodec.encode(delta)));
        Files.write(file, chain.build().toByteArray());
      }
      return PlanChain.parseFrom(Files.readAllBytes(file)).getDeltasList().stream()
          .map(PlanCodec::decode)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a sample of the whole chain, so that no plan is fitted to the timed site. */
  GeneratedLog createChainSample() {
    GeneratedLog log = new GeneratedLog(new Chain(seed, CHAIN_SITES, CHAIN_BASKETS));
    for (int interval = 0; interval < WINDOW_INTERVALS; interval++) {
      log.insertBatch(BatchKey.createRegular(interval % CHAIN_SITES, interval, 1));
    }
    return log;
  }

  private List<PlanDelta> planLevels() {
    GeneratedLog log = createChainSample();
    SiteDriver sample = new SiteDriver(log, 256 << 20);
    double pollExcess = (1 - ALPHA) * floorSupport * log.getHead().getBasketCount();
    List<PlanDelta> deltas = new ArrayList<>();
    PlanDelta delta = new PlanDelta(ALPHA * floorSupport, List.of(), new long[0], new int[0]);
    do {
      deltas.add(delta);
      Reply reply = sample.expandPlan(delta).reply();
      List<String> names =
          ItemExcessCodec.decode(reply).entrySet().stream()
              .filter(entry -> entry.getValue() >= pollExcess)
              .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
              .map(Map.Entry::getKey)
              .toList();
      SparseVector excesses = VectorCodec.decode(reply.getExcesses());
      long[] keys = excesses.mapValues((_, excess) -> excess >= pollExcess ? excess : 0).keys();
      int size = sample.getPlan().size();
      int[] expandedIndexes = IntStream.range(size, size + names.size() + keys.length).toArray();
      delta = new PlanDelta(delta.quotaSupport(), names, keys, expandedIndexes);
    } while (delta.expandedIndexes().length > 0);
    return deltas;
  }
}
