package io.bordermine.formats.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Amounts;
import io.bordermine.core.plan.TagRules;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.InputSettings.SalesSign;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.SpillFile;
import io.bordermine.formats.parsing.ChunkBuilder;
import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.parsing.QuantityParser;
import io.bordermine.formats.validation.DuplicateReceiptCheck;
import io.bordermine.formats.validation.SalesSignCheck;
import io.bordermine.formats.validation.SplitReceiptCheck;
import io.bordermine.formats.validation.ZeroIdCheck;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups receipt lines into baskets with an external merge sort. The output is ordered by date,
 * site and basket id, so it does not depend on the order of the lines.
 */
final class ReceiptGrouper implements Closeable {
  static final long DEFAULT_BUFFER_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 6);

  /** The approximate heap size of a basket with its id and its map entry. */
  private static final int BASKET_BYTES = 200;

  private static final int MINUTES_PER_DAY = 24 * 60;

  /** A basket's minutes from this one on are those of a column without a role. */
  private static final int MIN_UNASSIGNED_MINUTE = 3 * MINUTES_PER_DAY;

  private static final int TAG_TEXT_BYTES = 40;
  private static final String TAG_SEPARATOR = "\u001F";

  private final InputSettings settings;
  private final LoadRules rules;
  private final boolean datesUsed;
  private final long maxBufferBytes;

  /** Only its dictionary is used, whose packed keys cause half the cache misses of strings. */
  private final BasketBatchBuilder itemCodes = new BasketBatchBuilder();

  private final List<String> itemNames = new ArrayList<>();
  private final List<SpillFile> spillFiles = new ArrayList<>();
  private final PriorityQueue<SortedRun> runs =
      new PriorityQueue<>((first, second) -> compareBaskets(first.current, second.current));

  /** In input order, which the sort exploits when it is nearly the output order. */
  private final Map<Key, Basket> buffer = new LinkedHashMap<>();

  private @Nullable DateParser dateParser;
  private long bufferBytes;
  private @Nullable Basket current;
  private @Nullable Key lastKey;

  /** Whether the row before the last one had {@link #lastKey} too. */
  private boolean isLastKeyRepeated;

  // Consecutive rows mostly have one time.
  private String unassignedTimeText = "";
  private @Nullable LocalTime unassignedTime;

  private final SplitReceiptCheck splitReceiptCheck = new SplitReceiptCheck();
  private long unnamedBasketCount;
  private long cancelledItemCount;
  private long addedItemCount;
  private long emittedBasketCount;

  /** The parts of the table that must have no basket in common. */
  private final List<TablePart> parts = new ArrayList<>();

  private final Map<TablePart, Integer> partIndexes = new HashMap<>();
  private int partIndex;

  private final QuantityParser quantityParser = new QuantityParser();
  private final SalesSignCheck salesSignCheck = new SalesSignCheck();
  private final ZeroIdCheck zeroIdCheck = new ZeroIdCheck();

  /** The basket of the last row with an item. */
  private @Nullable Basket lastFilledBasket;

  /** Whether each item code is followed by the two halves of its quantity. */
  private boolean hasQuantities;

  /** Null unless the two halves of an amount follow those. */
  private @Nullable AmountReader amountReader;

  private boolean refusesNegativeAmounts;

  ReceiptGrouper(InputSettings settings, LoadRules rules, boolean datesUsed, long maxBufferBytes) {
    this.settings = settings;
    this.rules = rules;
    this.datesUsed = datesUsed;
    this.maxBufferBytes = maxBufferBytes;
  }

  /** Creates the parser on demand, because its formats load locale data. */
  DateParser getDateParser() {
    if (dateParser == null) {
      dateParser = new DateParser(settings, rules, datesUsed);
    }
    return dateParser;
  }

  QuantityParser getQuantityParser() {
    return quantityParser;
  }

  ZeroIdCheck getZeroIdCheck() {
    return zeroIdCheck;
  }

  List<String> getItemNames() {
    return itemNames;
  }

  /** Returns the number of emitted baskets if each had one line, otherwise 0. */
  long getSingleRowCount() {
    return addedItemCount <= emittedBasketCount ? emittedBasketCount : 0;
  }

  /** Selects the part of the table that has the following rows. */
  void selectPart(TablePart part) {
    partIndex =
        partIndexes.computeIfAbsent(
            part,
            _ -> {
              parts.add(part);
              return parts.size() - 1;
            });
    current = null;
  }

  private void checkSamePart(Basket basket, int otherPartIndex) {
    if (basket.partIndex != otherPartIndex) {
      throw parts
          .get(basket.partIndex)
          .createOverlapError(parts.get(otherPartIndex), basket.key.id);
    }
  }

  /** Returns the number of items whose quantities in a basket had no positive sum. */
  long getCancelledItemCount() {
    return cancelledItemCount;
  }

  /**
   * Selects the basket of the following items.
   *
   * @param site empty if there is none
   * @param basketId null for a row that is a whole basket
   * @param flags the row's flags of {@link RowFilter}
   */
  void selectBasket(int dateCode, String site, @Nullable String basketId, int flags) {
    Key key =
        new Key(dateCode, site, basketId == null ? Long.toString(++unnamedBasketCount) : basketId);
    if (dateCode != DateParser.NO_DATE
        && basketId != null
        && settings.dates().dayStart() == null
        && RowFilter.isAccepted(flags)) {
      splitReceiptCheck.addRow(site, basketId, dateCode, getDateParser());
    }
    if (bufferBytes >= maxBufferBytes) {
      spillBuffer();
    }
    isLastKeyRepeated = current != null && RowFilter.isAccepted(current.flags);
    if (current == null || !current.key.equals(key)) {
      isLastKeyRepeated = false;
      current = buffer.computeIfAbsent(key, _ -> new Basket(key, partIndex, new int[4], 0));
      checkSamePart(current, partIndex);
      bufferBytes += current.flags == 0 ? BASKET_BYTES + key.id.length() : 0;
    }
    lastKey = key;
    current.flags |= flags;
  }

  /** Describes the last row, whose last cell has {@code keyRole}. Call it after the emission. */
  @Nullable UnterminatedRow describeLastRow(@Nullable ColumnRole keyRole) {
    Key key = lastKey;
    return key == null
        ? null
        : new UnterminatedRow(
            key.site.isEmpty() ? null : key.site,
            key.dateCode == DateParser.NO_DATE ? null : getDateParser().resolveDate(key.dateCode),
            unnamedBasketCount == 0 ? key.id : null,
            isLastKeyRepeated ? null : keyRole);
  }

  /** Adds the result of {@link TagReader#readTags} and the time of a row with an item. */
  void setTags(List<String> tags, int saleTime) {
    Basket basket = Objects.requireNonNull(current);
    bufferBytes += basket.tags == null ? (long) TAG_TEXT_BYTES * tags.size() : 0;
    basket.mergeTags(tags, saleTime);
    zeroIdCheck.addRow(basket.key.id, basket.itemCount > 0, basket == lastFilledBasket);
    lastFilledBasket = basket;
    int minute = dateParser == null ? DateParser.NO_MINUTE : dateParser.getMinuteOfDate();
    if (minute != DateParser.NO_MINUTE) {
      basket.mergeMinutes(minute, minute);
    }
  }

  /** Adds the time in a column without a role to the span of a basket whose date has no time. */
  void addUnassignedTime(String text) {
    if (text.isEmpty()
        || (dateParser != null && dateParser.getMinuteOfDate() != DateParser.NO_MINUTE)) {
      return;
    }
    if (!text.equals(unassignedTimeText)) {
      unassignedTimeText = text;
      unassignedTime = DateParser.findTimeOfDay(text);
    }
    if (unassignedTime != null) {
      int minute = 2 * MIN_UNASSIGNED_MINUTE + unassignedTime.toSecondOfDay() / 60;
      Objects.requireNonNull(current).mergeMinutes(minute, minute);
    }
  }

  void addItem(String name) {
    int code = itemCodes.encodeItem(name);
    if (code == itemNames.size()) {
      itemNames.add(name);
    }
    addedItemCount++;
    appendValue(code);
  }

  /** Sets the encoded quantity of the last item. Either all items have one, or none. */
  void addQuantity(long quantity) {
    hasQuantities = true;
    appendHalves(quantity);
  }

  /**
   * Sets the amount of the last item, after its quantity. Either all items have a cell, or none.
   */
  void addAmount(Object cell, boolean refusesNegative) {
    amountReader = amountReader == null ? new AmountReader(settings) : amountReader;
    refusesNegativeAmounts |= refusesNegative;
    appendHalves(amountReader.readAmount(cell));
  }

  private void appendHalves(long value) {
    appendValue((int) (value >> 32));
    appendValue((int) value);
  }

  private static long joinHalves(int[] values, int index) {
    return ((long) values[index] << 32) | Integer.toUnsignedLong(values[index + 1]);
  }

  private void appendValue(int value) {
    Basket basket = Objects.requireNonNull(current);
    basket.items = IntArrays.grow(basket.items, basket.itemCount + 1);
    basket.items[basket.itemCount++] = value;
    bufferBytes += 2 * Integer.BYTES;
  }

  void emitBaskets(ChunkBuilder output, @Nullable DuplicateReceiptCheck duplicateCheck)
      throws IOException {
    if (dateParser != null) {
      dateParser.checkCells();
    }
    Iterator<Basket> buffered = sortBuffer().iterator();
    addRun(buffer.size(), buffered::next);
    long[] sumsWithPoint = new long[itemNames.size()];
    long[] sumsWithComma = new long[itemNames.size()];
    boolean[] listed = new boolean[itemNames.size()];
    IntArrayList codes = new IntArrayList();
    IntArrayList items = new IntArrayList();
    LongList amounts = new LongArrayList();
    BasketAmounts sums =
        amountReader == null
            ? null
            : new BasketAmounts(amountReader, itemNames, refusesNegativeAmounts);
    int salesSign = settings.quantities().salesSign() == SalesSign.NEGATIVE ? -1 : 1;
    int flags = 0;
    while (!runs.isEmpty()) {
      SortedRun run = runs.remove();
      Basket basket = run.current;
      flags |= basket.flags;
      for (int index = 0; index < basket.itemCount; ) {
        int code = basket.items[index++];
        if (!listed[code]) {
          listed[code] = true;
          codes.add(code);
        }
        long quantity = hasQuantities ? joinHalves(basket.items, index) : 1;
        if (hasQuantities) {
          index += 2;
          sumsWithPoint[code] += salesSign * QuantityParser.decodeQuantity(quantity, '.');
          sumsWithComma[code] += salesSign * QuantityParser.decodeQuantity(quantity, ',');
        }
        if (sums != null) {
          sums.addLine(code, joinHalves(basket.items, index), quantity == 0);
          index += 2;
        }
      }
      addRun(run.remainingCount, run.source);
      if (runs.isEmpty() || compareBaskets(basket, runs.element().current) != 0) {
        boolean hasReturn = false;
        for (int index = 0; index < codes.size(); index++) {
          int code = codes.getInt(index);
          int sign =
              hasQuantities
                  ? quantityParser.getSign(
                      sumsWithPoint[code], sumsWithComma[code], itemNames.get(code))
                  : 1;
          hasReturn |= sign < 0;
          long amount = sums == null ? Amounts.NONE : sums.takeAmount(code, basket.key.id);
          if (sign > 0) {
            items.add(code);
            amounts.add(amount);
          }
          sumsWithPoint[code] = 0;
          sumsWithComma[code] = 0;
          listed[code] = false;
        }
        salesSignCheck.addBasket(!items.isEmpty(), hasReturn);
        checkTimeSpan(basket);
        cancelledItemCount += codes.size() - items.size();
        emittedBasketCount += codes.isEmpty() ? 0 : 1;
        RowFilter.checkBasket(flags, basket.key.id, settings.rowFilter());
        if (RowFilter.isAccepted(flags)) {
          emitBasket(basket, items, amounts, hasReturn, output, duplicateCheck);
        }
        flags = 0;
        codes.clear();
        items.clear();
        amounts.clear();
        if (sums != null) {
          sums.endBasket();
        }
      } else {
        checkSamePart(basket, runs.element().current.partIndex);
        runs.element().current.mergeTags(basket.tags, basket.saleTime);
        runs.element().current.mergeMinutes(basket.firstMinute, basket.lastMinute);
      }
    }
  }

  /** Checks the emitted baskets, unless the user stated the sign of a sale. */
  void checkSalesSign() {
    if (settings.quantities().salesSign() == null) {
      salesSignCheck.checkCounts();
    }
  }

  /** Rejects an id that a till appears to have used twice on one date. */
  private void checkTimeSpan(Basket basket) {
    int minutes = basket.lastMinute - basket.firstMinute;
    if (minutes > TimeUnit.HOURS.toMinutes(settings.dates().maxBasketHours())) {
      throw new InputException(
          ("the rows of basket %s are %d minutes apart, so its id may be used twice; add the column with the time to"
                  + " --basket-column if each receipt has one time, or pass --max-basket-hours 24 if a basket can last so long")
              .formatted(
                  CellValues.quoteValue(basket.key.id.replace(BasketChunk.ID_SEPARATOR, ',')),
                  minutes));
    }
  }

  private void emitBasket(
      Basket basket,
      IntArrayList items,
      LongList amounts,
      boolean hasReturn,
      ChunkBuilder output,
      @Nullable DuplicateReceiptCheck duplicateCheck) {
    Key key = basket.key;
    List<String> tags = basket.listTags();
    boolean hasIds = unnamedBasketCount == 0;
    boolean dated = key.dateCode != DateParser.NO_DATE;
    if (hasIds
        && duplicateCheck != null
        && !duplicateCheck.addReceipt(
            key.site,
            dated ? getDateParser().getSortKey(key.dateCode) : 0,
            key.id,
            items.intStream().mapToObj(itemNames::get).toList(),
            amounts,
            tags)) {
      return;
    }
    LocalDate date = dated ? getDateParser().resolveDate(key.dateCode) : null;
    if (date != null) {
      rules.checkDate(date);
    }
    output.selectPartition(key.site.isEmpty() ? null : key.site, date);
    output.setTags(tags);
    for (int index = 0; index < items.size(); index++) {
      output.addItem(itemNames, items.getInt(index), amounts.getLong(index));
    }
    if (hasIds && items.isEmpty()) {
      output.addEmptyReceipt(key.id, hasReturn);
    } else if (hasIds && datesUsed) {
      output.endBasket(key.id, hasReturn);
    } else {
      output.endBasket();
    }
  }

  @Override
  public void close() throws IOException {
    for (SpillFile file : spillFiles) {
      file.close();
    }
  }

  private void addRun(int basketCount, BasketSource source) throws IOException {
    if (basketCount > 0) {
      runs.add(new SortedRun(source.readBasket(), basketCount - 1, source));
    }
  }

  private List<Basket> sortBuffer() {
    List<Basket> baskets = new ArrayList<>(buffer.values());
    baskets.forEach(basket ->
        basket.dateSortKey =
            basket.key.dateCode == DateParser.NO_DATE
                ? 0
                : getDateParser().getSortKey(basket.key.dateCode));
    baskets.sort(ReceiptGrouper::compareBaskets);
    return baskets;
  }

  private void spillBuffer() {
    try {
      SpillFile file = new SpillFile();
      spillFiles.add(file);
      for (Basket basket : sortBuffer()) {
        writeBasket(basket, file.getOutput());
      }
      DataInputStream input = file.openInput();
      addRun(buffer.size(), () -> readBasket(input));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.clear();
    current = null;
    bufferBytes = 0;
  }

  private static void writeBasket(Basket basket, DataOutputStream output) throws IOException {
    byte[] site = basket.key.site.getBytes(UTF_8);
    byte[] id = basket.key.id.getBytes(UTF_8);
    // A final separator tells an empty list from null.
    byte[] tags =
        (basket.tags == null ? "" : String.join(TAG_SEPARATOR, basket.tags) + TAG_SEPARATOR)
            .getBytes(UTF_8);
    ByteBuffer record =
        ByteBuffer.allocate(
            Long.BYTES
                + Integer.BYTES * (9 + basket.itemCount)
                + site.length
                + id.length
                + tags.length);
    record
        .putInt(record.capacity() - Integer.BYTES)
        .putLong(basket.dateSortKey)
        .putInt(basket.key.dateCode);
    record
        .putInt(site.length)
        .put(site)
        .putInt(id.length)
        .put(id)
        .putInt(basket.partIndex)
        .putInt(basket.flags)
        .putInt(tags.length)
        .put(tags)
        .putInt(basket.saleTime)
        .putShort(basket.firstMinute)
        .putShort(basket.lastMinute);
    record.asIntBuffer().put(basket.items, 0, basket.itemCount);
    output.write(record.array());
  }

  private static Basket readBasket(DataInputStream input) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(input.readInt());
    input.readFully(record.array());
    long dateSortKey = record.getLong();
    Key key = new Key(record.getInt(), readString(record), readString(record));
    int partIndex = record.getInt();
    int flags = record.getInt();
    String tags = readString(record);
    int saleTime = record.getInt();
    short firstMinute = record.getShort();
    short lastMinute = record.getShort();
    int[] items = new int[record.remaining() / Integer.BYTES];
    record.asIntBuffer().get(items);
    Basket basket = new Basket(key, partIndex, items, items.length);
    basket.dateSortKey = dateSortKey;
    basket.flags = flags;
    basket.mergeMinutes(firstMinute, lastMinute);
    basket.mergeTags(tags.isEmpty() ? null : List.of(tags.split(TAG_SEPARATOR, 0)), saleTime);
    return basket;
  }

  private static String readString(ByteBuffer record) {
    byte[] bytes = new byte[record.getInt()];
    record.get(bytes);
    return new String(bytes, UTF_8);
  }

  /** Shorter ids come first, which is numeric order: appended receipts follow the earlier ones. */
  private static int compareBaskets(Basket first, Basket second) {
    int order = Long.compare(first.dateSortKey, second.dateSortKey);
    order = order != 0 ? order : first.site.compareTo(second.site);
    order = order != 0 ? order : Long.compare(first.idPrefix, second.idPrefix);
    order = order != 0 ? order : Integer.compare(first.key.id.length(), second.key.id.length());
    return order != 0 ? order : first.key.id.compareTo(second.key.id);
  }

  /** Packs the length and the first 8 characters. If prefixes differ, they order like the ids. */
  private static long packPrefix(String id) {
    long prefix = Math.min(id.length(), 127);
    for (int index = 0; index < 8; index++) {
      boolean saturated = (prefix & 127) == 127;
      prefix =
          prefix << 7
              | (saturated ? 127 : index < id.length() ? Math.min(id.charAt(index), 127) : 0);
    }
    return prefix;
  }

  private record Key(int dateCode, String site, String id) {}

  private record SortedRun(Basket current, int remainingCount, BasketSource source) {}

  private interface BasketSource {
    Basket readBasket() throws IOException;
  }

  /** The lines of one basket that one run holds. */
  private static final class Basket {
    final Key key;
    final int partIndex;

    // Copied from the key, so that most comparisons cause no further cache miss.
    final String site;
    final long idPrefix;

    int[] items;
    int itemCount;
    int flags;
    long dateSortKey;

    /** Null until a row has an item. */
    @Nullable List<String> tags;

    /** The earliest of the rows. */
    int saleTime = DateParser.NO_SALE_TIME;

    // The range of DateParser.getMinuteOfDate in the rows with an item.
    short firstMinute = Short.MAX_VALUE;
    short lastMinute;

    Basket(Key key, int partIndex, int[] items, int itemCount) {
      this.partIndex = partIndex;
      this.key = key;
      site = key.site;
      idPrefix = packPrefix(key.id);
      this.items = items;
      this.itemCount = itemCount;
    }

    /** The date column's times take precedence over those of a column without a role. */
    void mergeMinutes(int first, int last) {
      if (first > last) {
        return;
      }
      boolean isUnassigned = first >= MIN_UNASSIGNED_MINUTE;
      boolean hasUnassigned = firstMinute >= MIN_UNASSIGNED_MINUTE;
      if (firstMinute > lastMinute || (hasUnassigned && !isUnassigned)) {
        firstMinute = (short) first;
        lastMinute = (short) last;
      } else if (!isUnassigned) {
        extendMinutes(first, last);
      } else if (hasUnassigned && lastMinute - firstMinute < MINUTES_PER_DAY / 2) {
        // That column's zone is unknown, so its midnight may be inside a basket.
        int shift =
            MINUTES_PER_DAY
                * Math.floorDiv(first - firstMinute + MINUTES_PER_DAY / 2, MINUTES_PER_DAY);
        extendMinutes(first - shift, last - shift);
      }
    }

    private void extendMinutes(int first, int last) {
      firstMinute = (short) Math.min(firstMinute, first);
      lastMinute = (short) Math.max(lastMinute, last);
    }

    void mergeTags(@Nullable List<String> otherTags, int otherTime) {
      saleTime = Math.min(saleTime, otherTime);
      if (tags == null) {
        tags = otherTags;
      } else if (otherTags != null) {
        TagReader.checkAgreement(tags, otherTags, key.id);
      }
    }

    /** Adds the hour, unless the rows state that tag themselves. */
    List<String> listTags() {
      List<String> stated = Objects.requireNonNullElse(tags, List.of());
      if (saleTime == DateParser.NO_SALE_TIME
          || IntStream.range(0, stated.size() / 2)
              .anyMatch(index -> stated.get(2 * index).equals(TagRules.HOUR))) {
        return stated;
      }
      List<String> all = new ArrayList<>(stated);
      all.add(TagRules.HOUR);
      all.add(Integer.toString(DateParser.getHour(saleTime)));
      return all;
    }
  }
}
