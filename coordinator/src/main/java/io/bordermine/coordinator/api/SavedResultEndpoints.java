package io.bordermine.coordinator.api;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultArchive;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Serves {@code /v1/saved-results}. */
final class SavedResultEndpoints {
  private static final int MAX_RESULT_COUNT = 1000;

  /** Leaves room for the catalog and the site groups. */
  private static final int MAX_DESCRIPTION_BYTES = DocumentStore.MAX_TOTAL_BYTES / 2;

  private final ApiServices services;
  private final SavedResults saved;
  private final DocumentStore store;

  /** Two requests for one name would both find it unused. */
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

  SavedResultEndpoints(ApiServices services, SavedResults saved) {
    this.services = services;
    this.saved = saved;
    store = saved.store();
  }

  void handleList(Context context) {
    Requests.rejectQueryParameters(context);
    context.json(
        Map.of(
            "savedResults",
            store.listDocuments(SavedResults.DOCUMENT_PREFIX).stream()
                .flatMap(document -> findDescription(context, document).stream())
                .map(description ->
                    ResultDescription.removeFields(description, List.of("cut", "membership")))
                .iterator()));
  }

  void handleGet(Context context) {
    Requests.rejectQueryParameters(context);
    String name = Documents.readName(context);
    context.json(
        getDescription(
            context,
            findDocument(name)
                .orElseThrow(() -> Documents.createNotFoundError("saved result", name))));
  }

  void handleDelete(Context context) throws InterruptedException, ExecutionException {
    String name = Documents.readName(context);
    reserveName(name);
    try {
      findDocument(name)
          .ifPresent(document -> checkEditable(context, getDescription(context, document)));
      Documents.handleDelete(context, store, SavedResults.DOCUMENT_PREFIX);
    } finally {
      releaseName(name);
    }
  }

  void releaseName(String name) {
    pendingNames.remove(name);
  }

  void reserveName(String name) {
    if (!pendingNames.add(name)) {
      throw new BordermineException(
          ErrorCode.OVERLOADED, "another request is changing saved result '" + name + "'");
    }
  }

  private static void checkEditable(Context context, ObjectNode description) {
    if (!description.path("editable").asBoolean()) {
      throw new BordermineException(
          ErrorCode.PERMISSION_DENIED,
          "only the token that saved '%s', or an administrator token, may replace or delete it"
              .formatted(context.pathParam("name")));
    }
  }

  private static String formatSerial(Token token) {
    return token.serial().toString(16);
  }

  void handlePut(Context context) throws IOException, InterruptedException, ExecutionException {
    String name = Documents.readName(context);
    RequestParameters parameters = RequestParameters.readBody(context);
    String resultId = parameters.findText("resultId").orElse("");
    boolean replace = parameters.getBoolean("replace");
    JsonNode view = parameters.findField("view").orElse(null);
    parameters.rejectUnknownNames();
    Validation.checkArgument(!resultId.isEmpty(), "resultId is required");
    reserveName(name);
    try {
      Optional<DocumentStore.Document> existing = findDocument(name);
      if (existing.isPresent()) {
        ObjectNode description = getDescription(context, existing.get());
        SavedResults.StoredResult stored = SavedResults.decodeDocument(existing.get());
        boolean sameRows =
            stored.sourceResultId().equals(resultId)
                || SavedResults.getResultId(existing.get()).equals(resultId);
        if (sameRows && String.valueOf(view).equals(String.valueOf(stored.view()))) {
          context.json(description);
          return;
        }
        Validation.checkArgument(
            replace,
            "saved result '%s' exists; choose another name, or replace it".formatted(name));
        checkEditable(context, description);
      }
      context.json(
          getDescription(
              context, saveResult(context, SavedResults.DOCUMENT_PREFIX + name, resultId, view)));
    } finally {
      releaseName(name);
    }
  }

  private DocumentStore.Document saveResult(
      Context context, String documentName, String resultId, @Nullable JsonNode view)
      throws IOException, InterruptedException, ExecutionException {
    ClientConnection connection = ClientConnection.of(context);
    try (ResultStore.Lease lease = saved.findResult(resultId, connection);
        var session = services.workspace().openSession(connection)) {
      if (lease == null) {
        throw SavedResults.createExpiredError(resultId);
      }
      Result result = lease.getResult();
      if (view != null) {
        SavedView.checkView(view, result, services.scopes().catalogs().getCatalog().items());
      }
      ObjectNode description =
          ResultDescription.describeResult(
                  lease,
                  result.applyDisclosure(services.disclosure().getDisclosure(context)),
                  session)
              .remove(List.of("name", "resultId", "hasIntervals", "view"))
              .put("savedAt", ResultDescription.formatCurrentTime());
      byte[] content =
          Documents.encodeContent(
              new SavedResults.StoredResult(
                  SavedResults.FORMAT_VERSION,
                  resultId,
                  description,
                  Requests.findToken(context).map(SavedResultEndpoints::formatSerial).orElse(null),
                  view));
      checkLimits(documentName, content.length);
      Optional<DocumentStore.Document> source = saved.findDocument(resultId);
      if (source.isPresent()) {
        return store.copyDocument(source.get(), documentName, content).get();
      }
      var counter = new SubsetCounter(services, context, Disclosure.UNRESTRICTED);
      ItemsetTable subsets =
          result.subsetSource() == null
              ? null
              : session
                  .selectWithSubsets(result, PageRequest.NO_ROWS, counter)
                  .getSource()
                  .getTable();
      // The store reads the leased rows until it completes, even if the client disconnects.
      return store
          .saveDocument(
              documentName,
              content,
              ResultArchive.encodeResult(result, subsets, session.findViewMatches(result)))
          .get();
    }
  }

  private void checkLimits(String documentName, int contentBytes) {
    List<DocumentStore.Document> others =
        store.listDocuments(SavedResults.DOCUMENT_PREFIX).stream()
            .filter(document -> !document.name().equals(documentName))
            .toList();
    long byteCount =
        contentBytes + others.stream().mapToLong(document -> document.content().size()).sum();
    if (others.size() >= MAX_RESULT_COUNT || byteCount > MAX_DESCRIPTION_BYTES) {
      throw new BordermineException(
          ErrorCode.LIMIT_EXCEEDED,
          "the limit is %d saved results with %d bytes of compressed cuts and filters; delete some"
              .formatted(MAX_RESULT_COUNT, MAX_DESCRIPTION_BYTES));
    }
  }

  private Optional<DocumentStore.Document> findDocument(String name) {
    return store.findDocument(SavedResults.DOCUMENT_PREFIX + name);
  }

  /** Fails with {@code PERMISSION_DENIED} if the client may not read the result. */
  private ObjectNode getDescription(Context context, DocumentStore.Document document) {
    return findDescription(context, document)
        .orElseThrow(() ->
            new BordermineException(
                ErrorCode.PERMISSION_DENIED,
                "saved result '%s' has a lower threshold than an analyst token may use"
                    .formatted(context.pathParam("name"))));
  }

  /** Below the lowest permitted threshold, even the number of itemsets reveals small counts. */
  private Optional<ObjectNode> findDescription(Context context, DocumentStore.Document document) {
    Disclosure disclosure = services.disclosure().getDisclosure(context);
    SavedResults.StoredResult stored = SavedResults.decodeDocument(document);
    ObjectNode description =
        SavedResults.describeDocument(document, stored)
            .put(
                "editable",
                Requests.findToken(context)
                    .map(token ->
                        token.role() == Token.Role.ADMINISTRATOR
                            || formatSerial(token).equals(stored.authorSerial()))
                    .orElse(true));
    if (description.has("unlistedUpperBound")) {
      description.put(
          "unlistedUpperBound",
          disclosure.maskUpperBound(description.path("unlistedUpperBound").asLong()));
    }
    boolean permitted =
        Stream.of(description, description.path("base"))
            .filter(JsonNode::isObject)
            .allMatch(answer ->
                disclosure.permitsThreshold(
                    answer.path("minCount").asLong(), answer.path("basketCount").asLong()));
    return permitted ? Optional.of(description) : Optional.empty();
  }
}
