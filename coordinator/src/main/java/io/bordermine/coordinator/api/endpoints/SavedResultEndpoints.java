package io.bordermine.coordinator.api.endpoints;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy;
import io.bordermine.coordinator.api.disclosure.SavedScopes;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.http.JsonReplies;
import io.bordermine.coordinator.api.http.QueryParameters;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultArchive;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.SettingRange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.runtime.security.Token;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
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
public final class SavedResultEndpoints {
  private static final int MAX_RESULT_COUNT = 1000;

  /** Leaves room for the catalog and the site groups. */
  private static final int MAX_DESCRIPTION_BYTES = DocumentStore.MAX_TOTAL_BYTES / 2;

  /** Masking changes these fields, so they are not stored. */
  private static final List<String> TOKEN_DEPENDENT_FIELDS =
      List.of("hasIntervals", "itemBasketCount");

  private final ApiServices services;
  private final SavedResults saved;
  private final DocumentStore store;

  /** Two requests for one name would both find it unused. */
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

  public SavedResultEndpoints(ApiServices services, SavedResults saved) {
    this.services = services;
    this.saved = saved;
    store = saved.store();
  }

  public void handleList(Context context) {
    Requests.rejectQueryParameters(context);
    List<DocumentStore.Document> documents = store.listDocuments(SavedResults.DOCUMENT_PREFIX);
    // A refusal must precede the first byte.
    documents.forEach(ClientConnection.of(context).getMemory()::reserveDocument);
    JsonReplies.streamReply(
        context,
        Map.of(
            "savedResults",
            documents.stream()
                .flatMap(document -> findDescription(context, document).stream())
                .map(description ->
                    ResultDescription.removeFields(description, List.of("cut", "membership")))
                .iterator()));
  }

  public void handleGet(Context context)
      throws IOException, InterruptedException, ExecutionException {
    Requests.rejectQueryParameters(context);
    String name = Documents.readName(context);
    writeDescription(
        context,
        findDocument(name).orElseThrow(() -> Documents.createNotFoundError("saved result", name)));
  }

  /** Replies with the stored fields, and with {@link #TOKEN_DEPENDENT_FIELDS} from the rows. */
  private void writeDescription(Context context, DocumentStore.Document document)
      throws IOException, InterruptedException, ExecutionException {
    ObjectNode description = getDescription(context, document);
    if (description.has("item") || description.has("base")) {
      ClientConnection connection = ClientConnection.of(context);
      String resultId = SavedResults.getResultId(document);
      try (ResultStore.Lease lease = saved.findResult(resultId, connection);
          var session = services.workspace().openSession(connection)) {
        if (lease == null) {
          throw SavedResults.createExpiredError(resultId);
        }
        description.setAll(describeResult(context, lease, session).retain(TOKEN_DEPENDENT_FIELDS));
      }
    }
    JsonReplies.streamReply(context, description);
  }

  private ObjectNode describeResult(
      Context context, ResultStore.Lease lease, ResultWorkspace.Session session) {
    Disclosure disclosure = services.disclosure().getDisclosure(context);
    return ResultDescription.describeResult(
        lease, lease.getResult().applyDisclosure(disclosure), session);
  }

  public void handleDelete(Context context) throws InterruptedException, ExecutionException {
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

  public void releaseName(String name) {
    pendingNames.remove(name);
  }

  public void reserveName(String name) {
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

  public void handlePut(Context context)
      throws IOException, InterruptedException, ExecutionException {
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
      String documentName = SavedResults.DOCUMENT_PREFIX + name;
      if (existing.isPresent()) {
        ObjectNode description = getDescription(context, existing.get());
        SavedResults.StoredResult stored = SavedResults.decodeDocument(existing.get());
        boolean sameRows =
            stored.sourceResultId().equals(resultId)
                || SavedResults.getResultId(existing.get()).equals(resultId);
        if (sameRows
            && String.valueOf(view).equals(String.valueOf(stored.view()))
            && !needsScopeCheck(description, stored.sourceResultId())) {
          ClientConnection.of(context).awaitResult(store.confirmChanges());
          writeDescription(context, existing.get());
          return;
        }
        Validation.checkArgument(
            replace || sameRows,
            "saved result '%s' exists; choose another name, or replace it".formatted(name));
        checkEditable(context, description);
        if (sameRows) {
          writeDescription(context, changeView(context, existing.get(), stored, view));
          return;
        }
      }
      String savedAt = ResultDescription.formatCurrentTime();
      writeDescription(context, saveResult(context, documentName, resultId, null, savedAt, view));
    } finally {
      releaseName(name);
    }
  }

  /**
   * A site may have been absent from the first check. Only the retained source has the cut that its
   * repetition needs.
   */
  private boolean needsScopeCheck(JsonNode description, String sourceResultId) {
    return SavedScopes.isFlagged(description) && isRetained(sourceResultId);
  }

  private boolean isRetained(String resultId) {
    try (ResultStore.Lease lease = saved.results().findResult(resultId)) {
      return lease != null;
    }
  }

  /** Uses the source of {@code document} only for rules whose subsets are not stored. */
  private DocumentStore.Document changeView(
      Context context,
      DocumentStore.Document document,
      SavedResults.StoredResult stored,
      @Nullable JsonNode view)
      throws IOException, InterruptedException, ExecutionException {
    String sourceId = stored.sourceResultId();
    String savedAt = stored.description().path("savedAt").asString();
    try {
      return saveResult(
          context, document.name(), SavedResults.getResultId(document), document, savedAt, view);
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.RESULT_EXPIRED || !isRetained(sourceId)) {
        throw e;
      }
      return saveResult(context, document.name(), sourceId, document, savedAt, view);
    }
  }

  /** {@code previous} is the document whose view changes; null for new rows. */
  private DocumentStore.Document saveResult(
      Context context,
      String documentName,
      String resultId,
      DocumentStore.@Nullable Document previous,
      String savedAt,
      @Nullable JsonNode view)
      throws IOException, InterruptedException, ExecutionException {
    ClientConnection connection = ClientConnection.of(context);
    String sourceResultId =
        previous == null ? resultId : SavedResults.decodeDocument(previous).sourceResultId();
    // The view's matches and the measures of a saved result outlast a change of its view.
    String storedId = previous == null ? resultId : SavedResults.getResultId(previous);
    try (ResultStore.Lease lease = saved.findResult(resultId, connection);
        ResultStore.Lease retained = saved.results().findResult(sourceResultId);
        var session = services.workspace().openSession(connection)) {
      if (lease == null) {
        throw SavedResults.createExpiredError(resultId);
      }
      saved.checkReadable(services.disclosure(), context, resultId, lease);
      Result result = lease.getResult();
      ItemCatalog catalog =
          saved.selectCatalog(storedId, lease, services.scopes().catalogs().getCatalog().items());
      SavedView.StoredMatches viewMatches =
          view == null ? null : SavedView.resolveView(view, result, catalog);
      ObjectNode description =
          describeResult(context, lease, session)
              .remove(List.of("name", "resultId", "view"))
              .remove(TOKEN_DEPENDENT_FIELDS)
              .put("savedAt", savedAt);
      if (description.has("item")) {
        // Substitutes have no rows if the item's count is 0, which is a masked count.
        description.set(
            "itemsetCount",
            ResultDescription.describeResult(lease, result, session).path("itemsetCount"));
        description.put(
            "maskedItemsetCount", session.readPage(result, PageRequest.NO_ROWS).matchCount());
      }
      var unchecked =
          new SavedResults.StoredResult(
              SavedResults.FORMAT_VERSION,
              sourceResultId,
              description,
              Requests.findToken(context).map(SavedResultEndpoints::formatSerial).orElse(null),
              view,
              viewMatches,
              null,
              null,
              null);
      checkLimits(documentName, Documents.encodeContent(unchecked).length);
      byte[] measures =
          new ViewMeasures(services, context, saved, session)
              .encodeAdditions(storedId, lease, retained, view, catalog);
      ItemsetTable subsets = countSubsets(context, session, result, view, catalog);
      SettingRange settings = findPermittedSettings(context, resultId, result, retained, subsets);
      // Releases up to 0.5.0 read only this flag.
      SavedScopes.updateFlag(services.disclosure(), context, description, settings);
      SavedResults.StoredResult stored = unchecked.withPermittedSettings(settings);
      if (subsets == null) {
        Optional<DocumentStore.Document> source = saved.findDocument(resultId);
        if (source.isPresent() && measures.length == 0) {
          int measureBytes = SavedResults.decodeDocument(source.get()).getMeasureBytes();
          return store
              .copyDocument(
                  source.get(),
                  documentName,
                  Documents.encodeContent(stored.withMeasureBytes(measureBytes)))
              .get();
        }
        if (Documents.isSavedResultId(resultId)) {
          return saved.replaceMeasures(
              source.orElseThrow(() -> SavedResults.createExpiredError(resultId)),
              stored,
              measures);
        }
      } else if (previous != null && measures.length == 0) {
        measures = saved.readMeasureBytes(previous, connection);
      }
      // The store reads the leased rows until it completes, even if the client disconnects.
      return store
          .saveDocument(
              documentName,
              Documents.encodeContent(stored.withMeasureBytes(measures.length)),
              new SequenceInputStream(
                  new ByteArrayInputStream(measures),
                  ResultArchive.encodeResult(result, subsets, session.findViewMatches(result))))
          .get();
    }
  }

  /** Returns the subsets to store with {@code result}, or null if it needs none from the sites. */
  private @Nullable ItemsetTable countSubsets(
      Context context,
      ResultWorkspace.Session session,
      Result result,
      @Nullable JsonNode view,
      ItemCatalog catalog) {
    var counter =
        new SubsetCounter(
            services, context, Disclosure.UNRESTRICTED, QueryParameters.DEFAULT_TIMEOUT);
    if (result.subsetSource() instanceof Result.SiteSubsets) {
      // An earlier save of this result has only the subsets that it could count for its view.
      return findSubsets(session, result, PageRequest.NO_ROWS, counter, false)
          .or(() -> findViewSubsets(session, result, view, catalog, counter))
          .orElseGet(() ->
              new ItemsetTable(
                  result.rows().itemNames(), new int[1], new int[0], new long[0], null));
    }
    if (result.subsetSource() != null && SavedView.hasRules(view)) {
      var _ = findViewSubsets(session, result, view, catalog, counter);
    }
    return null;
  }

  /**
   * A saved result keeps its range, unless that hides it and its source can be checked again.
   *
   * @param subsets null if the sites have counted none
   */
  private @Nullable SettingRange findPermittedSettings(
      Context context,
      String resultId,
      Result result,
      ResultStore.@Nullable Lease retained,
      @Nullable ItemsetTable subsets) {
    DisclosurePolicy policy = services.disclosure();
    if (Documents.isSavedResultId(resultId)) {
      SavedResults.StoredResult stored = saved.readStoredResult(resultId);
      SavedScopes.updateFlag(policy, context, stored.description(), stored.findPermittedSettings());
      if (retained == null || !SavedScopes.isFlagged(stored.description())) {
        return stored.findPermittedSettings();
      }
      if (result.hasSubsetIntervals()) {
        return stored.findPermittedSettings();
      }
    }
    if (Requests.findToken(context).isEmpty()) {
      return null;
    }
    SettingRange range =
        SavedScopes.findPermittedSettings(policy, context, requireNonNull(retained));
    return result.subsetSource() instanceof Result.SiteSubsets sites
            && requireNonNull(subsets).hasIntervals()
        ? range.intersect(SavedScopes.findSettingsOfSubsets(policy, context, sites))
        : range;
  }

  /** Fails if {@code view} is one of rules that are refused, because it could never be read. */
  private static Optional<ItemsetTable> findViewSubsets(
      ResultWorkspace.Session session,
      Result result,
      @Nullable JsonNode view,
      ItemCatalog catalog,
      SubsetCounter counter) {
    return view == null
        ? Optional.empty()
        : findSubsets(
            session, result, SavedView.readRows(view, catalog), counter, SavedView.hasRules(view));
  }

  /** Unless {@code required}, returns nothing if the rules of {@code rows} are refused. */
  private static Optional<ItemsetTable> findSubsets(
      ResultWorkspace.Session session,
      Result result,
      PageRequest rows,
      SubsetCounter counter,
      boolean required) {
    try {
      return Optional.of(session.selectWithSubsets(result, rows, counter).getSource().getTable());
    } catch (BordermineException e) {
      if (required
          || (e.getCode() != ErrorCode.RESULT_TOO_LARGE
              && e.getCode() != ErrorCode.RESULT_EXPIRED)) {
        throw e;
      }
      return Optional.empty();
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
                "saved result '%s' has a lower threshold or a smaller scope than an analyst token may use"
                    .formatted(context.pathParam("name"))));
  }

  /** Below the lowest permitted threshold, even the number of itemsets reveals small counts. */
  private Optional<ObjectNode> findDescription(Context context, DocumentStore.Document document) {
    Disclosure disclosure = services.disclosure().getDisclosure(context);
    ClientConnection.of(context).getMemory().reserveDocument(document);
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
    JsonNode maskedItemsetCount = description.remove("maskedItemsetCount");
    if (maskedItemsetCount != null && !disclosure.equals(Disclosure.UNRESTRICTED)) {
      description.set("itemsetCount", maskedItemsetCount);
    }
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
    if (!permitted
        || SavedScopes.isHidden(
            services.disclosure(), context, description, stored.findPermittedSettings())) {
      return Optional.empty();
    }
    SavedScopes.updateFlag(
        services.disclosure(), context, description, stored.findPermittedSettings());
    return Optional.of(description);
  }
}
