package io.bordermine.cli.ingest;

import io.bordermine.cli.ingest.BatchId.Partition;
import io.bordermine.cli.ingest.Destination.Routing;
import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.BasketReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Routes the baskets of input files to sites, according to the options and the file's columns. */
final class FileIngester {
  private final BordermineClient client;
  private final RequestPool pool;
  private final BatchUploader uploader;
  private final Settings settings;
  private final Set<String> sites;
  private final LoggedBatches log = new LoggedBatches();
  private final Map<String, BordermineException> logFailures = new ConcurrentHashMap<>();
  private @Nullable BatchPlanner planner;

  /** The values of {@code --site}, {@code --spread}, {@code --date} and {@code --source}. */
  record Settings(
      @Nullable String site, boolean spread, @Nullable LocalDate date, @Nullable String source) {}

  FileIngester(
      BordermineClient client, RequestPool pool, BatchUploader uploader, Settings settings) {
    this.client = client;
    this.pool = pool;
    this.uploader = uploader;
    this.settings = settings;
    sites = Set.copyOf(client.getSites());
  }

  /** Returns the ingestion of {@code file}, or null if the file has no baskets. */
  @Nullable Ingestion ingestFile(Path file, BasketReader reader) {
    planner = null;
    reader.readChunks(chunk -> {
      if (planner == null) {
        planner = createPlanner(file, chunk);
      }
      planner.addBaskets(getPartition(chunk), chunk.baskets());
    });
    return planner == null ? null : planner.finishInput();
  }

  private BatchPlanner createPlanner(Path file, BasketChunk firstChunk) {
    if (settings.date != null && firstChunk.date() != null) {
      throw Validation.createError(
          "the input has a date column; omit --date or pass --date-column none");
    }
    Destination destination = selectDestination(firstChunk);
    List<String> targetSites =
        switch (destination.routing()) {
          case SITE -> List.of(Objects.requireNonNull(destination.site()));
          case SPREAD -> client.getSites();
          case COLUMN -> List.of();
        };
    readLogs(targetSites);
    return new BatchPlanner(
        log, new IngestionResolver(log, file, settings.source, destination), uploader, targetSites);
  }

  private Destination selectDestination(BasketChunk firstChunk) {
    if (settings.site != null || settings.spread) {
      return new Destination(
          settings.spread ? Routing.SPREAD : Routing.SITE, settings.site, settings.date);
    }
    if (firstChunk.site() != null) {
      return new Destination(Routing.COLUMN, null, settings.date);
    }
    if (sites.size() == 1) {
      return new Destination(Routing.SITE, client.getSites().getFirst(), settings.date);
    }
    throw Validation.createError(
        "the input has no site column; pass --site SITE, --site-column NAME, or --spread to divide it among all sites");
  }

  /** The logs of the other sites reveal an earlier run with other options, if they are readable. */
  private void readLogs(List<String> targetSites) {
    pool.runForEach(
        targetSites.stream().filter(site -> !log.hasLog(site)).toList(),
        site -> log.readLog(client, site));
    BordermineClient singleAttemptClient = client.withRetryTimeout(Duration.ZERO);
    pool.runForEach(
        sites.stream().filter(site -> !log.hasLog(site) && !logFailures.containsKey(site)).toList(),
        site -> {
          try {
            log.readLog(singleAttemptClient, site);
          } catch (BordermineException e) {
            logFailures.put(site, e);
          }
        });
  }

  private Partition getPartition(BasketChunk chunk) {
    String site = chunk.site();
    if (site == null || settings.spread) {
      return new Partition(null, chunk.date());
    }
    if (settings.site != null) {
      if (sites.contains(site) && !site.equals(settings.site)) {
        throw Validation.createError(
            "the site column has %s, but --site is %s; omit --site".formatted(site, settings.site));
      }
      return new Partition(null, chunk.date());
    }
    if (!log.hasLog(site)) {
      throw logFailures.getOrDefault(
          site,
          Validation.createError(
              "the site column has '%s', which is not a site of the cluster; correct it, or pass --site or --spread"
                  .formatted(site)));
    }
    return new Partition(site, chunk.date());
  }
}
