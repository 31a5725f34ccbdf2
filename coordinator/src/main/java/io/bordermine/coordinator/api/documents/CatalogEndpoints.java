package io.bordermine.coordinator.api.documents;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.coordinator.api.admission.ClientConnection;
import io.bordermine.coordinator.api.http.JsonReplies;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.core.Validation;
import io.bordermine.core.WeakCache;
import io.bordermine.core.analysis.CatalogSearch;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code /v1/catalog} and the searches in it. */
public final class CatalogEndpoints {
  /** Version 1 has no {@code levels}. */
  private static final int FORMAT_VERSION = 2;

  private static final int MAX_BODY_BYTES = 32 << 20;
  private static final int MAX_LEVEL_COUNT = 32;
  private static final long DEFAULT_MATCH_COUNT = 20;
  private static final int MAX_MATCH_COUNT = 1000;

  private record StoredCatalog(int version, List<ItemCatalog.Item> items) {}

  /** A catalog and the version of its document, which is 0 if there is none. */
  public record VersionedCatalog(long version, ItemCatalog items) {}

  private final DocumentStore store;
  private final WeakCache<ItemCatalog, CatalogSearch> searches =
      new WeakCache<>(CatalogSearch::new);
  private VersionedCatalog decoded = new VersionedCatalog(0, ItemCatalog.EMPTY);

  /** A group that has lost changes uses their versions again, but not their ids. */
  private long decodedId;

  private @Nullable PreparedCatalog prepared;

  private record PreparedCatalog(long id, long version, ItemCatalog items) {
    boolean isOf(DocumentStore.Document document) {
      return id == document.id() && version == document.version();
    }
  }

  public CatalogEndpoints(DocumentStore store) {
    this.store = store;
  }

  public synchronized VersionedCatalog getCatalog() {
    Optional<DocumentStore.Document> current = store.findDocument(DocumentStore.CATALOG_NAME);
    // The store also has no catalog while its Raft server restarts.
    if (current.isEmpty() && LossNotice.findWarning(store).isPresent()) {
      decoded = new VersionedCatalog(0, ItemCatalog.EMPTY);
    }
    current
        .filter(document -> document.version() != decoded.version() || document.id() != decodedId)
        .ifPresent(document -> cacheCatalog(document, decodeOnce(document)));
    return decoded;
  }

  /**
   * Decodes the stored catalog, so that no query waits for that after an election. A follower's
   * store may be outdated, so the result is used only for the same document.
   */
  public void prepareCatalog() {
    store.findDocument(DocumentStore.CATALOG_NAME).ifPresent(this::decodeOnce);
  }

  private synchronized ItemCatalog decodeOnce(DocumentStore.Document document) {
    if (prepared == null || !prepared.isOf(document)) {
      prepared = new PreparedCatalog(document.id(), document.version(), decodeCatalog(document));
    }
    return prepared.items();
  }

  private synchronized void cacheCatalog(DocumentStore.Document document, ItemCatalog catalog) {
    decoded = new VersionedCatalog(document.version(), catalog);
    decodedId = document.id();
    prepared = new PreparedCatalog(document.id(), document.version(), catalog);
  }

  public static ItemCatalog decodeCatalog(DocumentStore.Document document) {
    return new ItemCatalog(
        Documents.decodeContent(
                document, StoredCatalog.class, StoredCatalog::version, FORMAT_VERSION)
            .items());
  }

  public void handleGet(Context context) {
    Requests.rejectQueryParameters(context);
    JsonReplies.streamReply(
        context, Map.of("items", describeItems(getCatalog().items().getItems().stream())));
  }

  public void handleLevels(Context context) {
    Requests.rejectQueryParameters(context);
    VersionedCatalog catalog = getCatalog();
    record LevelJson(String name, int valueCount) {}
    record Reply(long catalogVersion, int itemCount, List<LevelJson> levels) {}
    context.json(
        new Reply(
            catalog.version(),
            catalog.items().getItemCount(),
            catalog.items().getLevelNames().stream()
                .map(name ->
                    new LevelJson(name, catalog.items().getLevel(name).values().getItemCount()))
                .toList()));
  }

  public void handleSearch(Context context) {
    RequestParameters parameters = RequestParameters.readUrl(context);
    VersionedCatalog catalog = getCatalog();
    String text = parameters.findText("text").orElse("");
    Set<String> codes = Set.copyOf(parameters.getStrings("code"));
    ItemCatalog searched =
        parameters
            .findText("level")
            .map(level -> catalog.items().getLevel(level).values())
            .orElse(catalog.items());
    long limit = parameters.findLong("limit", 0, MAX_MATCH_COUNT).orElse(DEFAULT_MATCH_COUNT);
    parameters.rejectUnknownNames();
    List<ItemCatalog.Item> matches =
        searches.getValue(searched).findItems(text).stream()
            .filter(item -> codes.isEmpty() || codes.contains(item.code()))
            .toList();
    record Reply(long catalogVersion, int matchCount, Iterator<Map<String, Object>> items) {}
    JsonReplies.streamReply(
        context,
        new Reply(catalog.version(), matches.size(), describeItems(matches.stream().limit(limit))));
  }

  private static Iterator<Map<String, Object>> describeItems(Stream<ItemCatalog.Item> items) {
    return items
        .map(item -> {
          Map<String, Object> fields = new LinkedHashMap<>(Map.of("code", item.code()));
          fields.put("name", Optional.ofNullable(item.name()));
          fields.put("category", Optional.ofNullable(item.category()));
          if (!item.levels().isEmpty()) {
            fields.put("levels", new TreeMap<>(item.levels()));
          }
          return fields;
        })
        .iterator();
  }

  public void handlePut(Context context)
      throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readBody(context, MAX_BODY_BYTES);
    List<ItemCatalog.Item> items = new ArrayList<>();
    for (JsonNode item : parameters.getRequiredArray("items")) {
      items.add(readItem("items[" + items.size() + "]", item));
    }
    parameters.rejectUnknownNames();
    ItemCatalog catalog = new ItemCatalog(items);
    Validation.checkRange(
        "the number of levels", catalog.getLevelNames().size(), 0, MAX_LEVEL_COUNT);
    byte[] content = Documents.encodeContent(new StoredCatalog(FORMAT_VERSION, catalog.getItems()));
    DocumentStore.Document document =
        ClientConnection.of(context)
            .awaitResult(store.saveDocument(DocumentStore.CATALOG_NAME, content));
    cacheCatalog(document, catalog);
    record Reply(int itemCount, long catalogVersion) {}
    context.json(new Reply(catalog.getItemCount(), document.version()));
  }

  private static ItemCatalog.Item readItem(String description, JsonNode json) {
    RequestParameters fields = new RequestParameters(description, json);
    var item =
        new ItemCatalog.Item(
            fields.findText("code").orElse(""),
            fields.findText("name").orElse(null),
            fields.findText("category").orElse(null),
            fields
                .findField("levels")
                .map(levels -> readLevels(description + ".levels", levels))
                .orElse(Map.of()));
    fields.rejectUnknownNames();
    // A numeric code may have lost leading zeros.
    if (item.code().isEmpty() || !json.path("code").isString()) {
      throw Validation.createError(description + ".code must be a non-empty string");
    }
    return item;
  }

  private static Map<String, String> readLevels(String description, JsonNode json) {
    RequestParameters fields = new RequestParameters(description, json);
    Map<String, String> levels = new HashMap<>();
    for (String level : json.propertyNames()) {
      if (level.isBlank() || level.equals(ItemCatalog.CATEGORY_LEVEL)) {
        throw Validation.createError(
            "%s has the name '%s'; a level needs a name, and category is a field of the item"
                .formatted(description, level));
      }
      fields
          .findText(level)
          .filter(value -> !value.isEmpty())
          .ifPresent(value -> levels.put(level, value));
    }
    return levels;
  }
}
