package io.bordermine.cli.ingest;

import io.bordermine.cli.client.ConnectionOptions;
import io.bordermine.cli.ingest.LoggedBatches.LoggedBatch;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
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

  @Mixin private ConnectionOptions connection;

  private final AtomicLong batchCount = new AtomicLong();
  private final AtomicLong basketCount = new AtomicLong();

  @Override
  public void run() {
    try (BordermineClient client = connection.createSiteClient(site);
        RequestPool pool = new RequestPool(RequestPool.DEFAULT_PARALLELISM)) {
      String statedSite = site;
      if (source != null && batchIds.isEmpty()) {
        pool.runForEach(
            findBatches(client, pool),
            batch -> countReply(client.expireBatch(batch.site(), batch.id().toString())));
      } else if (source == null && statedSite != null && !batchIds.isEmpty()) {
        pool.runForEach(batchIds, batchId -> countReply(client.expireBatch(statedSite, batchId)));
      } else {
        throw Validation.createError("pass either --source NAME, or --site SITE and batch ids");
      }
    }
    System.out.printf("%d baskets in %d batches expired%n", basketCount.get(), batchCount.get());
  }

  private List<LoggedBatch> findBatches(BordermineClient client, RequestPool pool) {
    LoggedBatches log = new LoggedBatches();
    pool.runForEach(
        site == null ? client.getSites() : List.of(site), next -> log.readLog(client, next));
    List<Ingestion> ingestions =
        log.getIngestions().stream()
            .filter(ingestion -> ingestion.source().equals(source))
            .toList();
    if (ingestions.isEmpty()) {
      throw new BordermineException(
          ErrorCode.NOT_FOUND,
          "no batch has the source '%s'; the sources include %s"
              .formatted(
                  source,
                  log.getIngestions().stream()
                      .map(Ingestion::source)
                      .distinct()
                      .sorted()
                      .limit(20)
                      .toList()));
    }
    return ingestions.stream().flatMap(log::streamUnexpiredBatches).toList();
  }

  private void countReply(WriteReply reply) {
    if (!reply.duplicate()) {
      batchCount.incrementAndGet();
      basketCount.addAndGet(reply.basketCount());
    }
  }
}
