package io.bordermine.client;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends the requests that could undo another write if they arrived late. Each has a fence, with
 * which the site refuses it in that case.
 */
record SiteWrites(BordermineClient client, String site, Duration retryTimeout) {
  /** A client without a retry timeout must still get past a concurrent write. */
  private static final int MIN_ATTEMPT_COUNT = 5;

  /** Each lifts a refusal that a node of release 0.5.0 lacks, and such a node refuses the name. */
  private static final List<String> NEW_FLAGS = List.of("allowEmptyDates", "allDates", "reinstate");

  /** Takes the path below the site's. A dry run and a staged part need no fence. */
  <T> T sendWrite(
      String method,
      String subpath,
      Map<String, ?> parameters,
      @Nullable RequestBody body,
      @Nullable Long loadId,
      Class<T> replyType) {
    if (isSet(parameters, "dryRun") || isSet(parameters, "stage")) {
      return sendRequest(method, subpath, parameters, body, replyType);
    }
    // Fails for an invalid argument before any request.
    var _ = createRequest(method, subpath, parameters, body);
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    for (int attempt = 1; ; attempt++) {
      Map<String, Object> fenced = new TreeMap<>(parameters);
      fetchFence(loadId).ifPresent(fence -> fenced.put("fence", fence));
      try {
        return sendRequest(method, subpath, fenced, body, replyType);
      } catch (BordermineException e) {
        if (e.getCode() != ErrorCode.STALE_FENCE && !refusesParameter(e, "fence")) {
          throw e;
        }
        if (attempt >= MIN_ATTEMPT_COUNT && System.nanoTime() - deadlineNanos >= 0) {
          throw new BordermineException(
              ErrorCode.UNAVAILABLE,
              "other clients have written to the same dates during each of %d attempts"
                  .formatted(attempt));
        }
      }
    }
  }

  /** Sends a request without a fence. */
  <T> T sendRequest(
      String method,
      String subpath,
      Map<String, ?> parameters,
      @Nullable RequestBody body,
      Class<T> replyType) {
    try {
      return client.callSite(
          site,
          createRequest(method, subpath, parameters, body),
          reply -> Json.MAPPER.readValue(reply.readAllBytes(), replyType));
    } catch (BordermineException e) {
      Map<String, ?> known = new TreeMap<>(parameters);
      if (!known.keySet().removeIf(name -> NEW_FLAGS.contains(name) && refusesParameter(e, name))) {
        throw e;
      }
      return sendRequest(method, subpath, known, body, replyType);
    }
  }

  private ApiRequest createRequest(
      String method, String subpath, Map<String, ?> parameters, @Nullable RequestBody body) {
    return ApiRequest.create(
        method, BordermineClient.getSitePath(site) + subpath, parameters, body);
  }

  boolean issuesFences() {
    return fetchFence(null).isPresent();
  }

  /** A node of release 0.5.0 issues none. */
  private Optional<String> fetchFence(@Nullable Long loadId) {
    try {
      Map<String, ?> parameters = loadId == null ? Map.of() : Map.of("loadId", loadId);
      return sendRequest("GET", "/fence", parameters, null, JsonNode.class)
          .path("fence")
          .stringValueOpt();
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static boolean isSet(Map<String, ?> parameters, String flag) {
    return String.valueOf(parameters.get(flag)).equals("true");
  }

  static boolean refusesParameter(BordermineException failure, String name) {
    return String.valueOf(failure.getMessage()).startsWith("a parameter name is \"" + name + "\"");
  }
}
