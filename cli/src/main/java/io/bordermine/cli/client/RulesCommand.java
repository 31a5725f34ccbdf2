package io.bordermine.cli.client;

import io.bordermine.core.analysis.RuleMeasure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code rules}. */
@Command(
    name = "rules",
    sortOptions = false,
    description = "Prints the association rules of the cluster.")
public final class RulesCommand implements Runnable {
  @Mixin private SelectionOptions selection;

  @Option(names = "--min-confidence", paramLabel = "X", description = "Fraction or percentage.")
  private @Nullable String minConfidence;

  @Option(names = "--min-lift", paramLabel = "X", description = "Minimum lift.")
  private @Nullable String minLift;

  @Option(names = "--min-leverage", paramLabel = "X", description = "Minimum leverage.")
  private @Nullable String minLeverage;

  @Option(names = "--min-conviction", paramLabel = "X", description = "Minimum conviction.")
  private @Nullable String minConviction;

  @Option(
      names = "--antecedent",
      paramLabel = "ITEM",
      description = "Item required in the antecedent; repeatable.")
  private List<String> antecedent = new ArrayList<>();

  @Option(
      names = "--consequent",
      paramLabel = "ITEM",
      description = "Item required in the consequent; repeatable.")
  private List<String> consequent = new ArrayList<>();

  @Option(
      names = "--max-antecedent-length",
      paramLabel = "N",
      description = "Maximum items in the antecedent.")
  private @Nullable Integer maxAntecedentLength;

  @Option(
      names = "--max-consequent-length",
      paramLabel = "N",
      description = "Maximum items in the consequent.")
  private @Nullable Integer maxConsequentLength;

  @Option(
      names = "--sort",
      paramLabel = "MEASURE",
      description = "support, confidence, lift (default), leverage or conviction.")
  private RuleMeasure sort = RuleMeasure.LIFT;

  @Mixin private ResultExport export;

  @Override
  public void run() {
    Map<String, Object> parameters = selection.toFilterFields();
    parameters.put("minConfidence", minConfidence);
    parameters.put("minLift", minLift);
    parameters.put("minLeverage", minLeverage);
    parameters.put("minConviction", minConviction);
    parameters.put("antecedent", antecedent);
    parameters.put("consequent", consequent);
    parameters.put("maxAntecedentLength", maxAntecedentLength);
    parameters.put("maxConsequentLength", maxConsequentLength);
    parameters.put("sort", sort.name().toLowerCase(Locale.ROOT));
    parameters.values().removeIf(Objects::isNull);
    export.exportResult(selection.getThreshold().toFields(), "/rules", parameters, false);
  }
}
