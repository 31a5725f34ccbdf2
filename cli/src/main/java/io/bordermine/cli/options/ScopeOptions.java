package io.bordermine.cli.options;

import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemCatalog;
import io.bordermine.core.analysis.ItemView;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.core.plan.TagRules;
import io.bordermine.core.plan.Weekdays;
import io.bordermine.formats.CellValues;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which baskets a command counts, and at which catalog level. */
public final class ScopeOptions {
  private static final Pattern ITEM_GROUP = Pattern.compile("([^=]+)=([^:]+):(.+)");

  /** A backslash makes a comma a part of a value. */
  private static final Pattern VALUE_SEPARATOR = Pattern.compile("(?<!\\\\),");

  @Option(
      names = "--sites",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "SITE",
      description = "Only these sites.")
  private @Nullable List<String> sites;

  @Option(
      names = "--site-group",
      paramLabel = "NAME",
      description = "Only the sites of this group.")
  private @Nullable String siteGroup;

  @Option(
      names = "--from-date",
      paramLabel = "YYYY-MM-DD",
      description = "The first date in scope.")
  private @Nullable String fromDate;

  @Option(names = "--to-date", paramLabel = "YYYY-MM-DD", description = "The last date in scope.")
  private @Nullable String toDate;

  @Option(
      names = "--weekdays",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "DAY",
      description = "Only these days, such as sat,sun.")
  private @Nullable List<String> weekdays;

  @Option(
      names = "--tag",
      paramLabel = "NAME=A,B",
      description = "Only baskets with one of these values of the tag. Repeatable.")
  private List<String> tags = new ArrayList<>();

  @Option(
      names = "--hours",
      paramLabel = "RANGES",
      description = "Only baskets of these hours, such as 6-8 for 06:00 to 08:59.")
  private @Nullable String hours;

  @Option(
      names = "--level",
      paramLabel = "NAME",
      description = "Replace each item by its value at this catalog level, such as category.")
  private @Nullable String level;

  @Option(
      names = "--item-group",
      paramLabel = "NAME=LEVEL:A,B",
      description = "Count the items with these values at LEVEL as the one item NAME. Repeatable.")
  private List<String> itemGroups = new ArrayList<>();

  /** Returns a mutable map of the fields of the API's {@code scope}. */
  public Map<String, Object> toFields() {
    Map<String, Object> fields =
        createFields(sites, siteGroup, fromDate, toDate, weekdays, parseTags());
    if (level != null) {
      fields.put("level", level);
    }
    if (!itemGroups.isEmpty()) {
      fields.put("itemGroups", toItemView().groups());
    }
    return fields;
  }

  public Map<String, List<String>> parseTags() {
    return parseTags("--", tags, hours);
  }

  /** Parses the options {@code tag} and {@code hours} that start with {@code prefix}. */
  public static Map<String, List<String>> parseTags(
      String prefix, List<String> tags, @Nullable String hours) {
    Map<String, List<String>> valuesByName = new TreeMap<>();
    for (String tag : tags) {
      String[] parts = tag.split("=", 2);
      Validation.checkArgument(
          parts.length == 2, "%stag is '%.100s', expected NAME=VALUE,VALUE".formatted(prefix, tag));
      valuesByName
          .computeIfAbsent(parts[0].strip(), _ -> new ArrayList<>())
          // A reader stores True as true, and a till as it is.
          .addAll(
              splitValues(parts[1]).stream()
                  .flatMap(value -> Stream.of(value, CellValues.normalizeTag(value)).distinct())
                  .toList());
    }
    if (hours != null
        && valuesByName.put(TagRules.HOUR, TagRules.parseHours(prefix + "hours", hours)) != null) {
      throw Validation.createError("pass only one of %shours and %<stag hour".formatted(prefix));
    }
    return valuesByName;
  }

  public @Nullable List<String> getSites() {
    return sites;
  }

  private static List<String> splitValues(String text) {
    return Stream.of(VALUE_SEPARATOR.split(text, -1))
        .map(value -> CellValues.normalizeText(value.replace("\\,", ",")))
        .toList();
  }

  public ItemView toItemView() {
    Map<String, ItemView.Group> groups = new HashMap<>();
    for (String text : itemGroups) {
      Matcher parts = ITEM_GROUP.matcher(text);
      Validation.checkArgument(
          parts.matches(),
          "--item-group is '%.100s', expected NAME=LEVEL:VALUE,VALUE".formatted(text));
      var group = new ItemView.Group(parts.group(2).strip(), splitValues(parts.group(3)));
      Validation.checkArgument(
          groups.put(parts.group(1).strip(), group) == null,
          "--item-group names '%s' twice".formatted(parts.group(1)));
    }
    return new ItemView(level, groups);
  }

  /** Returns all but the sites. */
  public PlanScope toPlanScope(ItemCatalog catalog) {
    LocalDate first = Validation.parseDate("fromDate", fromDate);
    LocalDate last = Validation.parseDate("toDate", toDate);
    Validation.checkDateRange(first, last);
    return catalog.createScope(
        BasketPredicate.ofDates(first, last)
            .withWeekdays(Weekdays.parseDays(weekdays))
            .withTags(parseTags()),
        toItemView());
  }

  public static Map<String, Object> createFields(
      @Nullable List<String> sites,
      @Nullable String siteGroup,
      @Nullable String fromDate,
      @Nullable String toDate,
      @Nullable List<String> weekdays,
      Map<String, List<String>> tags) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("sites", sites);
    fields.put("siteGroup", siteGroup);
    fields.put("fromDate", fromDate);
    fields.put("toDate", toDate);
    fields.put("weekdays", weekdays);
    fields.put("tags", tags.isEmpty() ? null : tags);
    fields.values().removeIf(Objects::isNull);
    return fields;
  }
}
