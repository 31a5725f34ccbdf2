package io.bordermine.cli.client;

import io.bordermine.cli.options.FilterOptions;
import io.bordermine.cli.options.ScopeOptions;
import io.bordermine.cli.options.ThresholdOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;

/**
 * The threshold, the scope and the filters of a command that queries a cluster, which has a
 * catalog.
 */
final class SelectionOptions {
  @Mixin private ThresholdOptions threshold;
  @Mixin private ScopeOptions scope;
  @Mixin private FilterOptions filter;

  boolean hasNames() {
    return filter.hasNames();
  }

  /** Returns a mutable map of the API fields for the threshold and the scope, where present. */
  Map<String, Object> toSearchFields(boolean thresholdRequired) {
    Map<String, Object> fields =
        new HashMap<>(thresholdRequired || threshold.isPresent() ? threshold.toFields() : Map.of());
    if (!scope.toFields().isEmpty()) {
      fields.put("scope", scope.toFields());
    }
    return fields;
  }

  void requireItems(List<String> items) {
    filter.requireItems(items);
  }

  ScopeOptions getScope() {
    return scope;
  }

  /** Returns a mutable map of the other API fields. */
  Map<String, Object> toFilterFields() {
    return filter.toFields();
  }
}
