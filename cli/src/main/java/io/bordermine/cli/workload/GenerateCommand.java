package io.bordermine.cli.workload;

import static io.bordermine.core.Validation.checkRange;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.core.Validation;
import io.bordermine.workload.generator.Baskets;
import io.bordermine.workload.generator.BatchKey;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.generator.GeneratedTags;
import io.bordermine.workload.replay.GeneratedBatches;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.TreeMap;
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
  @Option(names = "--seed", paramLabel = "N", description = "Seed of the data.")
  private long seed = 1;

  @Option(
      names = "--model",
      paramLabel = "NAME",
      description = "regional, or local for sites with their own assortments and bundles.")
  private Chain.Model model = Chain.Model.REGIONAL;

  @Option(names = "--sites", paramLabel = "N", description = "Number of sites in the chain.")
  private int siteCount = 1;

  @Option(
      names = "--baskets",
      paramLabel = "N",
      description = "Baskets in the 90-day history of all sites together.")
  private long basketCount = 100_000;

  @Option(
      names = "--site-index",
      paramLabel = "I",
      description = "Write only this site, counted from 0.")
  private @Nullable Integer siteIndex;

  @Option(
      names = "--interval",
      paramLabel = "I",
      description = "Write only this 10-minute batch. The history is 0 to 12959.")
  private @Nullable Integer interval;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description = "Write one file SITE.dat for each site instead of stdout.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--tags",
      description =
          "Write NDJSON with values and the tags hour and segment, to SITE.ndjson with --output-dir.")
  private boolean tags;

  @Option(
      names = "--first-date",
      paramLabel = "DATE",
      description = "With --tags, add a date to each basket; the history starts on this one.")
  private @Nullable LocalDate firstDate;

  @Option(
      names = "--catalog",
      description = "Write the items' categories as CSV instead of baskets.")
  private boolean catalog;

  @Override
  public Integer call() throws IOException {
    Validation.checkArgument(tags || firstDate == null, "--first-date needs --tags");
    if (catalog) {
      Validation.checkArgument(
          outputDirectory == null, "--catalog writes to stdout; omit --output-dir");
      StringBuilder text = new StringBuilder("code,category\n");
      new TreeMap<>(GeneratedBatches.createCategories())
          .forEach((code, category) -> text.append(code).append(',').append(category).append('\n'));
      OutputOptions.writeStandardOutput(output -> output.write(text.toString().getBytes(UTF_8)));
      return 0;
    }
    Chain chain = new Chain(model, seed, siteCount, basketCount);
    if (siteIndex != null) {
      checkRange("--site-index", siteIndex, 0, siteCount - 1);
    }
    if (interval != null) {
      checkRange("--interval", interval, 0, 1_000L * Chain.DAY_INTERVALS - 1);
    }
    int firstSite = siteIndex == null ? 0 : siteIndex;
    int endSite = siteIndex == null ? siteCount : siteIndex + 1;
    if (outputDirectory == null) {
      OutputOptions.writeStandardOutput(output -> {
        for (int site = firstSite; site < endSite; site++) {
          writeSite(chain, site, output);
        }
      });
      return 0;
    }
    Files.createDirectories(outputDirectory);
    for (int site = firstSite; site < endSite; site++) {
      Path file = outputDirectory.resolve(Chain.formatSiteId(site) + (tags ? ".ndjson" : ".dat"));
      try (OutputStream output = Files.newOutputStream(file)) {
        writeSite(chain, site, output);
      }
    }
    return 0;
  }

  private void writeSite(Chain chain, int site, OutputStream output) throws IOException {
    List<BatchKey> keys =
        interval == null
            ? chain.splitHistory(site, 0)
            : List.of(BatchKey.createRegular(site, interval, 1));
    for (BatchKey key : keys) {
      Baskets baskets = chain.generateBatch(key);

      output.write(
          tags ? GeneratedTags.encodeNdjson(key, baskets, firstDate) : baskets.toFimiText());
    }
  }
}
