package io.bordermine.coordinator.api.documents;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.results.ResultView;
import io.bordermine.core.Membership;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemsetFilter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/**
 * A scope whose site group and level have been looked up.
 *
 * @param catalog describes the scope's items, which are the values of its level if it has one
 * @param group the site group at that time, if the request names one
 * @param lossNoticeChangeCount that of the document store before the lookup
 */
public record ResolvedScope(
    ScopeRequest request,
    QueryEngine.Scope engineScope,
    ItemCatalog catalog,
    long catalogVersion,
    Optional<SiteGroupEndpoints.SiteGroup> group,
    long lossNoticeChangeCount) {
  public ResultView createView(ItemsetFilter filter, int topK) {
    return new ResultView(filter, catalog, topK);
  }

  /** Returns the fields with which a reply repeats the scope. */
  public Map<String, Object> describeScope() {
    Map<String, Object> fields = new LinkedHashMap<>();
    ObjectNode json = request.toJson();
    if (!json.isEmpty()) {
      fields.put("scope", json);
    }
    if (request.toItemView().replacesItems()) {
      fields.put("catalogVersion", catalogVersion);
    }
    return fields;
  }

  /** Returns the field that names the values which a category of {@code filter} has in part. */
  public Map<String, Object> describeMixedValues(ItemsetFilter filter) {
    Map<String, String> values = catalog.findMixedValues(filter);
    return values.isEmpty() ? Map.of() : Map.of("mixedValues", values);
  }

  public Membership selectMembers(Membership membership) {
    Set<String> sites = engineScope.sites();
    return sites.isEmpty()
        ? membership
        : new Membership(
            membership.version(),
            membership.members().stream().filter(member -> sites.contains(member.site())).toList());
  }
}
