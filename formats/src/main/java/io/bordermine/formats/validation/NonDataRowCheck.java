package io.bordermine.formats.validation;

import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import java.util.Objects;

/**
 * Rejects a row of a CSV table whose id is a label among numbers: a second header, a note or a
 * footer.
 */
public final class NonDataRowCheck {
  private long numberCount;

  /** Ids that have digits and other characters. */
  private long codeCount;

  private long labelCount;
  private long leadingCount;
  private long leadingLineNumber;
  private long trailingCount;
  private long trailingLineNumber;
  private long firstLineNumber;
  private boolean codesHaveSpaces;

  public void addId(String id, long lineNumber) {
    codesHaveSpaces |= numberCount + codeCount + labelCount == 0 && id.contains(" ");
    if (!id.isEmpty() && CellValues.isNumber(id)) {
      numberCount++;
      trailingCount = 0;
    } else if (CellValues.hasDigit(id) && (codesHaveSpaces || !id.contains(" "))) {
      codeCount++;
      trailingCount = 0;
    } else {
      firstLineNumber = labelCount++ == 0 ? lineNumber : firstLineNumber;
      trailingLineNumber = trailingCount++ == 0 ? lineNumber : trailingLineNumber;
      if (numberCount + codeCount == 0) {
        leadingCount++;
        leadingLineNumber = lineNumber;
      }
    }
  }

  /**
   * Random ids of letters and digits may lack digits in any row, so labels among them are valid.
   */
  public void checkIds(InputSettings settings) {
    long innerCount = labelCount - leadingCount - trailingCount;
    if (labelCount >= numberCount + codeCount || (innerCount > 0 && codeCount > 0)) {
      return;
    }
    if (leadingCount > 0 && settings.headerRows() == null) {
      throw new InputException(
          leadingLineNumber,
          "the row may be part of the header; pass --header-rows %d to skip it, or --header-rows %d if it is data"
              .formatted(leadingLineNumber, firstLineNumber - 1));
    }
    if (trailingCount > 0 && !settings.hasOnlyDataRows()) {
      throw createFooterError(
          trailingLineNumber,
          trailingCount + Objects.requireNonNullElse(settings.footerRows(), 0) + " to skip it");
    }
    if (innerCount > 0 && !settings.hasOnlyDataRows()) {
      throw new InputException(
          firstLineNumber,
          "the id is text among numbers, as in a note or a subtotal; remove such rows, or pass --footer-rows 0 if they are data");
    }
  }

  public static InputException createFooterError(long lineNumber, String advice) {
    return new InputException(
        lineNumber,
        "the row may be a total or a footer; pass --footer-rows "
            + advice
            + ", or --footer-rows 0 if it is data");
  }
}
