package io.bordermine.coordinator.api;

import io.bordermine.coordinator.CatalogStore;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Serves {@code /v1/catalog}. The catalog is stored as gzipped JSON. */
final class CatalogEndpoints {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_BODY_BYTES = 16 << 20;

  private record StoredCatalog(int version, List<ItemCatalog.Item> items) {}

  private final CatalogStore store;
  private byte[] decodedBytes = {};
  private ItemCatalog decoded = ItemCatalog.EMPTY;

  CatalogEndpoints(CatalogStore store) {
    this.store = store;
  }

  synchronized ItemCatalog getCatalog() {
    byte[] bytes = store.getCatalog();
    if (!Arrays.equals(bytes, decodedBytes)) {
      decoded = bytes.length == 0 ? ItemCatalog.EMPTY : decodeCatalog(bytes);
      decodedBytes = bytes;
    }
    return decoded;
  }

  void handleGet(Context context) {
    Requests.rejectQueryParameters(context);
    context.json(Map.of("items", getCatalog().getItems()));
  }

  void handlePut(Context context) throws IOException, InterruptedException, ExecutionException {
    RequestParameters parameters = RequestParameters.readBody(context, MAX_BODY_BYTES);
    List<ItemCatalog.Item> items = new ArrayList<>();
    for (JsonNode item : parameters.getRequiredArray("items")) {
      items.add(readItem("items[" + items.size() + "]", item));
    }
    parameters.rejectUnknownNames();
    List<ItemCatalog.Item> distinctItems = new ItemCatalog(items).getItems();
    ClientConnection.of(context).awaitResult(store.saveCatalog(encodeCatalog(distinctItems)));
    context.json(Map.of("itemCount", distinctItems.size()));
  }

  private static ItemCatalog.Item readItem(String description, JsonNode json) {
    RequestParameters fields = new RequestParameters(description, json);
    var item =
        new ItemCatalog.Item(
            fields.findText("code").orElse(""),
            fields.findText("name").orElse(null),
            fields.findText("category").orElse(null));
    fields.rejectUnknownNames();
    // A numeric code may have lost leading zeros.
    if (item.code().isEmpty() || !json.path("code").isString()) {
      throw Validation.createError(description + ".code must be a non-empty string");
    }
    return item;
  }

  private static byte[] encodeCatalog(List<ItemCatalog.Item> items) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      JsonMapper.shared().writeValue(output, new StoredCatalog(FORMAT_VERSION, items));
    }
    return bytes.toByteArray();
  }

  private static ItemCatalog decodeCatalog(byte[] bytes) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      StoredCatalog stored = JsonMapper.shared().readValue(input, StoredCatalog.class);
      if (stored.version() != FORMAT_VERSION) {
        throw new IOException("unsupported catalog format version " + stored.version());
      }
      return new ItemCatalog(stored.items());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
