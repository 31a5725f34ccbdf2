package io.bordermine.workload.oracle;

import java.time.LocalDate;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The baskets that a request counts, and the catalog level of their items. A null field does not
 * restrict. A site group is recorded as its sites.
 */
public record Scope(
    @Nullable Set<String> sites,
    @Nullable LocalDate fromDate,
    @Nullable LocalDate toDate,
    @Nullable String level) {
  public static final Scope DEFAULT = new Scope(null, null, null, null);

  public boolean includesSite(String site) {
    return sites == null || sites.contains(site);
  }

  public boolean includesBatch(BatchSource source, String site, String batchId) {
    return includesSite(site)
        && (fromDate == null || !source.getDate(site, batchId).isBefore(fromDate))
        && (toDate == null || !source.getDate(site, batchId).isAfter(toDate));
  }
}
