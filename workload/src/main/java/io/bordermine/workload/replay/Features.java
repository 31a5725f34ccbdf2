package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.workload.generator.Chain;
import java.util.List;
import java.util.Map;

/** The request fields that a cluster accepts. A replay omits what an older release lacks. */
public record Features(boolean convergedAnswers, boolean heartbeats, boolean scopes) {
  static final Features NONE = new Features(false, false, false);

  public static Features detectFeatures(BordermineClient client) {
    return new Features(
        acceptsField(client, "stopWhenConverged", true),
        acceptsField(client, "heartbeats", true),
        acceptsField(client, "scope", Map.of("sites", List.of(Chain.formatSiteId(0)))));
  }

  private static boolean acceptsField(BordermineClient client, String name, Object value) {
    try {
      client.runQuery(Map.of("minSupport", 1, "timeoutMs", 1, name, value), _ -> {});
      return true;
    } catch (BordermineException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        return false;
      }
      if (e.getCode() == ErrorCode.TIMEOUT || e.getCode() == ErrorCode.SITE_UNREACHABLE) {
        return true;
      }
      throw e;
    }
  }
}
