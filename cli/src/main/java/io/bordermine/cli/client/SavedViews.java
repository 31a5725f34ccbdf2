package io.bordermine.cli.client;

import io.bordermine.cli.options.FilterOptions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.ParseResult;
import tools.jackson.databind.JsonNode;

/** Converts between the parameters of a download and the view of a saved result. */
final class SavedViews {
  private SavedViews() {}

  /** Returns an empty map for all itemsets in their default order. */
  static Map<String, Object> createView(ResultExport.RowType type, Map<String, Object> parameters) {
    Map<String, Object> view = new TreeMap<>(parameters);
    view.remove("names");
    view.values().removeIf(value -> value == null || value.equals(List.of()));
    if (!view.isEmpty() || type != ResultExport.RowType.ITEMSETS) {
      view.put("type", formatType(type));
    }
    return view;
  }

  /**
   * Adds the fields of {@code view} that the command line does not set. A view of another type
   * contributes only its filter of itemsets.
   */
  static void applyView(
      JsonNode view,
      ResultExport.RowType type,
      ParseResult commandLine,
      Map<String, Object> parameters) {
    boolean sameType = view.path("type").asString("itemsets").equalsIgnoreCase(formatType(type));
    for (Map.Entry<String, JsonNode> field : view.properties()) {
      String name = field.getKey();
      String option = "--" + name.replaceAll("([A-Z])", "-$1").toLowerCase(Locale.ROOT);
      // The basket of recommend is positional.
      boolean isOverridden =
          commandLine.hasMatchedOption(option)
              || (name.equals("basket") && commandLine.hasMatchedPositional(0));
      if ((sameType ? !name.equals("type") : FilterOptions.listFieldNames().contains(name))
          && !isOverridden) {
        parameters.put(name, field.getValue());
      }
    }
  }

  private static String formatType(ResultExport.RowType type) {
    return type == ResultExport.RowType.COMPARISON
        ? "itemsets"
        : type.name().toLowerCase(Locale.ROOT);
  }
}
