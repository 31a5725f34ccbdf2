package io.bordermine.formats.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BatchLimits;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.InputSettings;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Parses JSON lines. Errors name the line and never quote it, because it holds a basket. */
public final class JsonLinesParser {
  private static final String SYNTAX_ERROR = "the line is not valid JSON in UTF-8";
  private static final JsonFactory FACTORY = new JsonFactory();

  /** Python writes a missing number as NaN. */
  private static final JsonFactory FILE_FACTORY =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  private static final JsonFactory LITERAL_FACTORY =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_SINGLE_QUOTES).build();

  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:(x)|.)");

  private static final String TAGS_FIELD = "tags";
  private static final int MAX_AMOUNT_LENGTH = 100;

  private final JsonParser parser;
  private final boolean isFile;

  /** The field {@code tags} of the current line. */
  private final Map<String, String> tags = new TreeMap<>();

  private JsonLinesParser(JsonParser parser, boolean isFile) {
    this.parser = parser;
    this.isFile = isFile;
  }

  /** Parses a request body without limits. */
  public static BasketBatch parse(byte[] text) {
    return parse(text, BatchLimits.NONE);
  }

  /**
   * Parses a request body with one array of strings a line.
   *
   * @throws BordermineException naming the first malformed line
   */
  public static BasketBatch parse(byte[] text, BatchLimits limits) {
    BasketBatchBuilder builder = new BasketBatchBuilder(limits);
    readLines(
        new ByteArrayInputStream(text),
        false,
        line -> {
          line.readArray(builder::addItem);
          builder.endBasket();
        });
    return builder.build();
  }

  /** Parses a file with one array of strings or integers a line. */
  public static void parseArrays(InputStream input, ChunkBuilder output) {
    readLines(
        input,
        true,
        line -> {
          line.readArray(item -> output.addItem(output.readItem(item)));
          output.endBasket();
        });
  }

  /**
   * Returns the current token as an amount. Its text is limited, because parsing takes quadratic
   * time.
   */
  public static BigDecimal readAmount(JsonParser parser) {
    if (parser.currentToken() != null
        && parser.currentToken().isNumeric()
        && parser.getStringLength() <= MAX_AMOUNT_LENGTH) {
      try {
        return new BigDecimal(parser.getString());
      } catch (NumberFormatException _) {
        // NaN, or an exponent beyond 32 bits.
      }
    }
    throw new InputException(
        "expected a JSON number of at most %d characters for each value"
            .formatted(MAX_AMOUNT_LENGTH));
  }

  /** Decodes a string literal with escapes, in single or double quotes. */
  static String parseString(String literal) {
    // Python escapes a no-break space as \xa0.
    String json =
        ESCAPE.matcher(literal).replaceAll(match -> match.group(1) == null ? "$0" : "\\\\u00");
    try (JsonParser parser = LITERAL_FACTORY.createParser(ObjectReadContext.empty(), json)) {
      parser.nextToken();
      return parser.getString();
    } catch (JacksonException e) {
      throw new InputException("a list element has an unsupported escape sequence");
    }
  }

  /**
   * Returns the field names of the objects in {@code head}, which may be truncated. A field {@code
   * tags} that has objects is no column, unless {@code settings} ignores it.
   */
  public static List<String> readFieldNames(byte[] head, InputSettings settings) {
    Set<String> names = new LinkedHashSet<>();
    try (JsonParser parser = FILE_FACTORY.createParser(ObjectReadContext.empty(), head)) {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          JsonToken token = parser.nextToken();
          if (!name.equals(TAGS_FIELD)
              || settings.ignoresColumn(name)
              || (token != JsonToken.START_OBJECT && token != JsonToken.VALUE_NULL)) {
            names.add(name);
          }
          parser.skipChildren();
        }
      }
    } catch (JacksonException e) {
      if (e.getLocation() != null && e.getLocation().getByteOffset() < InputFile.HEAD_BYTES) {
        throw new InputException(e.getLocation().getLineNr(), SYNTAX_ERROR);
      }
    }
    return List.copyOf(names);
  }

  /** Parses a file with one object a line, as the rows of a table. */
  public static void parseObjects(InputStream input, List<String> header, RowSink table) {
    Map<String, Integer> columns = new HashMap<>();
    for (int column : table.getUsedColumns()) {
      columns.put(header.get(column), column);
    }
    readLines(
        input, true, line -> table.addRow(line.readObject(columns, header, table), line.tags));
  }

  private static void readLines(
      InputStream input, boolean isFile, Consumer<JsonLinesParser> lineReader) {
    long lineNumber = 0;
    boolean insideValue = false;
    try (JsonParser parser =
        (isFile ? FILE_FACTORY : FACTORY).createParser(ObjectReadContext.empty(), input)) {
      JsonLinesParser line = new JsonLinesParser(parser, isFile);
      while (parser.nextToken() != null) {
        long previousLineNumber = lineNumber;
        lineNumber = parser.currentTokenLocation().getLineNr();
        if (lineNumber == previousLineNumber) {
          throw new InputException("expected one JSON value a line, but found a second");
        }
        insideValue = true;
        lineReader.accept(line);
        insideValue = false;
      }
    } catch (JacksonIOException e) {
      if (e.getCause() instanceof EOFException cause) {
        throw new UncheckedIOException(cause);
      }
      throw new InputException(
          Math.max(1, lineNumber), "cannot read the text: " + e.getOriginalMessage());
    } catch (JacksonException e) {
      throw new InputException(
          insideValue || e.getLocation() == null ? lineNumber : e.getLocation().getLineNr(),
          SYNTAX_ERROR);
    } catch (InputException e) {
      throw e.addLocation("line " + lineNumber);
    }
  }

  private List<Object> readObject(
      Map<String, Integer> columns, List<String> header, RowSink table) {
    int itemColumn = table.getItemColumn();
    int valueColumn = table.getLayout().valueColumn();
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw new InputException("expected a JSON object, as in the first line");
    }
    List<Object> cells = new ArrayList<>(Collections.nCopies(header.size(), ""));
    // A basket need not have amounts.
    int fieldCount = valueColumn >= 0 && valueColumn < header.size() ? 1 : 0;
    tags.clear();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      Integer column = columns.get(name);
      JsonToken token = parser.nextToken();
      fieldCount += column == null || column == valueColumn ? 0 : 1;
      int index = column == null ? header.indexOf(name) : column;
      if (index < 0
          && token == JsonToken.START_OBJECT
          && name.equals(TAGS_FIELD)
          && table.readsTagObjects()) {
        readTags();
        continue;
      }
      boolean missing = isMissing();
      if (index < 0 && !missing) {
        table.checkIgnored(name);
      }
      if (index >= 0 && index == valueColumn && !missing && token != JsonToken.VALUE_STRING) {
        cells.set(index, token == JsonToken.START_ARRAY ? readAmounts() : readAmount(parser));
      } else if (index >= 0
          && token.isScalarValue()
          && !missing
          && (column == null || (index != itemColumn && token != JsonToken.VALUE_STRING))) {
        cells.set(index, parser.getString());
      } else if (column == null || missing) {
        parser.skipChildren();
      } else if (token == JsonToken.START_ARRAY) {
        List<String> items = new ArrayList<>();
        readArray(items::add);
        cells.set(column, items);
      } else {
        cells.set(column, CellValues.normalizeText(readText()));
      }
    }
    if (fieldCount != columns.size()) {
      throw new InputException(
          "expected each of the fields " + new TreeSet<>(columns.keySet()) + " once");
    }
    return cells;
  }

  private List<BigDecimal> readAmounts() {
    List<BigDecimal> amounts = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      amounts.add(readAmount(parser));
    }
    return amounts;
  }

  private void readTags() {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      if (token.isStructStart()
          || (token == JsonToken.VALUE_NUMBER_FLOAT && !isMissing())
          || tags.put(name, isMissing() ? "" : CellValues.normalizeText(parser.getString()))
              != null) {
        throw new InputException(
            "expected one JSON string, integer or Boolean as the value of the tag '%.100s'; pass --ignore-column tags to omit all tags"
                .formatted(name));
      }
    }
  }

  private void readArray(Consumer<String> itemConsumer) {
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      throw new InputException("expected a JSON array of items");
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (isFile) {
        itemConsumer.accept(isMissing() ? "" : CellValues.normalizeText(readText()));
        continue;
      }
      String item = readText();
      if (item.isEmpty()) {
        throw new InputException("an item must not be an empty string");
      }
      itemConsumer.accept(item);
    }
  }

  private boolean isMissing() {
    return parser.hasToken(JsonToken.VALUE_NULL)
        || (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && parser.isNaN());
  }

  private String readText() {
    if (parser.currentToken().isStructStart()) {
      throw new InputException(
          "expected one flat JSON array or object a line, but found a nested value");
    }
    if (!parser.hasToken(JsonToken.VALUE_STRING)
        && !(isFile && parser.hasToken(JsonToken.VALUE_NUMBER_INT))) {
      throw new InputException(
          "expected a JSON string"
              + (isFile
                  ? " or integer, but found "
                      + (parser.currentToken().isBoolean()
                          ? "a Boolean"
                          : "a floating-point number")
                  : " for each item"));
    }
    String text = parser.getString();
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (!UTF_8.newEncoder().canEncode(text)) {
          throw new InputException(
              "a string has an unpaired surrogate, which is not valid Unicode");
        }
        break;
      }
    }
    return text;
  }
}
