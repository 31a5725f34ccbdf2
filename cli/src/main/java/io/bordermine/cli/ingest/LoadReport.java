package io.bordermine.cli.ingest;

import io.bordermine.cli.ingest.LoadCounts.Outcome;
import io.bordermine.core.BordermineException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Describes what each site and date of one input got, or would get. */
record LoadReport(
    SortedMap<String, SiteLoad> loads, SortedMap<String, BordermineException> failures) {
  static String formatSum(Collection<SiteLoad> loads) {
    return LoadCounts.formatCounts(sumCounts(loads));
  }

  private static Map<Outcome, Long> sumCounts(Collection<SiteLoad> loads) {
    return LoadCounts.sumCounts(loads.stream().map(load -> load.counts).toList());
  }

  void printDates() {
    loads.forEach((site, load) ->
        load.counts
            .getCountsByDate()
            .forEach((date, counts) ->
                System.out.println(
                    site
                        + ", "
                        + (date == null ? "no date" : date)
                        + ": "
                        + LoadCounts.formatCounts(counts))));
  }

  /** Adds the total counts and {@code sites} to {@code target}, and returns it. */
  ObjectNode addFields(ObjectNode target) {
    ArrayNode sites = addCounts(target, sumCounts(loads.values())).putArray("sites");
    loads.forEach((site, load) -> {
      ObjectNode entry = addCounts(sites.addObject().put("site", site), sumCounts(List.of(load)));
      BordermineException failure = failures.get(site);
      if (failure != null) {
        entry.set("error", describeError(failure));
      }
      ArrayNode dates = entry.putArray("dates");
      load.counts
          .getCountsByDate()
          .forEach((date, counts) ->
              addCounts(
                  dates.addObject().put("date", date == null ? null : date.toString()), counts));
    });
    return target;
  }

  static ObjectNode describeError(BordermineException failure) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("code", failure.getCode().name())
        .put("message", failure.getMessage());
  }

  private static ObjectNode addCounts(ObjectNode target, Map<Outcome, Long> counts) {
    for (Outcome outcome : Outcome.values()) {
      target.put(
          outcome.name().toLowerCase(Locale.ROOT) + "Count", counts.getOrDefault(outcome, 0L));
    }
    return target;
  }
}
