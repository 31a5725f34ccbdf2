package io.bordermine.formats.reader;

import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.parsing.QuantityParser;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the cells of {@code --value-column} in the files of one table. */
final class AmountReader {
  private static final Pattern PLAIN_AMOUNT = Pattern.compile("[\\d.,]+");
  private static final Pattern CURRENCY = Pattern.compile("\\p{Sc}");
  private static final Pattern DECORATION = Pattern.compile("[\\p{Sc}\\p{Zs}]");
  private static final int MAX_CACHED_CELLS = 1 << 16;

  private final QuantityParser parser = new QuantityParser();
  private final @Nullable String nullValue;

  /** Prices repeat, and parsing one takes several patterns. */
  private final Object2LongOpenHashMap<String> encodingsByCell = new Object2LongOpenHashMap<>();

  private @Nullable String currency;

  AmountReader(InputSettings settings) {
    nullValue = settings.nullValue();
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
    // A dash may be a zero.
    if (text.isEmpty()
        || text.equals(nullValue)
        || (CellValues.MISSING_VALUE.matcher(text).matches()
            && text.chars().anyMatch(Character::isLetter)
            && !text.endsWith("!"))) {
      return Amounts.NONE;
    }
    Matcher symbol = CURRENCY.matcher(text);
    if (!PLAIN_AMOUNT.matcher(text).matches() && symbol.find()) {
      if (currency != null && !currency.equals(symbol.group())) {
        throw new InputException(
            "the values are in %s and in %s; convert them to one currency"
                .formatted(currency, symbol.group()));
      }
      currency = symbol.group();
    }
    return parser.parseNumber(
        DECORATION.matcher(text).replaceAll(""),
        AmountReader::toMillionths,
        "the value %s is not a number; correct it, or leave it empty");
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
