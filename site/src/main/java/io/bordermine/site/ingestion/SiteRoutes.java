package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.server.Access;
import io.bordermine.server.JsonExchange;
import io.bordermine.server.Requests;
import io.bordermine.server.Routes;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.InsertCondition;
import io.bordermine.site.log.InsertOptions;
import io.bordermine.site.replication.WriteRequest;
import io.bordermine.site.replication.WriteResult;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The HTTP endpoints of all site copies in one process. */
public final class SiteRoutes {
  private static final int MAX_BATCH_ID_BYTES = 256;
  private static final String BATCH_PATH = "/v1/sites/{site}/batches/{batchId}";
  private static final int MAX_PART_COUNT = 100_000;
  private static final int WRITE_TIMEOUT_SECONDS = 30;

  private static final Map<String, InsertOptions.Mode> MODES_BY_FLAG =
      Map.of(
          "replace",
          InsertOptions.Mode.REPLACE_RECEIPTS,
          "replaceDates",
          InsertOptions.Mode.REPLACE_DATES,
          "stage",
          InsertOptions.Mode.STAGE);

  private final Map<String, IngestionService> sites = new ConcurrentHashMap<>();
  private final BatchReader batches;
  private final ItemLimit itemLimit;
  private final ReceiptFinder receipts = new ReceiptFinder();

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
  public SiteRoutes(ItemDictionary dictionary) {
    this(dictionary, Runtime.getRuntime().maxMemory());
  }

  SiteRoutes(ItemDictionary dictionary, long heapBytes) {
    itemLimit = new ItemLimit(dictionary, heapBytes / 4);
    batches = new BatchReader(heapBytes);
  }

  public void addSite(IngestionService site) {
    sites.put(site.getSite(), site);
  }

  public void registerRoutes(Routes routes) {
    routes.addDirect(
        "PUT",
        BATCH_PATH,
        Access.INGESTION,
        new DrainingHandler(routeToPrimary(this::insertBatch)));
    routes.addDirect(
        "DELETE", BATCH_PATH, Access.INGESTION, routeToPrimary(SiteRoutes::expireBatch));
    routes.addDirect(
        "POST",
        "/v1/sites/{site}/receipts/lookup",
        Access.INGESTION,
        new DrainingHandler(routeToPrimary(this::findReceipts)));
    routes.addDirect(
        "POST",
        "/v1/sites/{site}/overlaps/lookup",
        Access.INGESTION,
        new DrainingHandler(routeToPrimary(this::findOverlaps)));
    routes.get(
        "/v1/sites/{site}/log",
        Access.INGESTION,
        context -> serveListing(context, SiteRoutes::listOperations, "from", "current"));
    routes.get(
        "/v1/sites/{site}/batches",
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
        "/v1/sites/{site}/clock/confirm",
        Access.ADMINISTRATOR,
        routeToPrimary(SiteRoutes::confirmClock));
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

  private CompletableFuture<?> insertBatch(IngestionService site, JsonExchange exchange)
      throws InterruptedException {
    String batchId = checkBatchId(exchange.getPathParameter("batchId"));
    var parameters =
        new QueryParameters(
            exchange.getQueryParameters(),
            "date",
            "replace",
            "additional",
            "checkIdSpellings",
            "replaceDates",
            "stage",
            "parts",
            "ifNoneAfter",
            "prefix",
            "pattern",
            "except");
    LocalDate date = parameters.parseDate("date");
    InsertOptions options = parseInsertOptions(parameters, date != null);
    EncodedBatch batch = readBatch(exchange);
    // A repeat gets its first reply.
    if (site.getLog().getIndex().findInsert(batchId) == null) {
      try {
        itemLimit.checkBatch(batch);
      } catch (BordermineException e) {
        requireCurrentPrimary(site);
        throw e;
      }
    }
    return site.insertBatch(batchId, date, batch, options).thenApply(SiteRoutes::formatReply);
  }

  private CompletableFuture<?> findReceipts(IngestionService site, JsonExchange exchange)
      throws InterruptedException {
    LocalDate date = new QueryParameters(exchange.getQueryParameters(), "date").parseDate("date");
    requireCurrentPrimary(site);
    return CompletableFuture.completedFuture(
        receipts.findReceipts(site, readBatch(exchange), date));
  }

  private CompletableFuture<?> findOverlaps(IngestionService site, JsonExchange exchange)
      throws InterruptedException {
    var _ = new QueryParameters(exchange.getQueryParameters());
    requireCurrentPrimary(site);
    return CompletableFuture.completedFuture(
        batches.processContent(getBody(exchange), content -> receipts.findOverlaps(site, content)));
  }

  private EncodedBatch readBatch(JsonExchange exchange) throws InterruptedException {
    return batches.readBatch(getBody(exchange));
  }

  private static BatchReader.Body getBody(JsonExchange exchange) {
    return new BatchReader.Body(
        exchange.getBody(),
        exchange.getContentLength(),
        exchange.getHeader(Header.CONTENT_TYPE),
        exchange.getHeader(Header.CONTENT_ENCODING));
  }

  private static InsertOptions parseInsertOptions(QueryParameters parameters, boolean hasDate) {
    InsertOptions.Mode mode = InsertOptions.Mode.ADD;
    for (Map.Entry<String, InsertOptions.Mode> flag : MODES_BY_FLAG.entrySet()) {
      if (parameters.parseFlag(flag.getKey())) {
        Validation.checkArgument(
            mode == InsertOptions.Mode.ADD, "pass only one of replace, replaceDates and stage");
        mode = flag.getValue();
      }
    }
    Validation.checkArgument(
        hasDate || mode == InsertOptions.Mode.ADD || mode == InsertOptions.Mode.REPLACE_RECEIPTS,
        "replaceDates and stage need the parameter date");
    int maxPartCount = mode == InsertOptions.Mode.REPLACE_DATES ? MAX_PART_COUNT : 0;
    long partCount =
        parameters.parseNumber(
            "parts",
            maxPartCount,
            "up to " + MAX_PART_COUNT + " staged batches, with replaceDates=true");
    return new InsertOptions(
        mode,
        parameters.parseFlag("additional"),
        parameters.parseFlag("checkIdSpellings"),
        (int) partCount,
        parseCondition(parameters));
  }

  private static @Nullable InsertCondition parseCondition(QueryParameters parameters) {
    List<String> prefixes = parameters.getValues("prefix");
    List<String> patterns = parameters.getValues("pattern");
    List<String> ownIdParts = parameters.getValues("except");
    if (parameters.getValues("ifNoneAfter").isEmpty()) {
      Validation.checkArgument(
          prefixes.isEmpty() && patterns.isEmpty() && ownIdParts.isEmpty(),
          "prefix, pattern and except need the parameter ifNoneAfter");
      return null;
    }
    return new InsertCondition(
        parameters.parseNumber("ifNoneAfter", Long.MAX_VALUE, "a sequence number"),
        prefixes,
        ownIdParts.isEmpty() ? "" : ownIdParts.getFirst(),
        patterns);
  }

  private static CompletableFuture<?> expireBatch(IngestionService site, JsonExchange exchange) {
    var parameters =
        new QueryParameters(exchange.getQueryParameters(), "force", "ignore", "ignorePrefix");
    var expiry =
        new WriteRequest.Expiry(
            checkBatchId(exchange.getPathParameter("batchId")),
            parameters.parseFlag("force"),
            Set.copyOf(parameters.getValues("ignore")),
            Set.copyOf(parameters.getValues("ignorePrefix")));
    return site.expireBatch(expiry).thenApply(SiteRoutes::formatReply);
  }

  private static Map<String, Object> formatReply(WriteResult result) {
    Map<String, Object> reply = new LinkedHashMap<>();
    reply.put("sequence", result.sequence());
    reply.put("basketCount", result.basketCount());
    reply.put("duplicate", result.duplicate());
    if (result.receipts().hasIds()) {
      reply.put("skippedCount", result.receipts().skippedCount());
      reply.put("replacedCount", result.receipts().getReplacedCount());
    }
    if (result.receipts().getRemovedCount() > 0) {
      reply.put("removedCount", result.receipts().getRemovedCount());
    }
    if (result.receipts().corrections().outdatedCount() > 0) {
      reply.put("outdatedCount", result.receipts().corrections().outdatedCount());
    }
    return reply;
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
    long firstDay =
        requireNonNullElse(parameters.parseDate("fromDate"), LocalDate.MIN).toEpochDay();
    long lastDay = requireNonNullElse(parameters.parseDate("toDate"), LocalDate.MAX).toEpochDay();
    var filter = new LogListing.Filter(firstDay, lastDay, parameters.getValues("prefix"));
    var listing = new LogListing(site, context);
    if (parameters.parseFlag("expired")) {
      listing.writeOperations(1, header -> !header.isInsert() && filter.matchesBatch(header));
    } else {
      listing.writeLiveBatches(filter);
    }
  }

  private IngestionService findSite(String name) {
    IngestionService site = sites.get(name);
    if (site == null) {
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
