package io.bordermine.coordinator.api.documents;

import io.bordermine.coordinator.api.http.RequestParameters;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.ItemView;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.TagRules;
import io.bordermine.core.plan.Weekdays;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A scope as a client wrote it. Absent fields are null. */
public record ScopeRequest(
    @Nullable List<String> sites,
    @Nullable String siteGroup,
    @Nullable LocalDate fromDate,
    @Nullable LocalDate toDate,
    @Nullable List<String> weekdays,
    @Nullable Map<String, List<String>> tags,
    @Nullable String level,
    @Nullable Map<String, ItemView.Group> itemGroups) {
  private static final ScopeRequest ALL =
      new ScopeRequest(null, null, null, null, null, null, null, null);

  public static ScopeRequest readField(RequestParameters parameters, String name) {
    return parameters
        .findField(name)
        .map(json -> readObject(new RequestParameters(name, json)))
        .orElse(ALL);
  }

  private static ScopeRequest readObject(RequestParameters fields) {
    var scope =
        new ScopeRequest(
            fields.findField("sites").map(_ -> fields.getStrings("sites")).orElse(null),
            fields.findText("siteGroup").orElse(null),
            Validation.parseDate("fromDate", fields.findText("fromDate").orElse(null)),
            Validation.parseDate("toDate", fields.findText("toDate").orElse(null)),
            fields.findField("weekdays").map(_ -> fields.getStrings("weekdays")).orElse(null),
            fields.findField("tags").map(ScopeRequest::readTags).orElse(null),
            fields.findText("level").orElse(null),
            fields.findField("itemGroups").map(ScopeRequest::readItemGroups).orElse(null));
    fields.rejectUnknownNames();
    Validation.checkArgument(
        scope.sites == null || !scope.sites.isEmpty(),
        "sites must name at least one site; omit it for all sites");
    Validation.checkDateRange(scope.fromDate, scope.toDate);
    return scope;
  }

  private static Map<String, List<String>> readTags(JsonNode json) {
    var tags = new RequestParameters("tags", json);
    Map<String, List<String>> valuesByName = new TreeMap<>();
    json.propertyNames()
        .forEach(name -> valuesByName.put(name, tags.getStrings(TagRules.checkName(name))));
    return valuesByName;
  }

  public static Map<String, ItemView.Group> readItemGroups(JsonNode json) {
    Map<String, ItemView.Group> groups = new TreeMap<>();
    new RequestParameters("itemGroups", json)
        .getFields()
        .forEachEntry((name, group) -> {
          var fields = new RequestParameters("an item group", group);
          String level =
              fields
                  .findText("level")
                  .orElseThrow(
                      () -> Validation.createError("an item group needs level and values"));
          groups.put(name, new ItemView.Group(level, fields.getStrings("values")));
          fields.rejectUnknownNames();
        });
    return groups;
  }

  public ItemView toItemView() {
    return new ItemView(level, Objects.requireNonNullElse(itemGroups, Map.of()));
  }

  public BasketPredicate toPredicate() {
    return BasketPredicate.ofDates(fromDate, toDate)
        .withWeekdays(Weekdays.parseDays(weekdays))
        .withTags(Objects.requireNonNullElse(tags, Map.of()));
  }

  /** Returns the fields that are present. */
  ObjectNode toJson() {
    return JsonMapper.shared().<ObjectNode>valueToTree(this).removeNulls();
  }
}
