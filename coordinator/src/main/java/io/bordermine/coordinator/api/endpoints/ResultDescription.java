package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.api.delivery.PageRequest;
import io.bordermine.coordinator.api.delivery.ResultWorkspace;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.CountInterval;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.core.analysis.SubstituteQuery;
import io.bordermine.core.analysis.Substitutes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The fields of an answer that exports and saved results repeat. */
final class ResultDescription {
  private ResultDescription() {}

  /** Returns the text that is retained with a result. */
  static String encodeFields(boolean exact, JsonNode selection, Map<String, Object> answerFields) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("status", exact ? "exact" : "approximate");
    fields.put("answeredAt", formatCurrentTime());
    fields.put("query", selection);
    fields.putAll(answerFields);
    fields.remove("cutAgeMs");
    // A tree of the whole cut would double the cost of each answer's description.
    return fields.containsKey("base")
        ? removeFields(JsonMapper.shared().valueToTree(fields), List.of("cutAgeMs")).toString()
        : JsonMapper.shared().writeValueAsString(fields);
  }

  /**
   * Returns the retained fields, and those that depend on what the client may see of the result.
   */
  static ObjectNode describeResult(
      ResultStore.Lease lease, Result disclosed, ResultWorkspace.Session session) {
    ObjectNode fields = JsonMapper.shared().readValue(lease.getDescription(), ObjectNode.class);
    fields.remove("maskedItemsetCount");
    Map<String, Object> size =
        fields.has("item")
            ? describeSubstitutes(
                disclosed,
                SubstitutesEndpoint.readPage(
                    session,
                    disclosed,
                    fields.path("item").asString(),
                    PageRequest.NO_ROWS,
                    new SubstituteQuery(null, SubstituteQuery.Key.COUNT, SortOrder.ASC, 0, 0)),
                fields.has("converged"))
            : describeSize(disclosed, session.readPage(disclosed, PageRequest.NO_ROWS));
    return fields.setAll(JsonMapper.shared().<ObjectNode>valueToTree(size));
  }

  /** Like {@link #describeSize}, for a search for substitutes. */
  static Map<String, Object> describeSubstitutes(
      Result result, Substitutes page, boolean approximate) {
    Map<String, Object> fields = new LinkedHashMap<>();
    CountInterval count = page.targetCount();
    fields.put("itemBasketCount", count.computeWidth() == 0 ? count.lowerBound() : count);
    fields.put("itemsetCount", page.matchCount());
    fields.put("hasIntervals", page.hasIntervals());
    if (approximate) {
      fields.put("unlistedUpperBound", result.unlistedUpperBound());
    }
    return fields;
  }

  /** Takes a {@code page} of {@code result} without further filters. */
  static Map<String, Object> describeSize(Result result, ResultWorkspace.Page page) {
    Map<String, Object> fields = new LinkedHashMap<>(Map.of("itemsetCount", page.matchCount()));
    if (page.comparison() != null) {
      fields.put("hasIntervals", page.comparison().hasIntervals());
    } else if (!result.rows().exact()) {
      fields.put(
          "unlistedUpperBound", Math.max(result.unlistedUpperBound(), page.omittedUpperBound()));
    }
    return fields;
  }

  /** Removes {@code names} from {@code fields}, and from its {@code base} if it has one. */
  static ObjectNode removeFields(ObjectNode fields, List<String> names) {
    if (fields.get("base") instanceof ObjectNode base) {
      base.remove(names);
    }
    return fields.remove(names);
  }

  static String formatCurrentTime() {
    return Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
