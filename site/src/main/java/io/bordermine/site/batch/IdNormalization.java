package io.bordermine.site.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.TextNormalization;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Arrays;

/**
 * Gives receipt ids the form in which they are compared. The log stores ids as they were sent, so a
 * change here needs no migration. Not thread-safe.
 */
final class IdNormalization {
  private static final int DATE_LENGTH = "2026-03-02".length();
  private static final int MINUTE_LENGTH = "10:41".length();

  private final IdFields fields;
  private final boolean hasTime;
  private final int[] order;
  private boolean hasInvalidTime;
  private int timeKinds;

  /** The offset of each value of the current id, and then one beyond its end. */
  private final IntArrayList valueStarts = new IntArrayList();

  private byte[] output = new byte[0];
  private ByteBuffer outputView = ByteBuffer.wrap(output);
  private int size;

  IdNormalization(IdFields fields) {
    this(fields, fields.hasTime());
  }

  /** Without {@code hasTime}, a time field is normalized like text. */
  IdNormalization(IdFields fields, boolean hasTime) {
    this.fields = fields;
    this.hasTime = hasTime;
    order = fields.computeOrder();
  }

  /**
   * Normalizes the UTF-8 from {@code start} to {@code end}, and returns whether that changed it.
   */
  boolean normalizeId(byte[] bytes, int start, int end) {
    valueStarts.clear();
    valueStarts.add(start);
    hasInvalidTime = false;
    boolean plain = !hasTime;
    for (int offset = start; offset < end; offset++) {
      byte character = bytes[offset];
      if (character == ReceiptKeys.SEPARATOR) {
        valueStarts.add(offset + 1);
      } else {
        // A byte outside ASCII is negative.
        plain &= character > ' ' && character != '.' && character != ':';
      }
    }
    valueStarts.add(end + 1);
    if (plain && getValueCount() == 1 && bytes[start] != '0' && bytes[start] != '-') {
      return false;
    }
    size = 0;
    for (int rank = 0; rank < getValueCount(); rank++) {
      int value = order.length == getValueCount() ? order[rank] : rank;
      boolean isTime = hasTime && fields.size() == getValueCount() && fields.isTime(value);
      appendValue(
          bytes,
          valueStarts.getInt(value),
          valueStarts.getInt(value + 1) - 1,
          plain,
          isTime ? rank : -1);
    }
    size--;
    return !Arrays.equals(output, 0, size, bytes, start, end);
  }

  /** Returns whether a time field of the last id has no time, and so is compared as text. */
  boolean hasInvalidTime() {
    return hasInvalidTime;
  }

  /** Returns the {@link ReceiptKeys#timeKinds} of all ids so far. */
  int getTimeKinds() {
    return timeKinds;
  }

  int getValueCount() {
    return valueStarts.size() - 1;
  }

  /** Returns the size of the last id that was changed. */
  int getSize() {
    return size;
  }

  /** Returns the last id that was changed. */
  String getText() {
    return new String(output, 0, size, UTF_8);
  }

  /** Returns the hash of the last id that was changed. */
  long computeHash() {
    return BasketHashes.hashRange(outputView, 0, size);
  }

  /**
   * In a {@code plain} value only leading zeros can be padding, which needs no string. {@code
   * timeRank} is that of a time field among the sorted fields, and else -1.
   */
  private void appendValue(byte[] bytes, int start, int end, boolean plain, int timeRank) {
    if (!plain || (start < end && bytes[start] == '-')) {
      String text = removeInvisible(new String(bytes, start, end - start, UTF_8));
      String time = timeRank >= 0 ? IsoTimes.convertToExtended(text) : text;
      hasInvalidTime |= time == null;
      if (timeRank >= 0 && time != null && time.contains(":")) {
        timeKinds |= 1 << (timeRank + (IsoTimes.hasOffset(time) ? IdFields.MAX_FIELD_COUNT : 0));
      }
      byte[] value = normalizeValue(time == null ? text : time).getBytes(UTF_8);
      appendBytes(value, 0, value.length);
      return;
    }
    int first = start;
    while (first < end - 1 && bytes[first] == '0') {
      first++;
    }
    for (int offset = first; offset < end && first > start; offset++) {
      first = bytes[offset] < '0' || bytes[offset] > '9' ? start : first;
    }
    appendBytes(bytes, first, end);
  }

  /** Also appends a separator. */
  private void appendBytes(byte[] bytes, int start, int end) {
    int capacity = size + end - start + 1 + Long.BYTES;
    if (capacity > output.length) {
      output = Arrays.copyOf(output, 2 * capacity);
      outputView = ByteBuffer.wrap(output);
    }
    System.arraycopy(bytes, start, output, size, end - start);
    size += end - start;
    output[size++] = ReceiptKeys.SEPARATOR;
  }

  private static String removeInvisible(String value) {
    String visible =
        TextNormalization.hasFormatting(value)
            ? TextNormalization.removeFormatting(value)
            : TextNormalization.normalizeText(value);
    return visible.replace("\uFEFF", "").replace('\u0085', ' ').strip();
  }

  /** Removes padding, and unifies the extended spellings of an ISO time or date-time. */
  private static String normalizeValue(String text) {
    if (startsWithDate(text) && hasTimeAt(text, DATE_LENGTH + 1)) {
      String date = text.substring(0, DATE_LENGTH) + 'T';
      return normalizeTime(date + text.substring(date.length()), date.length());
    }
    return hasTimeAt(text, 0) ? normalizeTime(text, 0) : normalizeInteger(text);
  }

  /** A fraction other than zero stays as it is, because 3.10 may be receipt 10 of till 3. */
  private static String normalizeInteger(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    int end = skipRange(text, start, '0', '9');
    boolean isInteger =
        end == text.length()
            || (text.charAt(end) == '.' && skipRange(text, end + 1, '0', '0') == text.length());
    if (end == start || !isInteger) {
      return text;
    }
    String digits = text.substring(Math.min(skipRange(text, start, '0', '0'), end - 1), end);
    return start == 0 ? digits : "-" + digits;
  }

  private static boolean startsWithDate(String text) {
    return text.length() > DATE_LENGTH
        && skipRange(text, 0, '0', '9') == 4
        && text.charAt(4) == '-'
        && text.charAt(7) == '-'
        && (text.charAt(DATE_LENGTH) == 'T' || text.charAt(DATE_LENGTH) == ' ');
  }

  private static boolean hasTimeAt(String text, int start) {
    return skipRange(text, start, '0', '9') == start + 2
        && text.startsWith(":", start + 2)
        && skipRange(text, start + 3, '0', '9') == start + MINUTE_LENGTH;
  }

  /** Gives the time at {@code start} its seconds and no trailing zeros, and converts it to UTC. */
  private static String normalizeTime(String text, int start) {
    int minuteEnd = start + MINUTE_LENGTH;
    int secondEnd = minuteEnd + ":00".length();
    if (text.length() <= secondEnd && !text.endsWith("Z")) {
      return text.length() == minuteEnd ? text + ":00" : text;
    }
    if (text.startsWith(":", minuteEnd)
        && text.startsWith(".", secondEnd)
        && skipRange(text, secondEnd + 1, '0', '9') == text.length()) {
      int end = text.length();
      while (text.charAt(end - 1) == '0') {
        end--;
      }
      return text.substring(0, end == secondEnd + 1 ? secondEnd : end);
    }
    try {
      return start == 0 ? text : OffsetDateTime.parse(text).toInstant().toString();
    } catch (DateTimeException e) {
      return text;
    }
  }

  private static int skipRange(String text, int start, char lowest, char highest) {
    int index = start;
    while (index < text.length() && text.charAt(index) >= lowest && text.charAt(index) <= highest) {
      index++;
    }
    return index;
  }
}
