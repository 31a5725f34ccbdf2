package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultRows;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.TreeOptions;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.ItemsetSort;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasureSource;
import io.bordermine.core.analysis.MeasuredRules;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.core.analysis.SubstituteQuery;
import io.bordermine.core.analysis.Substitutes;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Serves the itemsets and the rules of a stored result. */
public record ResultEndpoints(ApiServices services, SavedResults saved, LeaderRouter router) {
  /** Matches the coding unless its quality is 0. */
  private static final Pattern ACCEPTS_ZSTD =
      Pattern.compile("(?i)\\bzstd\\b(?! *; *q=0[.0]* *(,|$))");

  /** The parameters of a download that neither select nor order its rows. */
  private static final List<String> OUTPUT_PARAMETERS =
      List.of("format", "metadata", "names", "exactOnly", "timeoutMs", "packed", "keep", "base");

  private static final String RESULT_ID_ATTRIBUTE = "resultId";

  /** An id starts with its coordinator's id, so that every other coordinator can redirect. */
  static String createResultId(String coordinatorId) {
    return coordinatorId + "_" + UUID.randomUUID();
  }

  /** Returns a handler that runs {@code handler} on the coordinator that has the result. */
  public Handler requireOwner(Handler handler) {
    return context -> {
      String resultId = context.pathParam("resultId");
      String ownerId = resultId.substring(0, Math.max(0, resultId.lastIndexOf('_')));
      try {
        boolean redirected =
            Documents.isSavedResultId(resultId)
                ? router.redirectToLeader(context)
                : router.redirectToCoordinator(context, ownerId);
        if (!redirected) {
          handler.handle(context);
        }
      } catch (IOException e) {
        throw new ClientConnection.DisconnectedException();
      }
    };
  }

  /**
   * Returns a handler that runs {@code handler} on the result that is saved under the path's name,
   * and again on its successor if it is replaced before the first byte.
   */
  public Handler resolveSavedName(Handler handler) {
    return context -> {
      while (true) {
        String resultId = saved.getResultId(Documents.readName(context));
        context.attribute(RESULT_ID_ATTRIBUTE, resultId);
        try {
          handler.handle(context);
          return;
        } catch (IOException e) {
          throw new ClientConnection.DisconnectedException();
        } catch (BordermineException e) {
          if (e.getCode() != ErrorCode.RESULT_EXPIRED
              || context.res().isCommitted()
              || saved.findDocument(resultId).isPresent()) {
            throw e;
          }
          context.res().resetBuffer();
          context.res().setHeader(Header.CONTENT_ENCODING, null);
        }
      }
    };
  }

  public void handleItemsets(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = readParameters(context);
    try (var download = new Download(context, parameters)) {
      PageRequest request =
          PageRequest.readParameters(
              parameters,
              PageRequest.readSort(parameters, download.isComparison()),
              download.getCatalog());
      TreeOptions treeOptions = download.readTreeOptions();
      Validation.checkArgument(
          request.format() == OutputFormat.TREE || !treeOptions.packed(),
          "packed needs format tree");
      ExtraMeasures measures = QueryParameters.readMeasures(parameters, false);
      boolean exactOnly = parameters.getBoolean("exactOnly");
      Duration timeout = QueryParameters.readTimeout(parameters);
      parameters.rejectUnknownNames();
      ResultWorkspace.Session session = download.session;
      Result result = download.getResult();
      ObjectNode description = download.findDescription();
      if (measures.values()) {
        writeValues(download, request, download.createMeasures(measures, timeout), exactOnly);
        return;
      }
      if (request.format() == OutputFormat.TREE) {
        if (!request.selectsWholeTree(result) || download.hasSubstitutes()) {
          throw OutputFormat.createTreeError();
        }
        int rowCount = result.rows().getRowCount();
        context.header("X-Total-Count", Integer.toString(rowCount));
        session.writeTree(
            result,
            treeOptions.withMetadata(formatMetadata(description, rowCount)),
            openResponse(context, request.format()));
        return;
      }
      ResultWorkspace.Page page = session.browsePage(result, request);
      String metadata = formatMetadata(description, page.matchCount());
      context.header("X-Total-Count", Integer.toString(page.matchCount()));
      context.res().addHeader(Header.VARY, Header.ACCEPT_ENCODING);
      OutputStream output = openResponse(context, request.format());
      boolean zstd =
          ACCEPTS_ZSTD.matcher(String.valueOf(context.header(Header.ACCEPT_ENCODING))).find();
      if (page.blocks() instanceof ResultRows rows
          && request.format() == OutputFormat.NDJSON
          && !request.includeNames()
          && metadata == null
          && (zstd || session.tryReserveText(rows))) {
        if (zstd) {
          context.header(Header.CONTENT_ENCODING, "zstd");
        }
        session.writeNdjson(rows, zstd, output);
      } else {
        Iterator<ResultColumns> blocks = request.toColumns(page, result.basketCount()).iterator();
        request.format().writeBlocks(blocks, metadata, output);
      }
    }
  }

  private static void writeValues(
      Download download, PageRequest request, MeasureRequest measures, boolean exactOnly)
      throws IOException {
    if (request.format() == OutputFormat.TREE) {
      throw OutputFormat.createTreeError();
    }
    Result result = download.getResult();
    ObjectNode description = download.findDescription();
    MeasureRequest.ValuedPage page = measures.readPage(download.session, result, request);
    List<String> uncountedSites = page.values().uncountedSites();
    MeasureRequest.checkComplete(exactOnly ? uncountedSites : List.of());
    download.describeMeasures(description, result.rows().exact(), page.values(), uncountedSites);
    download.context.header("X-Total-Count", Integer.toString(page.matchCount()));
    request
        .format()
        .write(
            page.columns(),
            formatMetadata(description, page.matchCount()),
            openResponse(download.context, request.format()));
  }

  public void handleRules(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = readParameters(context);
    try (var download = new Download(context, parameters)) {
      PageRequest request =
          PageRequest.readParameters(parameters, ItemsetSort.RESULT_DEFAULT, download.getCatalog());
      RuleQuery query =
          QueryParameters.readRuleQuery(
              parameters, request.catalog(), request.offset(), request.limit());
      ExtraMeasures measures = QueryParameters.readMeasures(parameters, true);
      boolean exactOnly = parameters.getBoolean("exactOnly");
      Duration timeout = QueryParameters.readTimeout(parameters);
      parameters.rejectUnknownNames();
      Validation.checkArgument(
          !download.isComparison(), "a comparison has no rules; query one of its scopes");
      ObjectNode description = download.findDescription();
      var counter = new SubsetCounter(services, context, download.disclosure, timeout);
      Result result = download.getResult();
      result.checkKind(request.filter());
      MeasureSource source = download.createMeasures(measures, timeout).source();
      ItemsetSelection itemsets = download.session.selectWithSubsets(result, request, counter);
      MeasuredRules rules =
          MeasuredRules.generateRules(
              itemsets,
              measures,
              source,
              download.disclosure.minDisclosedCount(),
              key -> download.session.generateRules(result, itemsets, query, key));
      MeasureRequest.checkComplete(exactOnly ? rules.uncountedSites() : List.of());
      if (exactOnly && !rules.isExact()) {
        throw new BordermineException(
            ErrorCode.SITE_UNREACHABLE,
            "the rules are intervals, because the result is approximate or a site has not counted its subsets");
      }
      download.describeMeasures(
          description, rules.isExact(), rules.values(), rules.uncountedSites());
      String metadata = description == null ? null : description.toString();
      ResultColumns columns = ResultColumns.ofRules(rules, request.getNameCatalog());
      request.format().write(columns, metadata, openResponse(context, request.format()));
    }
  }

  public void handleSubstitutes(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = readParameters(context);
    try (var download = new Download(context, parameters)) {
      PageRequest request =
          PageRequest.readParameters(parameters, ItemsetSort.RESULT_DEFAULT, download.getCatalog());
      SubstituteQuery query = SubstitutesRequest.readQuery(parameters, request);
      parameters.rejectUnknownNames();
      JsonNode target = download.readDescription().path("item");
      Validation.checkArgument(
          target.isString(), "only a result of POST /v1/substitutes has substitutes");
      ObjectNode description = download.findDescription();
      Substitutes page =
          SubstitutesEndpoint.readPage(
              download.session, download.getResult(), target.asString(), request, query);
      String metadata = formatMetadata(description, page.matchCount());
      context.header("X-Total-Count", Integer.toString(page.matchCount()));
      request
          .format()
          .write(
              ResultColumns.ofSubstitutes(page, request.getNameCatalog()),
              metadata,
              openResponse(context, request.format()));
    }
  }

  private static @Nullable String formatMetadata(@Nullable ObjectNode description, int matchCount) {
    return description == null ? null : description.put("itemsetCount", matchCount).toString();
  }

  private static RequestParameters readParameters(Context context) throws IOException {
    return context.method().equals(HandlerType.POST)
        ? RequestParameters.readBody(context)
        : RequestParameters.readUrl(context);
  }

  /** The result of one request. An expired one fails only after the parameters are checked. */
  private final class Download implements AutoCloseable {
    final Disclosure disclosure;
    final ResultWorkspace.Session session;
    private final Context context;
    private final RequestParameters parameters;
    private final boolean includeMetadata;
    private final String resultId;
    private final ResultStore.@Nullable Lease lease;

    Download(Context context, RequestParameters parameters)
        throws IOException, InterruptedException, ExecutionException {
      disclosure = services.disclosure().getDisclosure(context);
      this.context = context;
      this.parameters = parameters;
      includeMetadata = parameters.getBoolean("metadata");
      resultId =
          Objects.requireNonNullElseGet(
              context.attribute(RESULT_ID_ATTRIBUTE), () -> context.pathParam("resultId"));
      lease = saved.findResult(resultId, ClientConnection.of(context));
      session = services.workspace().openSession(ClientConnection.of(context));
    }

    TreeOptions readTreeOptions() {
      return new TreeOptions(
          resultId,
          parameters.getBoolean("packed"),
          parameters.getBoolean("keep"),
          parameters.findText("base").orElse(null),
          null);
    }

    boolean isComparison() {
      return lease != null && lease.getResult().base() != null;
    }

    /** Parses the description, with its whole cut, only if it may have the field. */
    boolean hasSubstitutes() {
      return getLease().getDescription().contains("\"item\"") && readDescription().has("item");
    }

    ItemCatalog getCatalog() {
      ItemCatalog current = services.scopes().catalogs().getCatalog().items();
      return lease == null ? current : saved.selectCatalog(resultId, lease, current);
    }

    Result getResult() {
      Result result = getLease().getResult().applyDisclosure(disclosure);
      saved.checkReadable(services.disclosure(), context, resultId, getLease());
      return result;
    }

    MeasureRequest createMeasures(ExtraMeasures measures, Duration timeout) {
      return MeasureRequest.create(
          services,
          context,
          getLease(),
          measures,
          timeout,
          () -> saved.readMeasures(resultId, ClientConnection.of(context)));
    }

    /**
     * Adds the status and the fields of any extra measures to the headers and to {@code
     * description}.
     */
    void describeMeasures(
        @Nullable ObjectNode description,
        boolean exactCounts,
        @Nullable ItemsetValues values,
        List<String> uncountedSites) {
      String status = exactCounts && uncountedSites.isEmpty() ? "exact" : "approximate";
      context.header("X-Result-Status", status);
      if (values != null) {
        context.header("X-Unvalued-Basket-Count", Long.toString(values.unvaluedBasketCount()));
      }
      if (description != null) {
        description
            .put("status", status)
            .setAll(
                JsonMapper.shared()
                    .<ObjectNode>valueToTree(
                        MeasureRequest.describeMeasures(values, uncountedSites)));
      }
    }

    JsonNode readDescription() {
      return JsonMapper.shared().readTree(getLease().getDescription());
    }

    @Nullable ObjectNode findDescription() {
      if (!includeMetadata) {
        return null;
      }
      ObjectNode description = ResultDescription.describeResult(getLease(), getResult(), session);
      return description.set(
          "download", parameters.getFields().deepCopy().asObject().remove(OUTPUT_PARAMETERS));
    }

    private ResultStore.Lease getLease() {
      if (lease == null) {
        throw SavedResults.createExpiredError(resultId);
      }
      return lease;
    }

    @Override
    public void close() {
      session.close();
      if (lease != null) {
        lease.close();
      }
    }
  }

  private static OutputStream openResponse(Context context, OutputFormat format)
      throws IOException {
    return ClientConnection.of(context)
        .monitorOutput(Requests.openDownload(context, format.getContentType()));
  }
}
