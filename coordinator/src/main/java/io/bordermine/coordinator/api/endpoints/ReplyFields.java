package io.bordermine.coordinator.api.endpoints;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.api.documents.ResolvedScope;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.plan.BasketPredicate;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The JSON fields that several replies have in common. */
public final class ReplyFields {
  private record MembershipJson(long version, int siteCount, Map<String, Long> joinedVersions) {}

  private ReplyFields() {}

  static Map<String, Object> describeAnswer(Answer answer, ResolvedScope scope) {
    Map<String, Object> fields =
        describeCut(answer.cut(), answer.cutTimeMillis(), scope.selectMembers(answer.membership()));
    fields.putAll(scope.describeScope());
    fields.put("basketCount", answer.basketCount());
    fields.put("minCount", answer.minCount());
    fields.put("laggingSites", answer.laggingSites());
    fields.put("unreachableSites", answer.unreachableSites());
    BasketPredicate predicate = scope.engineScope().baskets().predicate();
    // With tags, the list would tell an analyst at which sites a tag occurs.
    if (predicate.limitsDates() && !predicate.limitsTags()) {
      fields.put("sitesWithoutBaskets", answer.emptySites());
    }
    CountInterval baskets = answer.getBasketCountBounds(scope.engineScope());
    if (baskets.computeWidth() > 0) {
      fields.put("basketCountBounds", baskets);
    }
    if (!answer.isExact()) {
      fields.put("converged", answer.converged());
    }
    return fields;
  }

  public static Map<String, Object> describeCut(
      Cut cut, long cutTimeMillis, Membership membership) {
    Map<String, Long> sequences = new LinkedHashMap<>();
    Map<String, Long> joinedVersions = new LinkedHashMap<>();
    for (Membership.Member member : membership.members()) {
      sequences.put(member.site(), cut.getPosition(member.site()).sequence());
      if (member.joinedVersion() > 1) {
        joinedVersions.put(member.site(), member.joinedVersion());
      }
    }
    long ageMillis = Math.max(0, System.currentTimeMillis() - cutTimeMillis);
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("cut", sequences);
    fields.put("cutAgeMs", cutTimeMillis == 0 ? Optional.empty() : ageMillis);
    fields.put(
        "membership", new MembershipJson(membership.version(), sequences.size(), joinedVersions));
    fields.put("basketCount", cut.getBasketCount());
    return fields;
  }
}
