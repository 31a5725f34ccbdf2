package io.bordermine.site.ndjson;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BasketTagsBuilder;
import io.bordermine.counting.BatchLimits;
import io.bordermine.site.batch.BatchContent;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of {@link NdjsonParser}, for valid bodies whose items have no escapes and whose
 * objects have ASCII ids and tags, in the order id, items, tags. It creates no strings for items,
 * and looks up items in blocks.
 */
final class PlainNdjsonParser {
  private static final int BLOCK_ITEMS = 512;
  private static final int TYPICAL_ITEM_BYTES = 8;
  private static final int MAX_RESERVED_ITEMS = 1 << 15;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] ID_NAME = "\"id\":".getBytes(UTF_8);
  private static final byte[] TAGS_NAME = "\"tags\":".getBytes(UTF_8);
  private static final byte[] ITEMS_NAME = "\"items\":".getBytes(UTF_8);

  /** A builder of a small body takes five times its size, which a reused one need not allocate. */
  private static final Queue<BasketBatchBuilder> IDLE_BUILDERS = new ArrayBlockingQueue<>(4);

  private final byte[] text;
  private final BasketBatchBuilder builder;
  private final ReceiptIds ids = new ReceiptIds();
  private final BasketTagsBuilder tags = new BasketTagsBuilder();
  private int offset;
  private int basketCount;

  // The items that await their lookup, in the form of BasketBatchBuilder.findCodes.
  private final byte[] block = new byte[BLOCK_ITEMS * 2 * TYPICAL_ITEM_BYTES];
  private final int[] delimiters = new int[BLOCK_ITEMS + 1];
  private final byte[] basketEnds = new byte[BLOCK_ITEMS];
  private final int[] codes = new int[BLOCK_ITEMS];
  private int itemCount;

  private PlainNdjsonParser(byte[] text, BatchLimits limits) {
    this.text = text;
    BasketBatchBuilder idle = isSmallBody() ? IDLE_BUILDERS.poll() : null;
    builder =
        idle != null && idle.getLimits().equals(limits)
            ? idle
            : new BasketBatchBuilder(
                limits, Math.min(text.length / TYPICAL_ITEM_BYTES, MAX_RESERVED_ITEMS));
  }

  /** Returns null if {@code text} needs the general parser, which also reports all errors. */
  static @Nullable BatchContent tryParse(byte[] text, BatchLimits limits) {
    PlainNdjsonParser parser = new PlainNdjsonParser(text, limits);
    try {
      while (parser.offset < text.length) {
        if (!parser.readLine()) {
          return null;
        }
      }
      parser.flushBlock();
      BatchContent content =
          parser.ids.createContent(parser.tags.tagBaskets(parser.builder.build()));
      // Only build() empties a builder, so that of a failed parse is discarded.
      if (parser.isSmallBody()) {
        IDLE_BUILDERS.offer(parser.builder);
      }
      return content;
    } catch (BordermineException e) {
      return null;
    }
  }

  private boolean isSmallBody() {
    return text.length <= MAX_RESERVED_ITEMS * TYPICAL_ITEM_BYTES;
  }

  private boolean readLine() {
    boolean valid;
    if (skipToken('{')) {
      boolean hasId = skipName(ID_NAME);
      if (!hasId) {
        ids.endId();
      }
      valid =
          (!hasId || (readId() && skipToken(',')))
              && skipName(ITEMS_NAME)
              && readItems()
              && (skipToken(',') ? skipName(TAGS_NAME) && readTags() : hasId)
              && skipToken('}');
    } else {
      ids.endId();
      valid = readItems();
    }
    basketCount++;
    return valid
        && (skipToken('\n') || (skipToken('\r') && skipToken('\n')) || offset == text.length);
  }

  private boolean readId() {
    boolean isArray = skipToken('[');
    boolean valid = readIdValue();
    while (valid && isArray && skipToken(',')) {
      ids.appendSeparator();
      valid = readIdValue();
    }
    ids.endId();
    return valid && (!isArray || skipToken(']'));
  }

  private boolean readIdValue() {
    if (!skipToken('"')) {
      return readIntegerValue();
    }
    int start = offset;
    skipAscii();
    ids.appendValue(text, start, offset - start);
    return offset > start && skipToken('"');
  }

  /** Moves to the end of a string's plain characters. A byte outside ASCII is negative. */
  private void skipAscii() {
    while (offset < text.length
        && text[offset] >= ' '
        && text[offset] != '"'
        && text[offset] != '\\') {
      offset++;
    }
  }

  private boolean readTags() {
    if (!skipToken('{')) {
      return false;
    }
    do {
      String name = readString();
      String value = name != null && skipToken(':') ? readString() : null;
      if (name == null || value == null) {
        return false;
      }
      tags.addTag(basketCount, name, value);
    } while (skipToken(','));
    return skipToken('}');
  }

  private @Nullable String readString() {
    if (!skipToken('"')) {
      return null;
    }
    int start = offset;
    skipAscii();
    int length = offset - start;
    return skipToken('"') ? new String(text, start, length, ISO_8859_1) : null;
  }

  /** Leaves a sign or a leading zero to the general parser. */
  private boolean readIntegerValue() {
    int start = offset;
    while (offset < text.length && text[offset] >= '0' && text[offset] <= '9') {
      offset++;
    }
    ids.appendValue(text, start, offset - start);
    return offset > start && text[start] != '0';
  }

  private boolean readItems() {
    boolean continued = skipToken('[');
    while (continued) {
      if (!skipToken('"') || !copyItem()) {
        return false;
      }
      continued = skipToken(',');
      basketEnds[itemCount++] = (byte) (continued ? 0 : 1);
      if (itemCount == BLOCK_ITEMS || delimiters[itemCount] > block.length / 2) {
        flushBlock();
      }
      if (!continued) {
        return skipToken(']');
      }
    }
    return false;
  }

  /** Copies a nonempty string without escapes to the block, eight bytes at a time. */
  private boolean copyItem() {
    int start = delimiters[itemCount] + 1;
    for (int end = start; end <= block.length - Long.BYTES; end += Long.BYTES) {
      long word =
          offset <= text.length - Long.BYTES
              ? (long) WORDS.get(text, offset)
              : (long) WORDS.get(Arrays.copyOfRange(text, offset, offset + Long.BYTES), 0);
      WORDS.set(block, end, word);
      // The lowest set bit is that of the first quote, backslash or control character.
      long stops =
          (((word ^ (LOW_BITS * '"')) - LOW_BITS)
                  | ((word ^ (LOW_BITS * '\\')) - LOW_BITS)
                  | (word - LOW_BITS * ' '))
              & ~word
              & HIGH_BITS;
      int length = Long.numberOfTrailingZeros(stops) / Byte.SIZE;
      offset += length;
      if (stops != 0) {
        delimiters[itemCount + 1] = end + length;
        return end + length > start && skipToken('"');
      }
    }
    return false;
  }

  private void flushBlock() {
    builder.findCodes(block, delimiters, itemCount, codes);
    for (int index = 0; index < itemCount; index++) {
      index = builder.addCodes(codes, basketEnds, index, itemCount);
      if (index < itemCount) {
        builder.addItem(
            block, delimiters[index] + 1, delimiters[index + 1] - delimiters[index] - 1);
        if (basketEnds[index] == 1) {
          builder.endBasket();
        }
      }
    }
    itemCount = 0;
  }

  private boolean skipName(byte[] name) {
    skipSpaces();
    int end = Math.min(text.length, offset + name.length);
    boolean matches = Arrays.equals(text, offset, end, name, 0, name.length);
    offset = matches ? end : offset;
    return matches;
  }

  /** Skips spaces, and then {@code token} if it follows. */
  private boolean skipToken(char token) {
    if (offset < text.length && text[offset] == ' ') {
      skipSpaces();
    }
    if (offset < text.length && text[offset] == token) {
      offset++;
      return true;
    }
    return false;
  }

  private void skipSpaces() {
    while (offset < text.length && text[offset] == ' ') {
      offset++;
    }
  }
}
