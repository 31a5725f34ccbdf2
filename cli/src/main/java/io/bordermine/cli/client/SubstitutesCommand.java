package io.bordermine.cli.client;

import io.bordermine.core.Validation;
import io.bordermine.core.analysis.SortOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command {@code substitutes}. */
@Command(
    name = "substitutes",
    sortOptions = false,
    description = {
      "Prints how often each frequent item is bought with ITEM, and how often it would be by chance.",
      "The likeliest substitutes come first. The default threshold is --min-support 0.1%%."
    })
public final class SubstitutesCommand implements Runnable {
  @Parameters(
      paramLabel = "ITEM",
      arity = "0..1",
      description = "An item's code, or with --level a value of that level.")
  private @Nullable String item;

  @Mixin private SelectionOptions selection;

  @Option(
      names = "--max-p-value",
      paramLabel = "X",
      description = "Maximum p-value of Fisher's exact test.")
  private @Nullable String maxPValue;

  @Option(
      names = "--sort",
      paramLabel = "KEY",
      description = "p-value (default), lift, count, expected-count or item-count.")
  private @Nullable String sort;

  @Option(names = "--order", paramLabel = "ORDER", description = "asc (default) or desc.")
  private @Nullable SortOrder order;

  @Mixin private ResultExport export;

  @Override
  public void run() {
    Validation.checkArgument(
        (item == null) == export.readsSavedResult(), "pass exactly one of ITEM and --saved");
    Map<String, Object> request = selection.toSearchFields(false);
    if (item != null) {
      request.put("item", item);
    }
    Map<String, Object> parameters = new HashMap<>();
    parameters.put("maxPValue", maxPValue);
    parameters.put("sort", sort == null ? null : SortKeys.toApiName(sort));
    parameters.put("order", order);
    parameters.values().removeIf(Objects::isNull);
    export.exportResult(ResultExport.RowType.SUBSTITUTES, request, selection, parameters);
  }
}
