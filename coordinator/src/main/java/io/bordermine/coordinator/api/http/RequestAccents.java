package io.bordermine.coordinator.api.http;

import io.bordermine.core.TextNormalization;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Composes the accents of a request's text, in a cluster whose sites do that for their baskets. */
public final class RequestAccents {
  private static final String ATTRIBUTE = "composesAccents";

  private RequestAccents() {}

  /** Makes {@link RequestParameters} compose the requests of {@code handler}. */
  public static Handler composeRequests(Handler handler) {
    return context -> {
      context.attribute(ATTRIBUTE, true);
      handler.handle(context);
    };
  }

  public static String composeText(Context context, String text) {
    return context.attribute(ATTRIBUTE) == null ? text : TextNormalization.composeAccents(text);
  }

  /** Returns {@code json} itself if nothing changes. */
  static JsonNode composeJson(Context context, JsonNode json) {
    return context.attribute(ATTRIBUTE) == null ? json : composeNode(json);
  }

  private static JsonNode composeNode(JsonNode json) {
    if (isComposed(json)) {
      return json;
    }
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    if (json.isString()) {
      return nodes.stringNode(TextNormalization.composeAccents(json.asString()));
    } else if (json.isArray()) {
      return nodes.arrayNode().addAll(json.valueStream().map(RequestAccents::composeNode).toList());
    }
    ObjectNode object = nodes.objectNode();
    json.forEachEntry(
        (name, value) -> object.set(TextNormalization.composeAccents(name), composeNode(value)));
    return object;
  }

  private static boolean isComposed(JsonNode json) {
    return json.isString()
        ? isComposed(json.asString())
        : json.propertyNames().stream().allMatch(RequestAccents::isComposed)
            && json.valueStream().allMatch(RequestAccents::isComposed);
  }

  private static boolean isComposed(String text) {
    return TextNormalization.composeAccents(text).equals(text);
  }
}
