package io.bordermine.coordinator.api;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.RuleGenerator;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.core.analysis.RuleTable;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the itemsets and the rules of a stored result. */
final class ResultEndpoints {
  /** Estimates of the working memory for one row of a reply. */
  private static final long BYTES_PER_ITEMSET = 48;

  private static final long BYTES_PER_RULE = 128;

  /** Matches the coding unless its quality is 0. */
  private static final Pattern ACCEPTS_ZSTD =
      Pattern.compile("(?i)\\bzstd\\b(?! *; *q=0[.0]* *(,|$))");

  private final ResultStore results;
  private final Supplier<ItemCatalog> catalog;
  private final LeaderRouter router;
  private final DisclosurePolicy disclosurePolicy;
  private final SharedNdjsonWriter sharedWriter;
  private final ResourceLimit itemsetMemory;
  private final ResourceLimit ruleMemory;

  /** Rule generation takes turns on half the cores, which leaves the others to queries. */
  private final Semaphore ruleCores =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), true);

  ResultEndpoints(
      ResultStore results,
      Supplier<ItemCatalog> catalog,
      LeaderRouter router,
      DisclosurePolicy disclosurePolicy,
      long workingMemoryBytes) {
    this.results = results;
    this.catalog = catalog;
    this.router = router;
    this.disclosurePolicy = disclosurePolicy;
    // Separate budgets, so that one kind of request cannot exhaust the memory of another.
    sharedWriter = new SharedNdjsonWriter(workingMemoryBytes / 4);
    itemsetMemory = new ResourceLimit(workingMemoryBytes / 4, "bytes for filtered itemsets");
    ruleMemory = new ResourceLimit(workingMemoryBytes / 2, "bytes for rules");
  }

  /** The parameters that itemsets and rules have in common. */
  private record Page(
      OutputFormat format,
      int offset,
      int limit,
      @Nullable ItemCatalog nameCatalog,
      ItemsetFilter filter) {}

  /** An id starts with its coordinator's id, so that every other coordinator can redirect. */
  static String createResultId(String coordinatorId) {
    return coordinatorId + "_" + UUID.randomUUID();
  }

  /** Returns a handler that runs {@code handler} on the coordinator that has the result. */
  Handler requireOwner(Handler handler) {
    return context -> {
      String resultId = context.pathParam("resultId");
      String ownerId = resultId.substring(0, Math.max(0, resultId.lastIndexOf('_')));
      try {
        if (!router.redirectToCoordinator(context, ownerId)) {
          handler.handle(context);
        }
      } catch (IOException e) {
        throw new ClientConnection.DisconnectedException();
      }
    };
  }

  void handleItemsets(Context context) throws IOException {
    RequestParameters parameters = RequestParameters.readUrl(context);
    Page page = readPage(parameters);
    parameters.rejectUnknownNames();
    try (ResultStore.Lease lease = findResult(context);
        ResourceLimit.Reservation memory = itemsetMemory.createReservation()) {
      ItemsetSelection matches = loadSelection(context, lease).filter(page.filter(), catalog.get());
      ItemsetSelection rows = matches.getPage(page.offset(), page.limit());
      memory.resize(rows.isWholeTable() ? 0 : BYTES_PER_ITEMSET * rows.getRowCount());
      long basketCount = rows.getSource().getBasketCount();
      context.header("X-Total-Count", Integer.toString(matches.getRowCount()));
      OutputStream output = openResponse(context, page.format());
      if (rows.isWholeTable()
          && rows.getRowCount() > 0
          && page.format() == OutputFormat.NDJSON
          && page.nameCatalog() == null) {
        boolean zstd =
            ACCEPTS_ZSTD.matcher(String.valueOf(context.header(Header.ACCEPT_ENCODING))).find();
        context.header(Header.VARY, Header.ACCEPT_ENCODING);
        if (zstd) {
          context.header(Header.CONTENT_ENCODING, "zstd");
        }
        sharedWriter.writeTable(rows.toTable(), basketCount, zstd, output);
      } else {
        var columns = ResultColumns.ofItemsets(rows.toTable(), basketCount, page.nameCatalog());
        page.format().write(columns, output);
      }
    }
  }

  void handleRules(Context context) throws IOException {
    RequestParameters parameters = RequestParameters.readUrl(context);
    Page page = readPage(parameters);
    RuleQuery query = QueryParameters.readRuleQuery(parameters, page.offset(), page.limit());
    parameters.rejectUnknownNames();
    try (ResultStore.Lease lease = findResult(context);
        ResourceLimit.Reservation memory = ruleMemory.createReservation()) {
      ItemsetSelection matches = loadSelection(context, lease).filter(page.filter(), catalog.get());
      RuleTable rules = generateRules(matches, query, new ClientConnection(context), memory);
      ResultColumns columns = ResultColumns.ofRules(rules, page.nameCatalog());
      page.format().write(columns, openResponse(context, page.format()));
    }
  }

  private RuleTable generateRules(
      ItemsetSelection itemsets,
      RuleQuery query,
      ClientConnection connection,
      ResourceLimit.Reservation memory) {
    ruleCores.acquireUninterruptibly();
    try {
      return RuleGenerator.generateRules(
          itemsets,
          query,
          ruleCount -> {
            connection.checkConnected();
            memory.resize(BYTES_PER_RULE * ruleCount);
            ruleCores.release();
            ruleCores.acquireUninterruptibly();
          });
    } finally {
      ruleCores.release();
    }
  }

  private ItemsetSelection loadSelection(Context context, ResultStore.Lease lease) {
    ItemsetSelection selection = lease.loadSelection();
    disclosurePolicy
        .getDisclosure(context)
        .checkResult(
            selection.getSource().getMinCount(),
            selection.getSource().getTable().bounds() == null,
            lease.getView().disclosure());
    return selection;
  }

  private Page readPage(RequestParameters parameters) {
    return new Page(
        parameters.getEnum("format", OutputFormat.NDJSON),
        parameters.getInt("offset", 0, 0),
        parameters.getInt("limit", 0, Integer.MAX_VALUE),
        parameters.getBoolean("names") ? catalog.get() : null,
        QueryParameters.readFilter(parameters, catalog.get()));
  }

  private ResultStore.Lease findResult(Context context) {
    String resultId = context.pathParam("resultId");
    ResultStore.Lease lease =
        resultId.startsWith(router.localId()) ? results.findResult(resultId) : null;
    if (lease == null) {
      throw new BordermineException(
          ErrorCode.RESULT_EXPIRED,
          "result '%s' has expired or its coordinator has stopped; repeat the query"
              .formatted(resultId));
    }
    return lease;
  }

  private static OutputStream openResponse(Context context, OutputFormat format)
      throws IOException {
    return Requests.openDownload(context, format.getContentType());
  }
}
