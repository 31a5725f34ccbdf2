package io.bordermine.cli.client;

import io.bordermine.cli.options.OutputOptions;
import io.bordermine.cli.options.ScopeOptions;
import io.bordermine.client.ApiRequest;
import io.bordermine.core.CountInterval;
import io.bordermine.core.analysis.CountGroup;
import io.bordermine.core.analysis.SortOrder;
import io.bordermine.core.analysis.Trend;
import io.bordermine.core.plan.Grouping;
import io.bordermine.export.OutputFormat;
import io.bordermine.export.ResultColumns;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The command {@code trend}. */
@Command(
    name = "trend",
    sortOptions = false,
    description = {
      "Prints the measures of one rule in each week, or in other groups of baskets.",
      "pValue tests a group's confidence against that of all other groups."
    })
public final class TrendCommand implements Runnable {
  @Option(
      names = "--antecedent",
      required = true,
      paramLabel = "ITEM",
      description = "Item of the antecedent; repeatable.")
  private List<String> antecedent;

  @Option(
      names = "--consequent",
      required = true,
      paramLabel = "ITEM",
      description = "Item of the consequent; repeatable.")
  private List<String> consequent;

  @Option(
      names = "--by",
      paramLabel = "GROUP",
      description = "day, week (default), weekday, hour, site or tag:NAME.")
  private String groupBy = "week";

  @Mixin private ScopeOptions scope;

  @Option(
      names = "--sort",
      paramLabel = "COLUMN",
      converter = ColumnConverter.class,
      description = "group (default), basket-count, count, support, confidence, lift or p-value.")
  private Trend.Column sort = Trend.Column.GROUP;

  @Option(
      names = "--order",
      paramLabel = "ORDER",
      description = "asc or desc. Default: asc for group and p-value.")
  private @Nullable SortOrder order;

  @Option(
      names = "--allow-lag",
      paramLabel = "SITES",
      description =
          "Sites not to wait for, which widen every group: none (default), slow or unreachable.")
  private String allowLag = "none";

  @Mixin private OutputOptions output;
  @Mixin private TimeoutOption timeout;
  @Mixin private ConnectionOptions connection;

  /** Accepts {@code p-value} and {@code pValue}. */
  static final class ColumnConverter implements CommandLine.ITypeConverter<Trend.Column> {
    @Override
    public Trend.Column convert(String text) {
      return Arrays.stream(Trend.Column.values())
          .filter(
              column -> column.name().replace("_", "").equalsIgnoreCase(SortKeys.toApiName(text)))
          .findFirst()
          .orElseThrow(() ->
              new CommandLine.TypeConversionException(
                  "'%s' is no column of a trend".formatted(text)));
    }
  }

  @Override
  public void run() {
    OutputFormat format = output.getFormat();
    Map<String, Object> fields = new HashMap<>(timeout.toFields());
    fields.put("itemsets", Trend.listItemsets(antecedent, consequent));
    fields.put("groupBy", Grouping.parse("--by", groupBy).toString());
    fields.put("scope", scope.toFields());
    fields.put("allowLag", allowLag);
    ItemSpellings.resolveItems(connection, fields);
    ItemSpellings.checkItems(connection, fields);
    ObjectNode reply =
        (ObjectNode) connection.callCoordinator(ApiRequest.createPost("/v1/counts", fields));

    List<CountGroup> groups =
        reply
            .path("groups")
            .valueStream()
            .map(group ->
                new CountGroup(
                    group.path("key").stringValue(Grouping.NO_KEY),
                    parseCount(
                        group.optional("basketCountBounds").orElse(group.path("basketCount"))),
                    parseCounts(group.path("counts"))))
            .toList();
    var trend = new Trend(groups, parseCounts(reply.path("itemsets")), sort, order);
    System.err.println(AnswerSummary.formatCounts(reply, !trend.hasIntervals()));
    reply.remove(
        List.of("groups", "itemsets", "siteBasketCounts", "siteBasketCountBounds", "cutAgeMs"));
    reply
        .putPOJO("antecedent", antecedent)
        .putPOJO("consequent", consequent)
        .put("groupBy", groupBy);
    String metadata = output.hasMetadata() ? reply.toString() : null;
    output.writeOutput(stream -> format.write(ResultColumns.ofTrend(trend), metadata, stream));
  }

  private static List<CountInterval> parseCounts(JsonNode counts) {
    return counts.valueStream().map(TrendCommand::parseCount).toList();
  }

  private static CountInterval parseCount(JsonNode count) {
    List<JsonNode> bounds = AnswerSummary.getBounds(count);
    return new CountInterval(bounds.getFirst().asLong(), bounds.getLast().asLong());
  }
}
