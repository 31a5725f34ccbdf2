package io.bordermine.formats.reader;

import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.parsing.NumberText;
import io.bordermine.formats.parsing.QuantityParser;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the cells of {@code --value-column} in the files of one table. */
final class AmountReader {
  private static final Pattern NO_AMOUNT = Pattern.compile("(?i)|nan|n/?a|null|none|\\\\N|#N/A");
  private static final int MAX_CACHED_CELLS = 1 << 16;

  private final QuantityParser parser = new QuantityParser();
  private final List<String> nullValues;

  /** Prices repeat, and parsing one takes several patterns. */
  private final Object2LongOpenHashMap<String> encodingsByCell = new Object2LongOpenHashMap<>();

  private @Nullable String currency;

  AmountReader(InputSettings settings) {
    nullValues = settings.nullValues();
  }

  /** Returns an encoding for {@link #resolveAmount}, or {@link Amounts#NONE}. */
  long readAmount(Object cell) {
    if (cell instanceof BigDecimal number) {
      return QuantityParser.encodeNumber(toMillionths(number));
    }
    if (encodingsByCell.size() > MAX_CACHED_CELLS) {
      encodingsByCell.clear();
    }
    return encodingsByCell.computeIfAbsent(cell.toString(), this::parseText);
  }

  private long parseText(String text) {
    if (nullValues.contains(text) || NO_AMOUNT.matcher(text).matches()) {
      return Amounts.NONE;
    }
    NumberText number = NumberText.parseCell(text);
    if (number == null) {
      throw new InputException(
          "the value %s is not a number; write it like 12.00 or -1.50, and a zero as 0"
              .formatted(CellValues.quoteValue(text)));
    }
    if (!number.currency().isEmpty()) {
      if (currency != null && !currency.equals(number.currency())) {
        throw new InputException(
            "the values are in %s and in %s; convert them to one currency"
                .formatted(currency, number.currency()));
      }
      currency = number.currency();
    }
    return parser.addNumber(number, toMillionths(number.value()));
  }

  private static long toMillionths(BigDecimal number) {
    try {
      return Amounts.toMillionths(number);
    } catch (BordermineException e) {
      // The parsers add the line to an InputException.
      throw new InputException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns millionths. Call it after the last row. */
  long resolveAmount(long encoding) {
    return parser
        .resolveNumber(encoding)
        .orElseThrow(() ->
            new InputException(
                "a value such as 1,200 or 1.200 may have a decimal mark or digit grouping; export values without grouping, and with 2 or 4 decimals"));
  }
}
