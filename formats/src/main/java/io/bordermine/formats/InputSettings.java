package io.bordermine.formats;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the user has stated about a file. Every null or absent value is detected.
 *
 * @param headerRows the number of lines above the data
 * @param itemSeparator splits a cell of the item column into several items; never detected
 */
public record InputSettings(
    @Nullable InputFormat format,
    @Nullable Character separator,
    @Nullable Integer headerRows,
    Map<ColumnRole, String> columns,
    @Nullable Character itemSeparator,
    @Nullable DateOrder dateOrder) {
  public static final InputSettings DEFAULT =
      new InputSettings(null, null, null, Map.of(), null, null);

  public InputSettings {
    if (separator != null && (separator > 127 || "\"\r\n".indexOf(separator) >= 0)) {
      throw new InputException(
          "--separator must be an ASCII character other than a quote or a line end");
    }
    if (headerRows != null && headerRows < 0) {
      throw new InputException("--header-rows must be at least 0, but is " + headerRows);
    }
  }

  /** The order of day, month and year in a date such as 01/02/2024. */
  public enum DateOrder {
    DMY,
    MDY
  }
}
