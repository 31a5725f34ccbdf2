package io.bordermine.cli.options;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The option that adds amounts to itemsets or rules. */
public final class MeasureOptions {
  @Option(
      names = "--values",
      description = "Add the amounts of the items (value) and of their baskets (basketValue).")
  private boolean values;

  public boolean hasValues() {
    return values;
  }

  /** Returns a mutable map of the API fields that differ from their defaults. */
  public Map<String, Object> toFields() {
    return new HashMap<>(values ? Map.of("values", true) : Map.of());
  }

  public static void printUnvalued(long basketCount) {
    if (basketCount > 0) {
      System.err.println(basketCount + " baskets have no values, and add nothing to the sums");
    }
  }
}
