package io.bordermine.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Surrogates;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent request, independent of the node that serves it.
 *
 * @param target the encoded path and query string
 */
public record ApiRequest(String method, String target, @Nullable RequestBody body) {
  public static ApiRequest createGet(String path) {
    return new ApiRequest("GET", path, null);
  }

  /** Creates a GET request. A parameter whose value is a collection is repeated. */
  public static ApiRequest createGet(String path, Map<String, ?> parameters) {
    return create("GET", path, parameters, null);
  }

  static ApiRequest create(
      String method, String path, Map<String, ?> parameters, @Nullable RequestBody body) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    parameters.forEach((name, value) -> {
      for (Object element : value instanceof Collection<?> values ? values : List.of(value)) {
        query.add(name + "=" + encodeComponent(element.toString()));
      }
    });
    return new ApiRequest(method, path + query, body);
  }

  public static ApiRequest createPost(String path, Map<String, ?> fields) {
    return new ApiRequest("POST", path, RequestBody.ofJson(fields));
  }

  /** Percent-encodes a path segment or a parameter value. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(Surrogates.checkPaired("an id, name or parameter", text), UTF_8)
        .replace("+", "%20");
  }
}
