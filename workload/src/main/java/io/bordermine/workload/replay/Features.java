package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.workload.generator.Chain;
import java.util.List;
import java.util.Map;

/** The request fields that a cluster accepts. A replay omits what an older release lacks. */
public record Features(
    boolean convergedAnswers, boolean heartbeats, boolean scopes, boolean treeResults) {
  static final Features NONE = new Features(false, false, false, true);

  public static Features detectFeatures(BordermineClient client) {
    return new Features(
        acceptsField(client, "stopWhenConverged", true),
        acceptsField(client, "heartbeats", true),
        acceptsField(client, "scope", Map.of("sites", List.of(Chain.formatSiteId(0)))),
        acceptsTreeFormat(client));
  }

  /** Returns the features of a replay that downloads NDJSON. */
  public Features withoutTreeResults() {
    return new Features(convergedAnswers, heartbeats, scopes, false);
  }

  /** A coordinator checks the parameters of a download before its result id. */
  private static boolean acceptsTreeFormat(BordermineClient client) {
    try {
      return client.downloadResult("none", Map.of("format", "tree"), _ -> true);
    } catch (BordermineException e) {
      return e.getCode() != ErrorCode.INVALID_ARGUMENT;
    }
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
