package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.documents.ScopeRequest;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.PlanScope;
import io.javalin.http.Context;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Decides whether an analyst may read a retained or saved result. Each has the highest {@code
 * minDisclosedCount} that permits it, and every read compares that with the current setting.
 */
public final class SavedScopes {
  private static final String FLAG_NAME = "administratorOnly";

  private SavedScopes() {}

  /**
   * Returns the highest {@code minDisclosedCount} at which analysts may read the retained result
   * {@code source}. Its unchecked scopes must be permitted both now and at their cuts.
   */
  public static long findMaxDisclosedCount(
      DisclosurePolicy policy, Context context, ResultStore.Lease source) {
    long maxCount = source.getMaxDisclosedCount();
    List<ResultStore.UncheckedScope> uncheckedScopes = source.listUncheckedScopes();
    if (maxCount == 1 || uncheckedScopes.isEmpty()) {
      return maxCount;
    }
    for (JsonNode answer : listAnswers(JsonMapper.shared().readTree(source.getDescription()))) {
      maxCount =
          Math.min(
              maxCount,
              findScope(answer)
                  .map(scope ->
                      policy.findMaxDisclosedCount(context, scope, readCut(answer), Set.of(), null))
                  .orElse(1L));
    }
    for (ResultStore.UncheckedScope unchecked : uncheckedScopes) {
      maxCount = maxCount == 1 ? 1 : Math.min(maxCount, checkAtCut(policy, context, unchecked));
    }
    return maxCount;
  }

  /** Does the same for counts of its subsets that have intervals, and so may lack any site. */
  public static long findMaxCountOfSubsets(
      DisclosurePolicy policy, Context context, Result.SiteSubsets subsets) {
    long maskedCount = policy.getStrictestDisclosure(context).minDisclosedCount();
    if (!policy.getDisclosure(context).equals(Disclosure.UNRESTRICTED)) {
      return maskedCount;
    }
    Cut cut = subsets.getCut().cut();
    return Math.min(
        maskedCount,
        policy.findMaxDisclosedCount(
            context, subsets.scope(), cut, cut.positions().keySet(), null));
  }

  private static long checkAtCut(
      DisclosurePolicy policy, Context context, ResultStore.UncheckedScope unchecked) {
    QueryEngine.AnsweredCut cut = unchecked.baskets().getCut();
    return policy.findMaxDisclosedCount(
        context, unchecked.baskets().scope(), cut.cut(), unchecked.partialSites(), cut);
  }

  /** Denies an analyst the retained result {@code source} unless the current setting permits it. */
  public static void checkSource(
      DisclosurePolicy policy, Context context, ResultStore.Lease source) {
    long minCount = policy.getDisclosure(context).minDisclosedCount();
    if (minCount > 1 && minCount > findMaxDisclosedCount(policy, context, source)) {
      throw createDenial();
    }
  }

  /**
   * Returns whether the token may not read a saved result.
   *
   * @param maxDisclosedCount null if a local cluster or a release up to 0.5.0 has saved it
   */
  public static boolean isHidden(
      DisclosurePolicy policy,
      Context context,
      JsonNode description,
      @Nullable Long maxDisclosedCount) {
    long minCount = policy.getDisclosure(context).minDisclosedCount();
    if (minCount == 1) {
      return false;
    }
    if (maxDisclosedCount != null) {
      return minCount > maxDisclosedCount;
    }
    if (isFlagged(description)) {
      return true;
    }
    String key = description.path("resultId").asString() + "/" + minCount;
    if (policy.permittedResults.contains(key)) {
      return false;
    }
    boolean isPermitted =
        listAnswers(description).stream().allMatch(answer -> permitsNow(policy, context, answer));
    if (isPermitted) {
      policy.permittedResults.add(key);
    }
    return !isPermitted;
  }

  /** The windows at the cut of {@code answer} are gone, so this check reads the current ones. */
  private static boolean permitsNow(DisclosurePolicy policy, Context context, JsonNode answer) {
    Optional<QueryEngine.Scope> scope = findScope(answer);
    if (scope.isEmpty()) {
      return false;
    }
    Permit permit = policy.createAnalystPermit(context, scope.get());
    permit.checksSize = false;
    List<String> partialSites =
        answer.has("converged")
            ? Stream.of("laggingSites", "unreachableSites")
                .flatMap(field -> answer.path(field).valueStream())
                .map(JsonNode::asString)
                .toList()
            : List.of();
    return permit.tryRenew() && permit.selectWithheldSites(readCut(answer), partialSites).isEmpty();
  }

  private static List<JsonNode> listAnswers(JsonNode description) {
    return Stream.of(description, description.path("base")).filter(JsonNode::isObject).toList();
  }

  /** Returns nothing for a scope that analysts may never use. */
  private static Optional<QueryEngine.Scope> findScope(JsonNode answer) {
    if (!answer.has("scope")) {
      return Optional.of(QueryEngine.Scope.ALL);
    }
    ScopeRequest request = ScopeRequest.readField(new RequestParameters("answer", answer), "scope");
    if ((request.sites() != null && request.toPredicate().limitsTags())
        || !request.toItemView().groups().isEmpty()) {
      return Optional.empty();
    }
    // A site group may have changed since the answer, whose cut names exactly its sites.
    return Optional.of(
        new QueryEngine.Scope(
            request.sites() == null && request.siteGroup() == null
                ? Set.of()
                : readCut(answer).positions().keySet(),
            new PlanScope(request.toPredicate(), null),
            true));
  }

  private static Cut readCut(JsonNode answer) {
    Map<String, SitePosition> positions = new TreeMap<>();
    answer
        .path("cut")
        .forEachEntry(
            (site, sequence) -> positions.put(site, new SitePosition(sequence.asLong(), 0, 0, 0)));
    return new Cut(positions);
  }

  /** Sets or clears the field that shows whether the current setting hides a result. */
  public static void updateFlag(
      DisclosurePolicy policy,
      Context context,
      ObjectNode description,
      @Nullable Long maxDisclosedCount) {
    if (maxDisclosedCount == null) {
      return;
    }
    description.remove(FLAG_NAME);
    if (policy.getStrictestDisclosure(context).minDisclosedCount() > maxDisclosedCount) {
      description.put(FLAG_NAME, true);
    }
  }

  public static boolean isFlagged(JsonNode description) {
    return description.has(FLAG_NAME);
  }

  /** Fails with {@code PERMISSION_DENIED} if a saved result {@link #isHidden is hidden}. */
  public static void checkVisible(
      DisclosurePolicy policy,
      Context context,
      JsonNode description,
      @Nullable Long maxDisclosedCount) {
    if (isHidden(policy, context, description, maxDisclosedCount)) {
      throw createDenial();
    }
  }

  private static BordermineException createDenial() {
    return new BordermineException(
        ErrorCode.PERMISSION_DENIED,
        "the scope or rows of this result would let an analyst token isolate too few baskets");
  }
}
