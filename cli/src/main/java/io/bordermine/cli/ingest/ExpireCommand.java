package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code expire}. */
@Command(name = "expire", sortOptions = false, description = "Removes batches from the window.")
public final class ExpireCommand implements Runnable {
  @Parameters(paramLabel = "BATCH_ID", description = "Batches of --site.")
  private List<String> batchIds = new ArrayList<>();

  @Option(names = "--site", paramLabel = "SITE", description = "Default for --source: all sites.")
  private @Nullable String site;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "Expire all batches of this source, which ingest prints.")
  private @Nullable String source;

  @Option(
      names = "--date",
      converter = IngestCommand.DateConverter.class,
      paramLabel = "YYYY-MM-DD",
      description = "With --source: only the batches of this date.")
  private @Nullable LocalDate date;

  @Mixin private ConnectionOptions connection;

  private final AtomicLong batchCount = new AtomicLong();
  private final AtomicLong basketCount = new AtomicLong();

  @Override
  public void run() {
    try (BordermineClient client = connection.createSiteClient(site);
        SiteRequests requests = new SiteRequests(client, SiteRequests.DEFAULT_PARALLELISM)) {
      if (source != null && batchIds.isEmpty()) {
        expireSource(client, requests, source);
      } else if (source == null && date == null && site != null && !batchIds.isEmpty()) {
        requests.runRequests(List.of(site), target -> createRequests(target, batchIds));
      } else {
        throw Validation.createError("pass either --source NAME, or --site SITE and batch ids");
      }
    }
    System.out.printf("%d baskets in %d batches expired%n", basketCount.get(), batchCount.get());
  }

  private void expireSource(BordermineClient client, SiteRequests requests, String name) {
    Set<String> sources = new ConcurrentSkipListSet<>();
    Map<String, ?> filters = date == null ? Map.of() : Map.of("fromDate", date, "toDate", date);
    List<String> sites = site == null ? client.getSites() : List.of(site);
    requests.runRequests(
        sites,
        target -> {
          List<StoredBatch> batches = StoredBatch.listBatches(client, target, filters);
          batches.forEach(batch -> sources.add(batch.source()));
          return createRequests(
              target,
              batches.stream()
                  .filter(batch -> batch.source().equals(name))
                  .map(batch -> batch.entry().batchId())
                  .toList());
        });
    if (!sources.contains(name)
        && sites.stream().noneMatch(target -> wasExpired(client, target, name))) {
      throw new BordermineException(
          ErrorCode.NOT_FOUND,
          "no batch has the source '%s'; the sources include %s"
              .formatted(name, sources.stream().limit(20).toList()));
    }
  }

  /** Tells a repeated expiry, which succeeds, from a misspelled source. */
  private static boolean wasExpired(BordermineClient client, String target, String name) {
    Map<String, ?> filters = Map.of("expired", true, "prefix", StoredBatch.getIdPrefixes(name));
    return StoredBatch.listBatches(client, target, filters).stream()
        .anyMatch(batch -> batch.source().equals(name));
  }

  private List<Consumer<BordermineClient>> createRequests(String target, List<String> ids) {
    return ids.stream()
        .<Consumer<BordermineClient>>map(
            batchId -> client -> countReply(client.expireBatch(target, batchId)))
        .toList();
  }

  private void countReply(WriteReply reply) {
    if (!reply.duplicate()) {
      batchCount.incrementAndGet();
      basketCount.addAndGet(reply.basketCount());
    }
  }
}
