package io.bordermine.cli.client;

import io.bordermine.cli.options.MeasureOptions;
import io.bordermine.cli.options.RuleOptions;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The command {@code rules}. */
@Command(
    name = "rules",
    sortOptions = false,
    description = "Prints the association rules of the cluster.")
public sealed class RulesCommand implements Runnable permits RecommendCommand {
  @Mixin private SelectionOptions selection;

  @Mixin RuleOptions rules;
  @Mixin private MeasureOptions measures;
  @Mixin private ResultExport export;

  @Override
  public void run() {
    // The server would reject an invalid rule option only after the query.
    var _ = rules.toQuery(0);
    if (export.allowsNarrowerSearch()) {
      selection.requireItems(rules.listRequiredItems());
    }
    Map<String, Object> parameters = rules.toFields();
    parameters.putAll(measures.toFields());
    export.exportResult(
        ResultExport.RowType.RULES,
        selection.toSearchFields(!export.readsSavedResult()),
        selection,
        parameters);
  }
}
