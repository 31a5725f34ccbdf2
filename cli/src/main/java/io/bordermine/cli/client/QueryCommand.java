package io.bordermine.cli.client;

import io.bordermine.core.Validation;
import java.util.Map;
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
    Map<String, Object> query = selection.toFilterFields();
    if (topK != null) {
      query.put("topK", topK);
    }
    if (selection.getThreshold().isPresent()) {
      query.putAll(selection.getThreshold().toFields());
    } else if (topK == null) {
      throw Validation.createError("pass --min-support, --min-count or --top-k");
    }
    export.exportResult(query, "", Map.of("names", selection.hasNames()));
  }
}
