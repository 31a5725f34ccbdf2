package io.bordermine.site.ndjson;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Amounts;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Validation;
import io.bordermine.core.plan.TagRules;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BasketTagsBuilder;
import io.bordermine.counting.BatchLimits;
import io.bordermine.formats.parsing.JsonLinesParser;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.batch.BatchContent;
import io.bordermine.site.batch.ReceiptKeys;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Parses a request body whose lines are arrays of items or {@code {"id": ..., "items": [...],
 * "tags": {...}, "values": [...]}}. Errors name the line and never quote it, because it holds a
 * basket.
 */
public final class NdjsonParser {
  private static final JsonFactory FACTORY = new JsonFactory();

  private final JsonParser parser;
  private final BasketBatchBuilder builder;
  private final ReceiptIds ids = new ReceiptIds();
  private final BasketTagsBuilder tags = new BasketTagsBuilder();

  /** The tags of the current line, which count only if it has an item. */
  private final List<Map.Entry<String, String>> lineTags = new ArrayList<>();

  private final List<String> lineItems = new ArrayList<>();

  /** The amounts of {@link #lineItems}, if the line has any. */
  private @Nullable LongList lineAmounts;

  private NdjsonParser(JsonParser parser, BatchLimits limits) {
    this.parser = parser;
    builder = new BasketBatchBuilder(limits);
  }

  public static BatchContent parse(byte[] text, BatchLimits limits) {
    BatchContent content = PlainNdjsonParser.tryParse(text, limits);
    return content != null ? content : parseTokens(text, limits);
  }

  static BatchContent parseTokens(byte[] text, BatchLimits limits) {
    long lineNumber = 0;
    boolean insideValue = false;
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      NdjsonParser lines = new NdjsonParser(parser, limits);
      while (parser.nextToken() != null) {
        if (parser.currentTokenLocation().getLineNr() == lineNumber) {
          throw Validation.createError("expected one JSON value a line, but found a second");
        }
        lineNumber = parser.currentTokenLocation().getLineNr();
        insideValue = true;
        lines.readBasket();
        insideValue = false;
      }
      return lines.ids.createContent(lines.tags.tagBaskets(lines.builder.build()));
    } catch (JacksonException e) {
      long line = insideValue || e.getLocation() == null ? lineNumber : e.getLocation().getLineNr();
      throw Validation.createError(
          "line " + Math.max(1, line) + ": the line is not valid JSON in UTF-8");
    } catch (BordermineException e) {
      throw new BordermineException(e.getCode(), "line " + lineNumber + ": " + e.getMessage());
    }
  }

  private void readBasket() {
    int basketCount = builder.getBasketCount();
    byte[] id = new byte[0];
    lineTags.clear();
    lineItems.clear();
    lineAmounts = null;
    if (parser.hasToken(JsonToken.START_OBJECT)) {
      id = readReceipt();
    } else {
      readItems();
    }
    addItems();
    builder.endBasket();
    if (builder.getBasketCount() > basketCount) {
      ids.appendValue(id, 0, id.length);
      ids.endId();
      lineTags.forEach(tag -> tags.addTag(basketCount, tag.getKey(), tag.getValue()));
    } else if (id.length > 0) {
      ids.addEmptyReceipt(id);
    }
  }

  private void addItems() {
    if (lineAmounts == null) {
      lineItems.forEach(builder::addItem);
      return;
    }
    if (lineAmounts.size() != lineItems.size()) {
      throw Validation.createError(
          "values has %d elements, expected one for each of the %d items"
              .formatted(lineAmounts.size(), lineItems.size()));
    }
    for (int index = 0; index < lineItems.size(); index++) {
      builder.addItem(lineItems.get(index), lineAmounts.getLong(index));
    }
  }

  private LongList readAmounts() {
    Validation.checkArgument(
        parser.hasToken(JsonToken.START_ARRAY), "expected a JSON array as the values");
    LongList amounts = new LongArrayList();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      amounts.add(Amounts.toMillionths(JsonLinesParser.readAmount(parser)));
    }
    return amounts;
  }

  /** Reads an object, and returns its id, which is empty if it has none. */
  private byte[] readReceipt() {
    byte[] id = null;
    boolean hasItems = false;
    boolean hasTags = false;
    boolean hasValues = false;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      if (name.equals("id") && id == null) {
        id = readId();
      } else if (name.equals("items") && !hasItems) {
        hasItems = true;
        readItems();
      } else if (name.equals("tags") && !hasTags) {
        hasTags = true;
        readTags();
      } else if (name.equals("values") && !hasValues) {
        hasValues = true;
        lineAmounts = parser.hasToken(JsonToken.VALUE_NULL) ? null : readAmounts();
      } else {
        throw createFieldError();
      }
    }
    if ((id == null && !hasTags && !hasValues) || !hasItems) {
      throw createFieldError();
    }
    return id == null ? new byte[0] : id;
  }

  /** A null value is no tag. */
  private void readTags() {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return;
    }
    Validation.checkArgument(
        parser.hasToken(JsonToken.START_OBJECT), "expected a JSON object as the tags");
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      if (token == JsonToken.VALUE_STRING
          || token == JsonToken.VALUE_NUMBER_INT
          || token.isBoolean()) {
        lineTags.add(Map.entry(name, parser.getString()));
        TagRules.checkCounts(name, lineTags.size(), 0);
      } else if (token != JsonToken.VALUE_NULL) {
        throw Validation.createError(
            "expected a JSON string, integer or Boolean as the value of the tag '"
                + TagRules.checkName(name)
                + "'");
      }
    }
  }

  private static BordermineException createFieldError() {
    return Validation.createError(
        "expected the field items with at least one of id, tags and values, each once, and no other");
  }

  private byte[] readId() {
    String text = parser.hasToken(JsonToken.START_ARRAY) ? readIdValues() : readIdValue();
    byte[] id = text.getBytes(UTF_8);
    if (text.isEmpty() || !new String(id, UTF_8).equals(text)) {
      throw Validation.createError("the id is empty or is not valid Unicode");
    }
    BatchCodec.checkIdSize(id.length);
    return id;
  }

  private String readIdValues() {
    var values = new StringJoiner(String.valueOf(ReceiptKeys.SEPARATOR));
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      BatchCodec.checkIdSize(values.add(readIdValue()).length());
    }
    return values.toString();
  }

  private String readIdValue() {
    if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw Validation.createError(
          "expected a JSON string or integer, or an array of those, as the id");
    }
    return parser.getString();
  }

  private void readItems() {
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      throw Validation.createError("expected a JSON array of items");
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (!parser.hasToken(JsonToken.VALUE_STRING)) {
        throw Validation.createError("expected a JSON string for each item");
      }
      if (parser.getStringLength() == 0) {
        throw Validation.createError("an item must not be an empty string");
      }
      lineItems.add(parser.getString());
      // Repeated items count once, but all lines of a basket are held until its end.
      builder.getLimits().checkBasket(lineItems.size());
    }
  }
}
