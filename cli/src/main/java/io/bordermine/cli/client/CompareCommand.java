package io.bordermine.cli.client;

import io.bordermine.cli.options.ScopeOptions;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.SortOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code compare}. */
@Command(
    name = "compare",
    sortOptions = false,
    description = {
      "Prints the counts of each itemset that is frequent in either of two scopes.",
      "The base scope has each field of the other, unless a --base option replaces it."
    })
public final class CompareCommand implements Runnable {
  @Mixin private SelectionOptions selection;

  @Option(
      names = "--base-sites",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "SITE",
      description = "Compare with these sites.")
  private @Nullable List<String> sites;

  @Option(
      names = "--base-site-group",
      paramLabel = "NAME",
      description = "Compare with the sites of this group.")
  private @Nullable String siteGroup;

  @Option(names = "--base-all-sites", description = "Compare with all sites.")
  private boolean allSites;

  @Option(
      names = "--base-from-date",
      paramLabel = "YYYY-MM-DD",
      description = "The first date to compare with.")
  private @Nullable String fromDate;

  @Option(
      names = "--base-to-date",
      paramLabel = "YYYY-MM-DD",
      description = "The last date to compare with.")
  private @Nullable String toDate;

  @Option(names = "--base-all-dates", description = "Compare with the whole window.")
  private boolean allDates;

  @Option(
      names = "--base-weekdays",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "DAY",
      description = "Compare with these days.")
  private @Nullable List<String> weekdays;

  @Option(
      names = "--base-tag",
      paramLabel = "NAME=A,B",
      description = "Compare with these values of the tag. Repeatable.")
  private List<String> tags = new ArrayList<>();

  @Option(names = "--base-hours", paramLabel = "RANGES", description = "Compare with these hours.")
  private @Nullable String hours;

  @Option(names = "--base-all-tags", description = "Drop the scope's tags and hours from the base.")
  private boolean allTags;

  @Option(
      names = "--sort",
      paramLabel = "KEY",
      description =
          "absolute-change (default), change, ratio, p-value, count, base-count, length or items.")
  private String sort = "absolute-change";

  @Option(names = "--order", paramLabel = "ORDER", description = "desc (default) or asc.")
  private SortOrder order = SortOrder.DESC;

  @Mixin private ResultExport export;

  @Override
  public void run() {
    Map<String, Object> request = selection.toSearchFields(!export.readsSavedResult());
    Map<String, Object> baseScope = createBaseScope();
    if (baseScope.equals(selection.getScope().toFields())) {
      Validation.checkArgument(
          export.readsSavedResult(),
          "the two scopes are equal; pass a --base option, such as --base-sites or --base-to-date");
    } else {
      request.put("baseScope", baseScope);
    }
    export.exportResult(
        ResultExport.RowType.COMPARISON,
        request,
        selection,
        Map.of("sort", SortKeys.toApiName(sort), "order", order));
  }

  private Map<String, Object> createBaseScope() {
    Validation.checkArgument(
        !allSites || (sites == null && siteGroup == null),
        "--base-all-sites takes neither --base-sites nor --base-site-group");
    Validation.checkArgument(
        !allDates || (fromDate == null && toDate == null),
        "--base-all-dates takes neither --base-from-date nor --base-to-date");
    Map<String, Object> fields = selection.getScope().toFields();
    if (allSites || sites != null || siteGroup != null) {
      fields.keySet().removeAll(Set.of("sites", "siteGroup"));
    }
    if (allDates || fromDate != null || toDate != null) {
      fields.keySet().removeAll(Set.of("fromDate", "toDate"));
    }
    if (allDates) {
      fields.remove("weekdays");
    }
    Map<String, List<String>> baseTags =
        allTags ? new TreeMap<>() : selection.getScope().parseTags();
    baseTags.putAll(ScopeOptions.parseTags("--base-", tags, hours));
    fields.remove("tags");
    fields.putAll(
        ScopeOptions.createFields(sites, siteGroup, fromDate, toDate, weekdays, baseTags));
    return fields;
  }
}
