package io.bordermine.client;

import io.bordermine.core.Validation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The site groups or the saved results of a cluster. */
public final class NamedCollection {
  private final BordermineClient client;
  private final String path;
  private final String listField;

  NamedCollection(BordermineClient client, String path, String listField) {
    this.client = client;
    this.path = path;
    this.listField = listField;
  }

  public List<JsonNode> listEntries() {
    return client
        .callCoordinator(ApiRequest.createGet(path))
        .path(listField)
        .valueStream()
        .toList();
  }

  /** Throws {@code NOT_FOUND} if there is no entry {@code name}. */
  public JsonNode getEntry(String name) {
    return sendRequest("GET", name, null);
  }

  public JsonNode putEntry(String name, Map<String, ?> fields) {
    return sendRequest("PUT", name, RequestBody.ofJson(fields));
  }

  /** Returns whether the entry existed when the last attempt arrived. */
  public boolean deleteEntry(String name) {
    return sendRequest("DELETE", name, null).path("deleted").asBoolean();
  }

  private JsonNode sendRequest(String method, String name, @Nullable RequestBody body) {
    return client.callCoordinator(
        new ApiRequest(
            method, path + "/" + ApiRequest.encodeComponent(Validation.checkName(name)), body));
  }
}
