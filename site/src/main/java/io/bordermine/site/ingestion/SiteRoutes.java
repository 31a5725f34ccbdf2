package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.server.Access;
import io.bordermine.server.Requests;
import io.bordermine.server.Routes;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.log.EncodedBatch;
import io.bordermine.site.log.RecordHeader;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import java.io.IOException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** The HTTP endpoints of all site copies in one process. */
public final class SiteRoutes {
  private static final int MAX_BATCH_ID_BYTES = 256;
  private static final String BATCH_PATH = "/v1/sites/{site}/batches/{batchId}";
  private static final String DATE_FORMAT = "YYYY-MM-DD";
  private static final int WRITE_TIMEOUT_SECONDS = 30;
  private static final JsonFactory NDJSON = JsonFactory.builder().rootValueSeparator("").build();

  private final Map<String, IngestionService> sites = new ConcurrentHashMap<>();
  private final BatchReader batches;

  /** A request that only the primary serves. */
  private interface PrimaryHandler {
    CompletableFuture<?> startRequest(IngestionService site, Context context)
        throws InterruptedException;
  }

  public SiteRoutes() {
    this(Runtime.getRuntime().maxMemory());
  }

  SiteRoutes(long heapBytes) {
    batches = new BatchReader(heapBytes);
  }

  public void addSite(IngestionService site) {
    sites.put(site.getSite(), site);
  }

  public void registerRoutes(Routes routes) {
    routes.put(
        BATCH_PATH, Access.INGESTION, new DrainingHandler(routeToPrimary(this::insertBatch)));
    routes.delete(
        BATCH_PATH,
        Access.INGESTION,
        routeToPrimary((site, context) -> {
          Requests.rejectQueryParameters(context);
          return site.expireBatch(parseBatchId(context));
        }));
    routes.get("/v1/sites/{site}/log", Access.INGESTION, this::streamLog);
    routes.post(
        "/v1/sites/{site}/clock/confirm",
        Access.ADMINISTRATOR,
        routeToPrimary(
            (site, _) -> site.confirmClock().thenApply(time -> Map.of("time", time.toString()))));
  }

  private Handler routeToPrimary(PrimaryHandler handler) {
    return context -> {
      IngestionService site = findSite(context);
      String primaryUrl = site.getRedirectUrl();
      if (!primaryUrl.isEmpty()) {
        Requests.redirectRequest(context, primaryUrl);
        return;
      }
      try {
        context.json(
            handler.startRequest(site, context).get(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
      } catch (TimeoutException e) {
        throw new BordermineException(
            ErrorCode.UNAVAILABLE,
            "the write was not durable within " + WRITE_TIMEOUT_SECONDS + " s; repeat the request");
      }
    };
  }

  private CompletableFuture<?> insertBatch(IngestionService site, Context context)
      throws InterruptedException {
    String batchId = parseBatchId(context);
    LocalDate date = parseDate(getSoleParameter(context, "date"));
    EncodedBatch batch =
        batches.readBatch(
            new BatchReader.Body(
                context.bodyInputStream(),
                context.req().getContentLengthLong(),
                requireNonNullElse(context.header(Header.CONTENT_TYPE), ""),
                requireNonNullElse(context.header(Header.CONTENT_ENCODING), "")));
    return site.insertBatch(batchId, date, batch);
  }

  private void streamLog(Context context) throws IOException {
    IngestionService site = findSite(context);
    long from = parseFrom(requireNonNullElse(getSoleParameter(context, "from"), "1"));
    CommittedLog.State state = site.getLog().getState();
    if (state.committed() == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "site " + site.getSite() + " is not serving: " + state.problem());
    }

    JsonGenerator json =
        NDJSON.createGenerator(
            ObjectWriteContext.empty(), Requests.openDownload(context, "application/x-ndjson"));
    for (long sequence = from; sequence <= state.committed().sequence(); sequence++) {
      RecordHeader header = site.getLog().getIndex().getHeader(sequence);
      json.writeStartObject()
          .writeNumberProperty("sequence", sequence)
          .writeStringProperty("type", header.isInsert() ? "insert" : "expire")
          .writeStringProperty("batchId", header.batchId())
          .writeNumberProperty("basketCount", header.summary().basketCount())
          .writeStringProperty("date", LocalDate.ofEpochDay(header.epochDay()).toString())
          .writeEndObject()
          .writeRaw('\n');
    }
    // Not after a failure: a normal end would make a truncated log look complete.
    json.close();
  }

  private IngestionService findSite(Context context) {
    IngestionService site = sites.get(context.pathParam("site"));
    if (site == null) {
      throw new BordermineException(
          ErrorCode.NOT_FOUND, "this node holds no copy of site " + context.pathParam("site"));
    }
    return site;
  }

  /**
   * Rejects other names, because a misspelled {@code date} would expire a batch on the wrong day.
   */
  private static @Nullable String getSoleParameter(Context context, String expectedName) {
    Map<String, List<String>> parameters = Requests.getQueryParameters(context);
    for (String name : parameters.keySet()) {
      if (!name.equals(expectedName)) {
        throw createParameterError("a parameter name", name, expectedName);
      }
    }
    List<String> values = parameters.getOrDefault(expectedName, List.of());
    Validation.checkArgument(values.size() <= 1, "the parameter " + expectedName + " is repeated");
    return values.isEmpty() ? null : values.getFirst();
  }

  private static String parseBatchId(Context context) {
    String batchId = context.pathParam("batchId");
    int size = batchId.getBytes(UTF_8).length;
    if (size > MAX_BATCH_ID_BYTES) {
      throw Validation.createError(
          "batchId has " + size + " bytes, above the limit of " + MAX_BATCH_ID_BYTES);
    }
    return batchId;
  }

  private static @Nullable LocalDate parseDate(@Nullable String text) {
    try {
      // The length check excludes the signed years of ISO 8601.
      if (text == null || text.length() == DATE_FORMAT.length()) {
        return text == null ? null : LocalDate.parse(text);
      }
      throw createParameterError("date", text, DATE_FORMAT);
    } catch (DateTimeParseException e) {
      throw createParameterError("date", e.getParsedString(), DATE_FORMAT);
    }
  }

  private static long parseFrom(String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw createParameterError("from", text, "a sequence number");
    }
    return Math.max(1, Long.parseLong(text));
  }

  private static BordermineException createParameterError(
      String name, String value, String expected) {
    return Validation.createError(name + " is \"" + value + "\", expected " + expected);
  }
}
