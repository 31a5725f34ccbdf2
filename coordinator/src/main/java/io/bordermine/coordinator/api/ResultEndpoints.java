package io.bordermine.coordinator.api;

import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultRows;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.analysis.RuleQuery;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.UUID;
import java.util.regex.Pattern;

/** Serves the itemsets and the rules of a stored result. */
record ResultEndpoints(ApiServices services, LeaderRouter router) {
  /** Matches the coding unless its quality is 0. */
  private static final Pattern ACCEPTS_ZSTD =
      Pattern.compile("(?i)\\bzstd\\b(?! *; *q=0[.0]* *(,|$))");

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
    PageRequest request = PageRequest.readParameters(parameters, services.catalog().get());
    parameters.rejectUnknownNames();
    try (ResultStore.Lease lease = findResult(context);
        var session = services.workspace().openSession(ClientConnection.of(context))) {
      Result result =
          lease.getResult().applyDisclosure(services.disclosure().getDisclosure(context));
      ResultWorkspace.Page page = session.readPage(result, request);
      context.header("X-Total-Count", Integer.toString(page.matchCount()));
      context.res().addHeader(Header.VARY, Header.ACCEPT_ENCODING);
      OutputStream output = openResponse(context, request.format());
      if (page.blocks() instanceof ResultRows rows
          && request.format() == OutputFormat.NDJSON
          && !request.includeNames()
          && ACCEPTS_ZSTD.matcher(String.valueOf(context.header(Header.ACCEPT_ENCODING))).find()) {
        context.header(Header.CONTENT_ENCODING, "zstd");
        session.writeZstdNdjson(rows, output);
      } else {
        Iterator<ResultColumns> blocks =
            request.toColumns(page.blocks(), result.basketCount()).iterator();
        request.format().write(blocks.next(), output);
        while (blocks.hasNext()) {
          request.format().appendRows(blocks.next(), output);
        }
      }
    }
  }

  void handleRules(Context context) throws IOException {
    RequestParameters parameters = RequestParameters.readUrl(context);
    PageRequest request = PageRequest.readParameters(parameters, services.catalog().get());
    RuleQuery query = QueryParameters.readRuleQuery(parameters, request.offset(), request.limit());
    parameters.rejectUnknownNames();
    try (ResultStore.Lease lease = findResult(context);
        var session = services.workspace().openSession(ClientConnection.of(context))) {
      Result result =
          lease.getResult().applyDisclosure(services.disclosure().getDisclosure(context));
      var counter =
          new SubsetCounter(
              services.engine(),
              ClientConnection.of(context),
              services.disclosure().getDisclosure(context));
      ResultColumns columns =
          ResultColumns.ofRules(
              session.generateRules(result, request, query, counter), request.getNameCatalog());
      request.format().write(columns, openResponse(context, request.format()));
    }
  }

  private ResultStore.Lease findResult(Context context) {
    String resultId = context.pathParam("resultId");
    ResultStore.Lease lease =
        resultId.startsWith(router.localId() + "_")
            ? services.results().findResult(resultId)
            : null;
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
    return ClientConnection.of(context)
        .monitorOutput(Requests.openDownload(context, format.getContentType()));
  }
}
