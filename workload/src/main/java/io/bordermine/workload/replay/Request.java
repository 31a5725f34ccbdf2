package io.bordermine.workload.replay;

import io.bordermine.core.Threshold;
import io.bordermine.workload.generator.Chain;
import io.bordermine.workload.generator.GeneratedTags;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What an analyst asks for.
 *
 * @param label {@link #PLAIN}, {@link #MISTYPED} or a description of the scope
 * @param support ignored if the restriction has {@code topK}
 */
public record Request(String label, BigDecimal support, Scope scope, Restriction restriction) {
  static final String PLAIN = "plain";
  static final String MISTYPED = "mistyped";

  private static final int SITE_GROUP_COUNT = 8;
  private static final int RARE_ITEM_RANK = 6_000;
  private static final int PARTNER_COUNT = 20;

  static Request createPlain(BigDecimal support) {
    return new Request(PLAIN, support, Scope.DEFAULT, Restriction.NONE);
  }

  /** Returns 0.00005%, which is the fraction of 0.005% with a percent sign. */
  static Request createMistyped() {
    return new Request(MISTYPED, new BigDecimal("0.0000005"), Scope.DEFAULT, Restriction.NONE);
  }

  /** Returns one query for each kind of scope. */
  static List<Request> createScoped(Scenario scenario) {
    return createScoped(scenario, FaultSchedule.findAddedSite(scenario).stream().toList());
  }

  /** The same, with a group of sites that has none of {@code excludedSites}. */
  static List<Request> createScoped(Scenario scenario, List<String> excludedSites) {
    List<String> sites =
        new ArrayList<>(
            IntStream.range(0, scenario.siteCount()).mapToObj(Chain::formatSiteId).toList());
    sites.removeAll(excludedSites);
    Collections.shuffle(sites, new Random(scenario.seed()));
    Set<String> group =
        new TreeSet<>(sites.subList(0, Math.ceilDiv(sites.size(), SITE_GROUP_COUNT)));
    LocalDate today = scenario.firstDate().plusDays(GeneratedBatches.WINDOW_DAYS);
    String rareItem = Integer.toString(scenario.createChain().getItemCode(RARE_ITEM_RANK));
    BigDecimal support = ThresholdMix.STANDARD_SUPPORT.max(scenario.lowestSupport());
    if (scenario.workload() == Scenario.Workload.TAGS) {
      return List.of(
          new Request(
              "Saturdays",
              support,
              new Scope(null, null, null, List.of("sat"), null, null),
              Restriction.NONE),
          createTagged(
              "a segment", support, Map.of(GeneratedTags.SEGMENT, Set.of(GeneratedTags.LOYAL))),
          createTagged("three hours", support, Map.of("hour", Set.of("9", "10", "11"))));
    }
    return List.of(
        new Request(
            group.size() + " sites", support, new Scope(group, null, null, null), Restriction.NONE),
        new Request(
            "a week", support, new Scope(null, today.minusDays(6), today, null), Restriction.NONE),
        new Request(
            "categories",
            support,
            new Scope(null, null, null, GeneratedBatches.LEVEL),
            new Restriction(Set.of(), 2, Restriction.UNLIMITED)),
        new Request(
            "rare item top 20",
            support,
            Scope.DEFAULT,
            new Restriction(Set.of(rareItem), Restriction.UNLIMITED, PARTNER_COUNT)));
  }

  private static Request createTagged(
      String label, BigDecimal support, Map<String, Set<String>> tags) {
    return new Request(
        label, support, new Scope(null, null, null, null, tags, null), Restriction.NONE);
  }

  public boolean isPlain() {
    return label.equals(PLAIN);
  }

  boolean isScoped() {
    return !isPlain() && !label.equals(MISTYPED);
  }

  Threshold getThreshold() {
    return restriction.topK() == Restriction.UNLIMITED
        ? new Threshold.MinSupport(support)
        : new Threshold.MinCount(1);
  }

  boolean hasFilters() {
    return !restriction.equals(Restriction.NONE);
  }

  Map<String, Object> toFields() {
    Map<String, Object> fields = new HashMap<>();
    if (restriction.topK() == Restriction.UNLIMITED) {
      fields.put("minSupport", support.toPlainString());
    } else {
      fields.put("topK", restriction.topK());
    }
    if (restriction.maxLength() != Restriction.UNLIMITED) {
      fields.put("maxLength", restriction.maxLength());
    }
    if (!restriction.include().isEmpty()) {
      fields.put("include", restriction.include());
    }
    if (!scope.equals(Scope.DEFAULT)) {
      fields.put("scope", JsonMapper.shared().<ObjectNode>valueToTree(scope).removeNulls());
    }
    return fields;
  }
}
