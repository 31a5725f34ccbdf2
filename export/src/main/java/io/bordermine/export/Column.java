package io.bordermine.export;

import java.util.function.IntToDoubleFunction;

/** One named output column. */
sealed interface Column {
  String name();

  /** Lists of strings, in the layout of {@link io.bordermine.core.ItemsetTable}. */
  record ItemLists(String name, String[] labels, int[] offsets, int[] items) implements Column {}

  /** Strings, of which the empty one is null in JSON. */
  record Texts(String name, String[] values) implements Column {}

  record Counts(String name, long[] values) implements Column {}

  /** Values that may be infinite, or NaN where they are undefined. */
  record Ratios(String name, IntToDoubleFunction values) implements Column {}
}
