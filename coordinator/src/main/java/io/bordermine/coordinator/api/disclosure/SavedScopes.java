package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.documents.ScopeRequest;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.PlanScope;
import io.javalin.http.Context;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Hides a saved result from analysts if its scope would let them isolate a few baskets. */
public final class SavedScopes {
  private static final String FLAG_NAME = "administratorOnly";

  private SavedScopes() {}

  /**
   * Flags the {@code description} of an administrator's result unless its scopes are permitted both
   * now and at their cuts.
   *
   * @param source the retained result that is being saved
   */
  public static void flagSmallScope(
      DisclosurePolicy policy, Context context, ObjectNode description, ResultStore.Lease source) {
    description.remove(FLAG_NAME);
    if (policy.getDisclosure(context).equals(policy.getStrictestDisclosure(context))) {
      return;
    }
    if (!permitsSource(policy, context, description, source)) {
      description.put(FLAG_NAME, true);
    }
  }

  /** Denies an analyst the retained result of an administrator that a save would flag. */
  public static void checkSource(
      DisclosurePolicy policy, Context context, ResultStore.Lease source) {
    if ((source.isUnmasked() || !source.listUncheckedScopes().isEmpty())
        && !policy.getDisclosure(context).equals(Disclosure.UNRESTRICTED)
        && !permitsSource(
            policy, context, JsonMapper.shared().readTree(source.getDescription()), source)) {
      throw createDenial();
    }
  }

  private static boolean permitsSource(
      DisclosurePolicy policy, Context context, JsonNode description, ResultStore.Lease source) {
    return !source.isUnmasked()
        && Stream.of(description, description.path("base"))
            .allMatch(answer -> permitsAnalysts(policy, context, answer))
        && source.listUncheckedScopes().stream()
            .allMatch(unchecked -> {
              QueryEngine.AnsweredCut cut = unchecked.getCut();
              return policy.permitsAnalysts(context, unchecked.scope(), cut.cut(), cut);
            });
  }

  private static boolean permitsAnalysts(
      DisclosurePolicy policy, Context context, JsonNode answer) {
    if (!answer.has("scope")) {
      return true;
    }
    ScopeRequest request = ScopeRequest.readField(new RequestParameters("answer", answer), "scope");
    if ((request.sites() != null && request.toPredicate().limitsTags())
        || !request.toItemView().groups().isEmpty()) {
      return false;
    }
    Map<String, SitePosition> positions = new TreeMap<>();
    answer
        .path("cut")
        .forEachEntry(
            (site, sequence) -> positions.put(site, new SitePosition(sequence.asLong(), 0, 0, 0)));
    // A site group may have changed since the answer, whose cut names exactly its sites.
    var scope =
        new QueryEngine.Scope(
            request.sites() == null && request.siteGroup() == null ? Set.of() : positions.keySet(),
            new PlanScope(request.toPredicate(), null),
            true);
    return policy.permitsAnalysts(context, scope, new Cut(positions), null);
  }

  public static boolean isFlagged(JsonNode description) {
    return description.has(FLAG_NAME);
  }

  public static boolean isHidden(JsonNode description, Disclosure disclosure) {
    return isFlagged(description) && !disclosure.equals(Disclosure.UNRESTRICTED);
  }

  /** Fails with {@code PERMISSION_DENIED} if the result of {@code description} is hidden. */
  public static void checkVisible(JsonNode description, Disclosure disclosure) {
    if (isHidden(description, disclosure)) {
      throw createDenial();
    }
  }

  private static BordermineException createDenial() {
    return new BordermineException(
        ErrorCode.PERMISSION_DENIED,
        "the scope or rows of this result would let an analyst token isolate too few baskets");
  }
}
