package io.bordermine.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.cli.ingest.BatchId.Partition;
import io.bordermine.cli.ingest.LoggedBatches.LoggedBatch;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Digests;
import io.bordermine.core.Validation;
import io.bordermine.formats.InputFile;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides from an input's name and first baskets whether it is new or continues an ingestion. */
final class IngestionResolver {
  /** Fewer equal baskets than this at the start of two inputs can be a coincidence. */
  private static final int MIN_IDENTIFYING_BASKETS = 100;

  private static final int MAX_FILE_NAME_LENGTH = 48;

  private final LoggedBatches log;
  private final Path file;
  private final @Nullable String statedSource;
  private final Destination destination;

  /** The unexpired batches by their sampled runs; empty if the user has stated the source. */
  private final Long2ObjectMap<List<BatchId>> batchesByRun = new Long2ObjectOpenHashMap<>();

  IngestionResolver(
      LoggedBatches log, Path file, @Nullable String statedSource, Destination destination) {
    this.log = log;
    this.file = file;
    this.statedSource = statedSource;
    this.destination = destination;
    if (statedSource == null) {
      log.getIngestions().stream().flatMap(log::streamUnexpiredBatches).forEach(this::indexRuns);
    }
  }

  private void indexRuns(LoggedBatch batch) {
    for (long runHash : batch.id().runHashes()) {
      batchesByRun.computeIfAbsent(runHash, _ -> new ArrayList<>(1)).add(batch.id());
    }
  }

  /** Rejects baskets that another ingestion has, unless it has them for another site or date. */
  void checkOverlap(Ingestion current, Partition partition, LongList runHashes) {
    Destination target = destination.withPartition(partition);
    for (int index = 0; index < runHashes.size() && !batchesByRun.isEmpty(); index++) {
      for (BatchId id : batchesByRun.getOrDefault(runHashes.getLong(index), List.of())) {
        Ingestion other = id.ingestion();
        if (!other.equals(current)
            && !other.destination().withPartition(id.partition()).isDisjoint(target)) {
          throw Validation.createError(
              """
              the input repeats at least %d consecutive baskets of the source %2$s.
                To replace that source, first run: bordermine expire --source %2$s
                To count this input in addition, pass --source %3$s\
              """
                  .formatted(RunHasher.RUN_LENGTH, other.source(), current.source()));
        }
      }
    }
  }

  /** Returns the ingestion of an input whose first partition starts with {@code baskets}. */
  Ingestion resolveIngestion(Partition partition, BasketQueue baskets) {
    String source = statedSource != null ? statedSource : deriveSource(baskets);
    Map<Ingestion, Long> matchCounts = new LinkedHashMap<>();
    log.getIngestions().stream()
        .filter(other -> statedSource == null || other.source().equals(source))
        .filter(other -> log.streamUnexpiredBatches(other).findAny().isPresent())
        .sorted(
            Comparator.comparing((Ingestion other) -> !other.source().equals(source))
                .thenComparing(Ingestion::source))
        .forEachOrdered(
            other -> matchCounts.put(other, countEqualBaskets(other, partition, baskets)));
    BordermineException conflict = null;
    for (Map.Entry<Ingestion, Long> entry : matchCounts.entrySet()) {
      Ingestion other = entry.getKey();
      long matchCount = entry.getValue();
      boolean sameSource = other.source().equals(source);
      boolean sameInput = matchCount >= (sameSource ? 1 : MIN_IDENTIFYING_BASKETS);
      if (sameInput && other.destination().equals(destination)) {
        return other;
      }
      if (conflict == null
          && (sameInput
              || ((sameSource || matchCount > 0)
                  && !other.destination().isDisjoint(destination)))) {
        conflict =
            createConflictError(
                other,
                matchCount > 0
                    ? "the input starts with the same baskets as"
                    : "the input differs from");
      }
    }
    if (conflict != null) {
      throw conflict;
    }
    int generation = 1;
    while (log.getIngestions().contains(new Ingestion(source, generation, destination))) {
      generation++;
    }
    return new Ingestion(source, generation, destination);
  }

  static BordermineException createConflictError(Ingestion other, String relation) {
    return Validation.createError(
        """
        %1$s the source %2$s, which was ingested with %3$s.
          To continue that ingestion, use its input and options, and pass --source %2$s
          To replace it, first run: bordermine expire --source %2$s
          To count this input in addition, pass --source with a new name\
        """
            .formatted(relation, other.source(), other.destination().formatOptions()));
  }

  /** Returns the size of the partition's first batch if {@code baskets} start with it, or 0. */
  private long countEqualBaskets(Ingestion other, Partition partition, BasketQueue baskets) {
    for (LoggedBatch batch : log.getBatches(other)) {
      if (batch.id().start() == 0
          && batch.id().partition().equals(partition)
          && batch.basketCount() <= baskets.getBasketCount()
          && batch.id().hash() == baskets.computeHash(batch.basketCount())) {
        return batch.basketCount();
      }
    }
    return 0;
  }

  /** Names a file after its path, and a pipe after its first baskets. */
  private String deriveSource(BasketQueue baskets) {
    if (InputFile.isStandardInput(file) || !Files.isRegularFile(file)) {
      return "stdin-" + HexFormat.of().toHexDigits(baskets.computeHash(MIN_IDENTIFYING_BASKETS));
    }
    String name = String.valueOf(file.getFileName()).replaceAll("[^\\w.-]", "_");
    byte[] pathHash =
        Digests.createSha256().digest(file.toAbsolutePath().normalize().toString().getBytes(UTF_8));
    return name.substring(0, Math.min(name.length(), MAX_FILE_NAME_LENGTH))
        + "-"
        + HexFormat.of().formatHex(pathHash, 0, 4);
  }
}
