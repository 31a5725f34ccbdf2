package io.bordermine.cli.client;

import io.bordermine.cli.options.MeasureOptions;
import io.bordermine.core.Validation;
import io.bordermine.core.analysis.SortOrder;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code query}. */
@Command(
    name = "query",
    sortOptions = false,
    description = "Prints the exact frequent itemsets of the cluster.")
public final class QueryCommand implements Runnable {
  @Mixin private SelectionOptions selection;

  @Option(
      names = "--top-k",
      paramLabel = "K",
      description = "Keep the K itemsets with the highest counts; needs no threshold.")
  private @Nullable Integer topK;

  @Mixin private MeasureOptions measures;

  @Option(
      names = "--sort",
      paramLabel = "KEY",
      description = "count (default), length, items, value or basket-value.")
  private @Nullable String sort;

  @Option(names = "--order", paramLabel = "ORDER", description = "desc (default) or asc.")
  private @Nullable SortOrder order;

  @Mixin private ResultExport export;

  @Override
  public void run() {
    Map<String, Object> query = selection.toSearchFields(false);
    if (topK != null) {
      query.put("topK", topK);
    }
    Validation.checkArgument(
        export.readsSavedResult()
            || Stream.of("minSupport", "minCount", "topK").anyMatch(query::containsKey),
        "pass --min-support, --min-count or --top-k");
    Map<String, Object> parameters = measures.toFields();
    if (sort != null) {
      parameters.put("sort", SortKeys.toApiName(sort));
    }
    if (order != null) {
      parameters.put("order", order.name().toLowerCase(Locale.ROOT));
    }
    export.exportResult(ResultExport.RowType.ITEMSETS, query, selection, parameters);
  }
}
