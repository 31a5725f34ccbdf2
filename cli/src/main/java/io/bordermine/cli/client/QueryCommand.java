package io.bordermine.cli.client;

import io.bordermine.core.Validation;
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
    export.exportResult(ResultExport.RowType.ITEMSETS, query, selection, Map.of());
  }
}
