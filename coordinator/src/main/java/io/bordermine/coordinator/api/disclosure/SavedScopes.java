package io.bordermine.coordinator.api.disclosure;

import static java.util.Objects.requireNonNullElse;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.api.documents.ScopeRequest;
import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.coordinator.results.Disclosure;
import io.bordermine.coordinator.results.Result;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.coordinator.results.SettingRange;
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
 * Decides whether an analyst may read a retained or saved result. Each has the values of {@code
 * minDisclosedCount} that permit it, and every read compares those with the current setting.
 */
public final class SavedScopes {
  private static final String FLAG_NAME = "administratorOnly";

  private SavedScopes() {}

  /**
   * Returns the values of {@code minDisclosedCount} at which analysts may read the retained result
   * {@code source}. Its unchecked scopes must be permitted both now and at their cuts.
   */
  public static SettingRange findPermittedSettings(
      DisclosurePolicy policy, Context context, ResultStore.Lease source) {
    SettingRange range = source.getPermittedSettings();
    List<ResultStore.UncheckedScope> uncheckedScopes = source.listUncheckedScopes();
    if (range.equals(SettingRange.NONE) || uncheckedScopes.isEmpty()) {
      return range;
    }
    for (JsonNode answer : listAnswers(JsonMapper.shared().readTree(source.getDescription()))) {
      range =
          range.intersect(
              findScope(answer)
                  .map(scope ->
                      policy.findPermittedSettings(context, scope, readCut(answer), Set.of(), null))
                  .orElse(SettingRange.NONE));
    }
    for (ResultStore.UncheckedScope unchecked : uncheckedScopes) {
      if (!range.equals(SettingRange.NONE)) {
        range = range.intersect(checkAtCut(policy, context, unchecked));
      }
    }
    return range;
  }

  /** Does the same for counts of its subsets that have intervals, and so may lack any site. */
  public static SettingRange findSettingsOfSubsets(
      DisclosurePolicy policy, Context context, Result.SiteSubsets subsets) {
    long maskedCount = policy.getStrictestDisclosure(context).minDisclosedCount();
    if (!policy.getDisclosure(context).equals(Disclosure.UNRESTRICTED)) {
      return SettingRange.ofValue(maskedCount);
    }
    Cut cut = subsets.getCut().cut();
    return SettingRange.upTo(maskedCount)
        .intersect(
            policy.findPermittedSettings(
                context, subsets.scope(), cut, cut.positions().keySet(), null));
  }

  private static SettingRange checkAtCut(
      DisclosurePolicy policy, Context context, ResultStore.UncheckedScope unchecked) {
    QueryEngine.AnsweredCut cut = unchecked.baskets().getCut();
    return policy.findPermittedSettings(
        context, unchecked.baskets().scope(), cut.cut(), unchecked.partialSites(), cut);
  }

  /** Denies an analyst the retained result {@code source} unless the current setting permits it. */
  public static void checkSource(
      DisclosurePolicy policy, Context context, ResultStore.Lease source) {
    long minCount = policy.getDisclosure(context).minDisclosedCount();
    if (minCount > 1 && !findPermittedSettings(policy, context, source).permitsValue(minCount)) {
      throw createDenial();
    }
  }

  /**
   * Returns whether the token may not read a saved result.
   *
   * @param settings null if a local cluster or a release up to 0.5.0 has saved it
   */
  public static boolean isHidden(
      DisclosurePolicy policy,
      Context context,
      JsonNode description,
      @Nullable SettingRange settings) {
    long minCount = policy.getDisclosure(context).minDisclosedCount();
    if (minCount == 1) {
      return false;
    }
    if (settings != null) {
      return !settings.permitsValue(minCount);
    }
    if (isFlagged(description) || isApproximate(description)) {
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
    return permit.tryRenew();
  }

  /** Without its permitted settings, the mask of its bounds and the sites in them are unknown. */
  private static boolean isApproximate(JsonNode description) {
    return !description.path("status").asString().equals("exact");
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
      @Nullable SettingRange settings) {
    if (settings == null && !isApproximate(description)) {
      return;
    }
    description.remove(FLAG_NAME);
    long minCount = policy.getStrictestDisclosure(context).minDisclosedCount();
    if (!requireNonNullElse(settings, SettingRange.NONE).permitsValue(minCount)) {
      description.put(FLAG_NAME, true);
    }
  }

  public static boolean isFlagged(JsonNode description) {
    return description.has(FLAG_NAME);
  }

  /**
   * Fails with {@code PERMISSION_DENIED} if an analyst's saved result {@link #isHidden is hidden},
   * or has bounds of subsets that no check has covered.
   */
  public static void checkVisible(
      DisclosurePolicy policy,
      Context context,
      ResultStore.Lease saved,
      @Nullable SettingRange settings) {
    if (isHidden(policy, context, JsonMapper.shared().readTree(saved.getDescription()), settings)
        || (settings == null && saved.getResult().hasSubsetIntervals())) {
      throw createDenial();
    }
  }

  private static BordermineException createDenial() {
    return new BordermineException(
        ErrorCode.PERMISSION_DENIED,
        "the scope or rows of this result would let an analyst token isolate too few baskets");
  }
}
