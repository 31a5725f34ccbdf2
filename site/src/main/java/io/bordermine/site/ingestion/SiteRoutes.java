package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.counting.PackedNames;
import io.bordermine.server.Access;
import io.bordermine.server.JsonExchange;
import io.bordermine.server.Requests;
import io.bordermine.server.Routes;
import io.bordermine.site.border.resources.ProcessMemory;
import io.bordermine.site.log.format.EncodedBatch;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.partitions.DayRange;
import io.bordermine.site.partitions.InsertOptions;
import io.bordermine.site.partitions.WriteConditions;
import io.bordermine.site.partitions.WriteResult;
import io.bordermine.site.replication.ReplicatedLog;
import io.bordermine.site.replication.WriteRequest;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The HTTP endpoints of all site copies in one process. */
public final class SiteRoutes {
  private static final int MAX_BATCH_ID_BYTES = 256;
  private static final String SITE_PATH = "/v1/sites/{site}";
  private static final String RETAINED_PATH = "/v1/sites/{site}/retained";
  private static final String BATCH_PATH = SITE_PATH + "/batches/{batchId}";
  private static final int WRITE_TIMEOUT_SECONDS = 30;

  private final Map<String, IngestionService> sites = new ConcurrentHashMap<>();
  private final BatchReader batches;
  private final Map<String, LongSupplier> loadedSequences = new ConcurrentHashMap<>();
  private final ItemLimit itemLimit;

  /** A request that only the primary serves. */
  private interface PrimaryHandler {
    CompletableFuture<?> startRequest(IngestionService site, JsonExchange exchange)
        throws InterruptedException;
  }

  /** A request that either copy serves, unless it has {@code current=true}. */
  private interface ListingHandler {
    void writeReply(IngestionService site, Context context, QueryParameters parameters)
        throws IOException;
  }

  /** {@code dictionary} has the items of all windows in the process. */
  public SiteRoutes(ItemDictionary dictionary, ProcessMemory memory) {
    itemLimit = new ItemLimit(dictionary, memory.getItemByteLimit());
    batches = new BatchReader(memory.getHeapBytes(), memory.getAccount(), System::nanoTime);
  }

  /** {@code loadedSequence} is the sequence up to which the dictionary has the site's items. */
  public void addSite(IngestionService site, LongSupplier loadedSequence) {
    loadedSequences.put(site.getSite(), loadedSequence);
    site.getLog().getItemCapacity().setLocalSource(itemLimit::getFreeBytes);
    sites.put(site.getSite(), site);
  }

  public void registerRoutes(Routes routes) {
    addPrimaryRoute(routes, "PUT", BATCH_PATH, this::insertBatch);
    addPrimaryRoute(routes, "DELETE", BATCH_PATH, SiteRoutes::expireBatch);
    addPrimaryRoute(
        routes, "POST", SITE_PATH + "/loads/check", new PartitionHandlers(batches)::checkLoad);
    addPrimaryRoute(routes, "GET", SITE_PATH + "/partitions", PartitionHandlers::listPartitions);
    addPrimaryRoute(
        routes, "DELETE", SITE_PATH + "/partitions", PartitionHandlers::expirePartitions);
    addPrimaryRoute(routes, "GET", SITE_PATH + "/fence", SiteRoutes::issueFence);
    addPrimaryRoute(routes, "GET", SITE_PATH + "/day-rule", PartitionHandlers::getDayRule);
    addPrimaryRoute(routes, "POST", SITE_PATH + "/adoptions", PartitionHandlers::adoptBatches);
    addPrimaryRoute(routes, "POST", SITE_PATH + "/erasures", PartitionHandlers::eraseReceipt);
    routes.get(
        SITE_PATH + "/log",
        Access.INGESTION,
        context -> serveListing(context, SiteRoutes::listOperations, "from", "current"));
    routes.get(
        SITE_PATH + "/batches",
        Access.INGESTION,
        context ->
            serveListing(
                context,
                SiteRoutes::listLiveBatches,
                "fromDate",
                "toDate",
                "prefix",
                "expired",
                "current"));
    routes.get(
        BATCH_PATH,
        Access.INGESTION,
        context -> serveListing(context, SiteRoutes::describeBatch, "current"));
    routes.addDirect(
        "POST",
        SITE_PATH + "/clock/confirm",
        Access.SITE_ADMINISTRATOR,
        routeToPrimary(SiteRoutes::confirmClock));
    routes.addDirect(
        "GET", RETAINED_PATH, Access.INGESTION, routeToPrimary(RetentionHandlers::listDates));
    routes.addDirect(
        "POST",
        RETAINED_PATH + "/reinsert",
        Access.SITE_ADMINISTRATOR,
        routeToPrimary(RetentionHandlers::reinsertBatches));
    routes.addDirect(
        "DELETE",
        RETAINED_PATH,
        Access.SITE_ADMINISTRATOR,
        routeToPrimary(RetentionHandlers::purgeBatches));
  }

  private void addPrimaryRoute(Routes routes, String method, String path, PrimaryHandler handler) {
    routes.addDirect(method, path, Access.INGESTION, new DrainingHandler(routeToPrimary(handler)));
  }

  private JsonExchange.Handler routeToPrimary(PrimaryHandler handler) {
    return exchange -> {
      IngestionService site = findSite(exchange.getPathParameter("site"));
      String primaryUrl = site.getRedirectUrl();
      if (!primaryUrl.isEmpty()) {
        exchange.setRedirect(primaryUrl);
        return;
      }
      try {
        exchange.setReply(
            handler.startRequest(site, exchange).get(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
      } catch (TimeoutException e) {
        throw new BordermineException(
            ErrorCode.UNAVAILABLE,
            "the write was not durable within " + WRITE_TIMEOUT_SECONDS + " s; repeat the request");
      }
    };
  }

  private void serveListing(Context context, ListingHandler handler, String... parameterNames)
      throws IOException, InterruptedException {
    IngestionService site = findSite(context.pathParam("site"));
    var parameters = new QueryParameters(Requests.getQueryParameters(context), parameterNames);
    if (parameters.parseFlag("current")) {
      String primaryUrl = site.getRedirectUrl();
      if (!primaryUrl.isEmpty()) {
        Requests.redirectRequest(context, primaryUrl);
        return;
      }
      requireCurrentPrimary(site);
    }
    handler.writeReply(site, context, parameters);
  }

  /** Throws unless the replica confirms it: an isolated primary does not learn of its successor. */
  private static void requireCurrentPrimary(IngestionService site) throws InterruptedException {
    try {
      site.getLog()
          .submitWrite(new WriteRequest.ReadBarrier())
          .get(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof BordermineException refusal
          ? refusal
          : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw new BordermineException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the replica did not confirm this primary within " + WRITE_TIMEOUT_SECONDS + " s");
    }
  }

  private static CompletableFuture<?> confirmClock(IngestionService site, JsonExchange exchange)
      throws InterruptedException {
    requireCurrentPrimary(site);
    return site.confirmClock().thenApply(time -> Map.of("time", time.toString()));
  }

  private static CompletableFuture<?> issueFence(IngestionService site, JsonExchange exchange) {
    long loadId =
        new QueryParameters(exchange.getQueryParameters(), "loadId")
            .parseNumber("loadId", Long.MAX_VALUE, "a random number of up to 18 digits");
    return site.issueFence(loadId).thenApply(fence -> Map.of("fence", fence.formatText()));
  }

  private CompletableFuture<?> insertBatch(IngestionService site, JsonExchange exchange)
      throws InterruptedException {
    String batchId = checkBatchId(exchange.getPathParameter("batchId"));
    var parameters = WriteParameters.parseInsert(exchange.getQueryParameters());
    InsertOptions options = parameters.options();
    WriteConditions conditions = WriteParameters.parseConditions(exchange.getQueryParameters());
    EncodedBatch batch = batches.readBatch(BatchReader.Body.of(exchange), options.idFields());
    ItemLimit.Reservation reservation = reserveItems(site, batchId, batch, options);
    // Such a part depends on nothing in the log.
    CompletableFuture<WriteResult> result =
        options.dryRun() && options.mode() == InsertOptions.Mode.STAGE
            ? CompletableFuture.completedFuture(new WriteResult(0, 0, false))
            : site.insertBatch(batchId, parameters.date(), batch, options, conditions);
    return result
        .whenComplete((_, _) -> reservation.completeWrite())
        .thenApply(SiteRoutes::formatReply)
        .thenApply(reply -> {
          if (options.dryRun()) {
            reply.put("contentHash", HexFormat.of().toHexDigits(batch.summary().contentHash()));
          }
          return reply;
        });
  }

  /** The items of staged parts enter the window with the batch that commits them. */
  private ItemLimit.Reservation reserveItems(
      IngestionService site, String batchId, EncodedBatch batch, InsertOptions options)
      throws InterruptedException {
    ReplicatedLog log = site.getLog();
    Stream<PackedNames> names =
        Stream.concat(
            Stream.of(batch).map(EncodedBatch::decodeItemNames),
            IntStream.rangeClosed(1, options.partCount())
                .mapToObj(number -> log.readItemNames(batchId + "." + number)));
    try {
      // A repeat gets its first reply.
      long byteCount =
          log.getIndex().findInsert(batchId) == null ? itemLimit.checkNames(names, log) : 0;
      return itemLimit.reserveBytes(
          options.dryRun() || options.mode() == InsertOptions.Mode.STAGE ? 0 : byteCount,
          log,
          requireNonNull(loadedSequences.get(site.getSite())));
    } catch (BordermineException e) {
      requireCurrentPrimary(site);
      throw e;
    }
  }

  private static CompletableFuture<?> expireBatch(IngestionService site, JsonExchange exchange) {
    var parameters =
        new QueryParameters(
            exchange.getQueryParameters(), "force", "ignore", "ignorePrefix", "fence", "dryRun");
    var expiry =
        new WriteRequest.Expiry(
            checkBatchId(exchange.getPathParameter("batchId")),
            parameters.parseFlag("force"),
            Set.copyOf(parameters.getValues("ignore")),
            Set.copyOf(parameters.getValues("ignorePrefix")),
            parameters.parseFence(),
            exchange.isAdministrator());
    CompletableFuture<WriteResult> result =
        parameters.parseFlag("dryRun")
            ? site.runCommand(planner ->
                planner.previewExpiry(expiry.batchId(), expiry.force(), expiry::ignoresBatch))
            : site.expireBatch(expiry);
    return result.thenApply(SiteRoutes::formatReply);
  }

  private static Map<String, Object> formatReply(WriteResult result) {
    Map<String, Object> reply = new LinkedHashMap<>();
    reply.put("sequence", result.sequence());
    reply.put("basketCount", result.basketCount());
    reply.put("duplicate", result.duplicate());
    ReceiptSummary receipts = result.receipts();
    if (receipts.hasIds() || receipts.skippedCount() > 0) {
      reply.put("skippedCount", receipts.skippedCount());
      reply.put("replacedCount", receipts.getReplacedCount());
    }
    putIfPositive(reply, "removedCount", receipts.getRemovedCount());
    putIfPositive(reply, "outdatedCount", receipts.corrections().outdatedCount());
    putIfPositive(reply, "voidedCount", result.voidedCount());
    putIfPositive(reply, "unmatchedCount", result.unmatchedCount());
    if (result.retained() != null) {
      reply.put("retained", result.retained().name().toLowerCase(Locale.ROOT));
    }
    return reply;
  }

  private static void putIfPositive(Map<String, Object> reply, String name, int count) {
    if (count > 0) {
      reply.put(name, count);
    }
  }

  private static void describeBatch(
      IngestionService site, Context context, QueryParameters parameters) throws IOException {
    new LogListing(site, context).writeBatch(checkBatchId(context.pathParam("batchId")));
  }

  private static void listOperations(
      IngestionService site, Context context, QueryParameters parameters) throws IOException {
    long from = parameters.parseNumber("from", Long.MAX_VALUE, "a sequence number");
    new LogListing(site, context).writeOperations(from, _ -> true);
  }

  private static void listLiveBatches(
      IngestionService site, Context context, QueryParameters parameters) throws IOException {
    DayRange range = DayRange.of(parameters.parseDate("fromDate"), parameters.parseDate("toDate"));
    var filter =
        new LogListing.Filter(range.firstDay(), range.lastDay(), parameters.getValues("prefix"));
    var listing = new LogListing(site, context);
    if (parameters.parseFlag("expired")) {
      listing.writeOperations(
          1, header -> listing.isCurrentExpiry(header) && filter.matchesBatch(header));
    } else {
      listing.writeLiveBatches(filter);
    }
  }

  private IngestionService findSite(String name) {
    IngestionService site = sites.get(name);
    if (site == null) {
      // The clients recognize this message, and try their other nodes.
      throw new BordermineException(ErrorCode.NOT_FOUND, "this node holds no copy of site " + name);
    }
    return site;
  }

  private static String checkBatchId(String batchId) {
    int size = batchId.getBytes(UTF_8).length;
    if (size > MAX_BATCH_ID_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "batchId has " + size + " bytes, above the limit of " + MAX_BATCH_ID_BYTES);
    }
    return batchId;
  }
}
