package io.bordermine.formats.validation;

import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.RowCondition;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Rejects values of one basket column that would join or divide receipts. */
public final class BasketIdCheck {
  /** What analytics tools, databases and programs write for an absent id. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "[(<\\[{]\\D*[)>\\]}]|not[ _-]?(set|available|applicable|provided|assigned|specified)|unknown|undefined"
              + "|unassigned|missing|blank|empty|nil|nat|n\\.a\\.|-1|0{8}(-0{4}){3}-0{12}",
          Pattern.CASE_INSENSITIVE);

  private final String columnName;
  private final boolean isWholeId;
  private int maxPaddedLength;
  private int minPlainLength;
  private final BitSet codeLengths = new BitSet();
  private final Map<Integer, String> wordsByLength = new TreeMap<>();

  /** The number of ids with a digit, minus that of the others. */
  private long codeSurplus;

  public BasketIdCheck(String columnName, boolean isWholeId) {
    this.columnName = columnName;
    this.isWholeId = isWholeId;
  }

  public void addId(String id) {
    boolean isNumber = CellValues.isNumber(id);
    boolean isCode = isNumber || CellValues.hasDigit(id);
    if (isNumber) {
      checkPadding(id);
    } else if ((!isCode || id.charAt(0) <= '0') && PLACEHOLDER.matcher(id).matches()) {
      throw createPlaceholderError(id, "");
    } else {
      checkCharacters(id);
    }
    if (isCode) {
      codeLengths.set(id.length());
    } else {
      wordsByLength.putIfAbsent(id.length(), id);
    }
    codeSurplus += isCode ? 1 : -1;
  }

  /**
   * Rejects a word among codes. A random code may lack digits too, but has the length of others.
   */
  public void checkWords() {
    wordsByLength.forEach((length, word) -> {
      if (isWholeId && codeSurplus > 0 && !codeLengths.get(length)) {
        throw createPlaceholderError(word, ", or --footer-rows 0 if it is an id");
      }
    });
  }

  private InputException createPlaceholderError(String id, String alternative) {
    return new InputException(
        "the basket id %s appears to mark rows without an id, which would form one basket; pass --where '%s!=%s' to skip them%s"
            .formatted(
                CellValues.quoteValue(id), columnName, RowCondition.formatValue(id), alternative));
  }

  /** Rejects an id with leading zeros in a column that also has a shorter id without them. */
  private void checkPadding(String id) {
    if (id.length() > 1 && id.charAt(0) == '0') {
      maxPaddedLength = Math.max(maxPaddedLength, id.length());
    } else if (minPlainLength == 0 || id.length() < minPlainLength) {
      minPlainLength = id.length();
    }
    if (minPlainLength > 0 && minPlainLength < maxPaddedLength) {
      throw new InputException(
          "some basket ids have leading zeros that shorter ids lack, which may divide a receipt; use one spelling");
    }
  }

  private static void checkCharacters(String id) {
    for (int index = 0; index < id.length(); index++) {
      char character = id.charAt(index);
      if (character > '9' && Character.isDigit(character)) {
        throw new InputException("the basket id '" + id + "' has non-ASCII digits; use 0 to 9");
      }
      if (character == BasketChunk.ID_SEPARATOR) {
        throw new InputException(
            "the basket id %s has the control character U+001F; remove it"
                .formatted(CellValues.quoteValue(id)));
      }
    }
  }
}
