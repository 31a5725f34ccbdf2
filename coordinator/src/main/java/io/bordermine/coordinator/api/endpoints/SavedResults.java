package io.bordermine.coordinator.api.endpoints;

import com.google.protobuf.ByteString;
import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.admission.ResourceLimit;
import io.bordermine.coordinator.api.disclosure.DisclosurePolicy;
import io.bordermine.coordinator.api.disclosure.SavedScopes;
import io.bordermine.coordinator.api.documents.Documents;
import io.bordermine.coordinator.api.documents.ScopeRequest;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultArchive;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.SettingRange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemView;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Finds retained results, and loads saved ones from their documents on demand. */
public record SavedResults(DocumentStore store, ResultStore results, ResourceLimit loads) {
  public static final String DOCUMENT_PREFIX = "saved-results/";

  /**
   * Version 1 has no author and no view, version 2 no {@code viewMatches}, and version 3 no
   * measures.
   */
  static final int FORMAT_VERSION = 4;

  /** The heap that a result takes is known only once it is loaded. */
  private static final int MAX_LOAD_COUNT = 4;

  /**
   * The content of a document, whose attachment has the rows.
   *
   * @param sourceResultId identifies a repeated request
   * @param authorSerial the serial of the token that saved it, if it had one
   * @param view the type of rows and the download parameters that clients show it with
   * @param viewMatches keeps the rows of {@code view} independent of later catalogs
   * @param measureBytes the size of the {@link SavedMeasures} that precede the rows, if any
   * @param maxDisclosedCount analysts may not read it at a higher setting; null if it was saved
   *     without a token, or by a release up to 0.5.0, which ignores the field
   * @param lowestDisclosedCount nor at a lower setting; null if there is no such limit
   */
  public record StoredResult(
      int version,
      String sourceResultId,
      ObjectNode description,
      @Nullable String authorSerial,
      @Nullable JsonNode view,
      SavedView.@Nullable StoredMatches viewMatches,
      @Nullable Integer measureBytes,
      @Nullable Long maxDisclosedCount,
      @Nullable Long lowestDisclosedCount) {
    int getMeasureBytes() {
      return measureBytes == null ? 0 : measureBytes;
    }

    StoredResult withMeasureBytes(int byteCount) {
      return new StoredResult(
          version,
          sourceResultId,
          description,
          authorSerial,
          view,
          viewMatches,
          byteCount,
          maxDisclosedCount,
          lowestDisclosedCount);
    }

    @Nullable SettingRange findPermittedSettings() {
      return maxDisclosedCount == null
          ? null
          : new SettingRange(
              lowestDisclosedCount == null ? 1 : lowestDisclosedCount, maxDisclosedCount);
    }

    public StoredResult withPermittedSettings(@Nullable SettingRange range) {
      return new StoredResult(
          version,
          sourceResultId,
          description,
          authorSerial,
          view,
          viewMatches,
          measureBytes,
          range == null ? null : range.highest(),
          range == null ? null : range.lowest());
    }

    public StoredResult {
      view = view == null || view.isNull() ? null : view;
    }
  }

  public SavedResults(DocumentStore store, ResultStore results) {
    this(store, results, new ResourceLimit(MAX_LOAD_COUNT, "concurrent loads of saved results"));
  }

  public static StoredResult decodeDocument(DocumentStore.Document document) {
    return Documents.decodeContent(
        document, StoredResult.class, StoredResult::version, FORMAT_VERSION);
  }

  static ObjectNode describeDocument(DocumentStore.Document document, StoredResult stored) {
    ObjectNode description =
        JsonMapper.shared()
            .createObjectNode()
            .put("name", document.name().substring(DOCUMENT_PREFIX.length()))
            .put("resultId", getResultId(document))
            .setAll(stored.description());
    return stored.view() == null
        ? description
        : description.set("view", SavedView.describeView(stored.view()));
  }

  public static String getResultId(DocumentStore.Document document) {
    return Documents.SAVED_RESULT_ID_PREFIX + document.id();
  }

  /**
   * Returns the id of the result that is saved as {@code name}, or fails with {@code NOT_FOUND}.
   */
  String getResultId(String name) {
    return getResultId(
        store
            .findDocument(DOCUMENT_PREFIX + name)
            .orElseThrow(() -> Documents.createNotFoundError("saved result", name)));
  }

  /** Returns a document that has the rows of {@code resultId}. */
  Optional<DocumentStore.Document> findDocument(String resultId) {
    return store.listDocuments(DOCUMENT_PREFIX).stream()
        .filter(saved ->
            resultId.equals(
                Documents.isSavedResultId(resultId)
                    ? getResultId(saved)
                    : Documents.readField(saved, "sourceResultId")))
        .findFirst();
  }

  /** Fails with {@code PERMISSION_DENIED} unless the token may read the result of {@code lease}. */
  void checkReadable(
      DisclosurePolicy policy, Context context, String resultId, ResultStore.Lease lease) {
    if (!Documents.isSavedResultId(resultId)) {
      SavedScopes.checkSource(policy, context, lease);
    } else if (!policy.getDisclosure(context).equals(Disclosure.UNRESTRICTED)) {
      SavedScopes.checkVisible(
          policy, context, lease, readStoredResult(resultId).findPermittedSettings());
    }
  }

  StoredResult readStoredResult(String resultId) {
    return decodeDocument(findDocument(resultId).orElseThrow(() -> createExpiredError(resultId)));
  }

  /** Returns the catalog that filters and names the rows of the result {@code resultId}. */
  ItemCatalog selectCatalog(String resultId, ResultStore.Lease lease, ItemCatalog currentCatalog) {
    Result result = lease.getResult();
    ItemCatalog catalog =
        result.view().catalog().hasLevelValues()
            ? result.view().catalog()
            : addItemGroups(currentCatalog, lease.getDescription());
    if (!Documents.isSavedResultId(resultId)) {
      return catalog;
    }
    if (catalog.lacksEmptyCategories()) {
      String level =
          JsonMapper.shared().readTree(lease.getDescription()).at("/scope/level").asString();
      if (currentCatalog.getLevelNames().contains(level)) {
        catalog = catalog.addEmptyCategories(currentCatalog.getLevel(level).values());
      }
    }
    SavedView.StoredMatches matches = readStoredResult(resultId).viewMatches();
    return matches == null
        ? catalog
        : catalog.withFixedMatches(matches.decodeMatches(result.rows().itemNames()));
  }

  /** Parses {@code description}, with its whole cut, only if it may have item groups. */
  private static ItemCatalog addItemGroups(ItemCatalog catalog, String description) {
    if (!description.contains("\"itemGroups\"")) {
      return catalog;
    }
    JsonNode groups = JsonMapper.shared().readTree(description).at("/scope/itemGroups");
    return groups.isObject()
        ? catalog.withGroups(new ItemView(null, ScopeRequest.readItemGroups(groups)))
        : catalog;
  }

  static BordermineException createExpiredError(String resultId) {
    return new BordermineException(
        ErrorCode.RESULT_EXPIRED,
        "result '%s' %s"
            .formatted(
                resultId,
                Documents.isSavedResultId(resultId)
                    ? "was deleted or replaced"
                    : "has expired or its coordinator has stopped; repeat the query"));
  }

  /** Returns null if the result has expired, was deleted or never existed. */
  ResultStore.@Nullable Lease findResult(String resultId, ClientConnection connection)
      throws IOException, InterruptedException, ExecutionException {
    if (!Documents.isSavedResultId(resultId)) {
      // The sets of watches are in the same store, under ids without an underscore.
      return resultId.contains("_") ? results.findResult(resultId) : null;
    }
    connection.awaitResult(store.confirmLeadership());
    Optional<DocumentStore.Document> document = findDocument(resultId);
    if (document.isEmpty()) {
      return null;
    }
    connection.getMemory().reserveDocument(document.get());
    // The description changes with the version.
    String cacheId = resultId + "." + document.get().version();
    ResultStore.Lease loaded = results.findResult(cacheId);
    if (loaded != null) {
      return loaded;
    }
    try (var load = loads.createReservation(connection)) {
      load.resize(1);
      StoredResult stored = decodeDocument(document.get());
      int measureBytes = stored.getMeasureBytes();
      return results.cacheResult(
          cacheId,
          describeDocument(document.get(), stored).toString(),
          connection.getClientId(),
          ResultArchive.openResult(() -> openArchive(document.get(), measureBytes)),
          connection.getMemory()::addBytes);
    }
  }

  SavedMeasures readMeasures(String resultId, ClientConnection connection) {
    byte[] bytes =
        readMeasureBytes(
            findDocument(resultId).orElseThrow(() -> createExpiredError(resultId)), connection);
    try {
      return bytes.length == 0 ? SavedMeasures.NONE : SavedMeasures.decodeMeasures(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] readMeasureBytes(DocumentStore.Document document, ClientConnection connection) {
    int byteCount = decodeDocument(document).getMeasureBytes();
    if (byteCount == 0) {
      return new byte[0];
    }
    // An itemset takes at least 10 bytes there.
    connection.getMemory().addBytes(SiteMeasures.BYTES_PER_ROW / 10 * byteCount);
    try (InputStream input = openAttachment(document)) {
      return input.readNBytes(byteCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stores {@code document} again with the same id and rows, but with other {@code measures}. */
  DocumentStore.Document replaceMeasures(
      DocumentStore.Document document, StoredResult stored, byte[] measures)
      throws IOException, InterruptedException, ExecutionException {
    var replacement =
        new DocumentStore.Document(
            document.name(),
            document.version(),
            document.id(),
            ByteString.copyFrom(Documents.encodeContent(stored.withMeasureBytes(measures.length))),
            UUID.randomUUID().toString());
    try (InputStream rows = openArchive(document, decodeDocument(document).getMeasureBytes())) {
      return store
          .restoreDocument(
              replacement,
              new SequenceInputStream(new ByteArrayInputStream(measures), rows),
              /* replace= */ true)
          .get();
    }
  }

  private InputStream openArchive(DocumentStore.Document document, int measureBytes) {
    InputStream input = openAttachment(document);
    try {
      input.skipNBytes(measureBytes);
      return input;
    } catch (IOException e) {
      try (input) {
        throw new UncheckedIOException(e);
      } catch (IOException closeFailure) {
        throw new UncheckedIOException(closeFailure);
      }
    }
  }

  private InputStream openAttachment(DocumentStore.Document document) {
    try {
      return store.openAttachment(document).join();
    } catch (CompletionException e) {
      throw findDocument(getResultId(document)).isEmpty()
          ? createExpiredError(getResultId(document))
          : e;
    }
  }
}
