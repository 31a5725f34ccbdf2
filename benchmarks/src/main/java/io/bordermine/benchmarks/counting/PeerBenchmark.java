package io.bordermine.benchmarks.counting;

import io.bordermine.core.Threshold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares the whole {@code mine} command with other miners. Requires Linux and GNU time. */
@Command(
    name = "PeerBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Run in the checkout's root. Exits with 1 if a miner fails or its result differs.")
public final class PeerBenchmark implements Callable<Integer> {
  private static final int TIMEOUT_EXIT_STATUS = 124;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE:SUPPORT",
      description = "Such as retail.dat:0.05%%.")
  private List<String> cases;

  @Option(
      names = "--peer",
      paramLabel = "NAME=PATH",
      description =
          "The executable of apriori, eclat, fpgrowth or lcm; spmf=JAR; spark=JAR_DIRECTORY.")
  private Map<Miner, String> peers = new EnumMap<>(Miner.class);

  @Option(names = "--cpu", description = "The core that every process is pinned to.")
  private int cpu;

  @Option(names = "--repeats", description = "Runs of each miner; the miners alternate.")
  private int repeatCount = 3;

  @Option(names = "--timeout-seconds", description = "A miner that exceeds it is not repeated.")
  private int timeoutSeconds = 300;

  private boolean failed;

  /** The digest is null if the process failed or timed out. */
  private record Run(
      int exitStatus, double seconds, long peakMebibytes, @Nullable ResultDigest digest) {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PeerBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<Miner, String> paths = new EnumMap<>(Map.of(Miner.BORDERMINE, "bin/bordermine"));
    paths.putAll(peers);
    Path input = createTemporaryFile();
    Path output = createTemporaryFile();
    // The first start may build the project.
    runCommand(List.of("bin/bordermine", "--version"), output);
    System.out.println(
        "| Case | Miner | Median s (range) | Ratio | Peak MiB | Itemsets | Result |");
    System.out.println("|---|---|---|---|---|---|---|");
    for (String benchmarkCase : cases) {
      int separator = benchmarkCase.lastIndexOf(':');
      Threshold threshold = Threshold.parseSupport(benchmarkCase.substring(separator + 1));
      long basketCount =
          IntegerInput.convertFile(Path.of(benchmarkCase.substring(0, separator)), input);
      Map<Miner, List<Run>> runsByMiner = new EnumMap<>(Miner.class);
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        for (Map.Entry<Miner, String> entry : paths.entrySet()) {
          List<Run> runs = runsByMiner.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>());
          if (runs.isEmpty() || runs.getLast().exitStatus() == 0) {
            List<String> command =
                entry
                    .getKey()
                    .createCommand(
                        entry.getValue(),
                        input.toString(),
                        threshold.getMinCount(basketCount),
                        basketCount,
                        output.toString());
            runs.add(runCommand(command, output));
          }
        }
      }
      printRows(String.valueOf(Path.of(benchmarkCase).getFileName()), runsByMiner);
    }
    return failed ? 1 : 0;
  }

  private Run runCommand(List<String> command, Path output)
      throws IOException, InterruptedException {
    Path usage = createTemporaryFile();
    Files.writeString(output, "");
    ProcessBuilder builder =
        new ProcessBuilder(
            "time",
            "-q",
            "-f%M",
            "-o" + usage,
            "timeout",
            timeoutSeconds + "s",
            "taskset",
            "-c",
            Integer.toString(cpu));
    builder.command().addAll(command);
    builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD);
    long startTime = System.nanoTime();
    int exitStatus = builder.start().waitFor();
    return new Run(
        exitStatus,
        (System.nanoTime() - startTime) / 1e9,
        Long.parseLong(Files.readString(usage).strip()) >> 10,
        exitStatus == 0 ? ResultDigest.readFile(output) : null);
  }

  private void printRows(String label, Map<Miner, List<Run>> runsByMiner) {
    Run reference = null;
    for (Map.Entry<Miner, List<Run>> entry : runsByMiner.entrySet()) {
      List<Run> runs = entry.getValue();
      int exitStatus = runs.getLast().exitStatus();
      runs.sort(Comparator.comparingDouble(Run::seconds));
      Run median = runs.get(runs.size() / 2);
      reference = reference == null ? median : reference;
      ResultDigest expected = reference.digest();
      boolean equal =
          expected != null && runs.stream().allMatch(run -> expected.equals(run.digest()));
      failed |= !equal && exitStatus != TIMEOUT_EXIT_STATUS;
      System.out.printf(
          Locale.ROOT,
          "| %s | %s | %.2f (%.2f-%.2f) | %.2f | %d | %s | %s |%n",
          label,
          entry.getKey().name().toLowerCase(Locale.ROOT),
          median.seconds(),
          runs.getFirst().seconds(),
          runs.getLast().seconds(),
          median.seconds() / reference.seconds(),
          median.peakMebibytes(),
          median.digest() == null ? "-" : median.digest().itemsetCount(),
          switch (exitStatus) {
            case 0 -> equal ? "equal" : "DIFFERENT";
            case TIMEOUT_EXIT_STATUS -> "timeout";
            default -> "exit status " + exitStatus;
          });
    }
  }

  private static Path createTemporaryFile() throws IOException {
    Path file = Files.createTempFile("bordermine-peers", ".txt");
    file.toFile().deleteOnExit();
    return file;
  }
}
