package io.bordermine.cli.workload;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes generated baskets as FIMI text. */
@Command(
    name = "generate",
    description = "Writes the seeded baskets of a chain as FIMI text.",
    showDefaultValues = true)
public final class GenerateCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "Seed of the data.")
  private long seed = 1;

  @Option(names = "--sites", description = "Number of sites in the chain.")
  private int siteCount = 1;

  @Option(names = "--baskets", description = "Baskets in the 90-day history of all sites together.")
  private long basketCount = 100_000;

  @Option(names = "--site-index", description = "Write only this site, counted from 0.")
  private @Nullable Integer siteIndex;

  @Option(
      names = "--interval",
      description = "Write only this 10-minute batch. The history is 0 to 12959.")
  private @Nullable Integer interval;

  @Option(
      names = "--output-dir",
      description = "Write one file SITE.dat for each site instead of stdout.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    Chain chain = new Chain(seed, siteCount, basketCount);
    checkRange("--site-index", siteIndex, siteCount);
    checkRange("--interval", interval, 1_000 * Chain.DAY_INTERVALS);
    int firstSite = siteIndex == null ? 0 : siteIndex;
    int endSite = siteIndex == null ? siteCount : siteIndex + 1;
    OutputStream stdout = new FileOutputStream(FileDescriptor.out);
    for (int site = firstSite; site < endSite; site++) {
      if (outputDirectory == null) {
        writeSite(chain, site, stdout);
      } else {
        Path file =
            Files.createDirectories(outputDirectory).resolve(Chain.formatSiteId(site) + ".dat");
        try (OutputStream output = Files.newOutputStream(file)) {
          writeSite(chain, site, output);
        }
      }
    }
    return 0;
  }

  private static void checkRange(String option, @Nullable Integer value, int limit) {
    if (value != null && (value < 0 || value >= limit)) {
      throw new BordermineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s must be from 0 to %d, but is %d".formatted(option, limit - 1, value));
    }
  }

  private void writeSite(Chain chain, int site, OutputStream output) throws IOException {
    List<BatchKey> keys =
        interval == null
            ? chain.splitHistory(site, 0)
            : List.of(BatchKey.createRegular(site, interval, 1));
    for (BatchKey key : keys) {
      output.write(chain.generateBatch(key).toFimiText());
    }
  }
}
