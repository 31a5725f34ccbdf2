package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Groups receipt lines into baskets with an external merge sort. The output is ordered by date,
 * site and basket id, so it does not depend on the order of the lines.
 */
final class ReceiptGrouper implements Closeable {
  static final long DEFAULT_BUFFER_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 6);

  /** The approximate heap size of a basket with its id and its map entry. */
  private static final int BASKET_BYTES = 200;

  private final InputSettings.Dates dateSettings;
  private final boolean datesUsed;
  private final long maxBufferBytes;
  private final Object2IntOpenHashMap<String> itemCodes = new Object2IntOpenHashMap<>();
  private final List<String> itemNames = new ArrayList<>();
  private final List<SpillFile> spillFiles = new ArrayList<>();
  private final PriorityQueue<SortedRun> runs =
      new PriorityQueue<>((first, second) -> compareBaskets(first.current, second.current));

  /** In input order, which the sort exploits when it is nearly the output order. */
  private final Map<Key, Basket> buffer = new LinkedHashMap<>();

  private @Nullable DateParser dateParser;
  private long bufferBytes;
  private @Nullable Basket current;

  private final MidnightCheck midnightCheck = new MidnightCheck();
  private long unnamedBasketCount;
  private long cancelledItemCount;
  private long addedItemCount;
  private long emittedBasketCount;

  /** The parts of the table that must have no basket in common. */
  private final List<TablePart> parts = new ArrayList<>();

  private final Map<TablePart, Integer> partIndexes = new HashMap<>();
  private int partIndex;

  /** The files by the number of their first basket without an id. */
  private final NavigableMap<Long, Path> filesByBasketNumber = new TreeMap<>();

  private @Nullable Path emittedFile;

  private final QuantityParser quantityParser = new QuantityParser();
  private final List<String> unusedColumnNames = new ArrayList<>();
  private final List<BasketValueStatistics> unusedColumnStatistics = new ArrayList<>();

  /** Whether each item code is followed by the two halves of its quantity. */
  private boolean hasQuantities;

  ReceiptGrouper(InputSettings.Dates dateSettings, boolean datesUsed, long maxBufferBytes) {
    this.dateSettings = dateSettings;
    this.datesUsed = datesUsed;
    this.maxBufferBytes = maxBufferBytes;
  }

  /** Creates the parser on demand, because its formats load locale data. */
  DateParser getDateParser() {
    if (dateParser == null) {
      dateParser = new DateParser(dateSettings, datesUsed);
    }
    return dateParser;
  }

  boolean hasConvertedHour24() {
    return dateParser != null && dateParser.hasConvertedHour24();
  }

  QuantityParser getQuantityParser() {
    return quantityParser;
  }

  /** Returns the index of an unused column, which is equal in all files of the table. */
  int registerUnusedColumn(String name) {
    if (!unusedColumnNames.contains(name)) {
      unusedColumnNames.add(name);
      unusedColumnStatistics.add(new BasketValueStatistics());
    }
    return unusedColumnNames.indexOf(name);
  }

  /** Returns statistics that are complete after {@link #emitBaskets}. */
  BasketValueStatistics getStatistics(int unusedColumn) {
    return unusedColumnStatistics.get(unusedColumn);
  }

  /** Adds a value of an unused column to the basket, behind a negative code. */
  void addUnusedValue(int unusedColumn, int hash, boolean startsRun) {
    appendValue(~((unusedColumn << 1) | (startsRun ? 1 : 0)));
    appendValue(hash);
  }

  List<String> getItemNames() {
    return itemNames;
  }

  boolean hasItem(String name) {
    return itemCodes.containsKey(name);
  }

  /** Returns the number of emitted baskets if each had one line, otherwise 0. */
  long getSingleRowCount() {
    return addedItemCount <= emittedBasketCount ? emittedBasketCount : 0;
  }

  /** Returns the file of the chunk that is being emitted, if its baskets have no ids. */
  @Nullable Path getEmittedFile() {
    return emittedFile;
  }

  /** Selects the part of the table and the file that have the following rows. */
  void selectPart(TablePart part, Path file) {
    filesByBasketNumber.put(unnamedBasketCount + 1, file);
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
   * Selects the basket of the following items, and returns its key.
   *
   * @param site empty if there is none
   * @param basketId null for a row that is a whole basket
   */
  Object selectBasket(int dateCode, String site, @Nullable String basketId) {
    Key key =
        new Key(dateCode, site, basketId == null ? Long.toString(++unnamedBasketCount) : basketId);
    if (dateCode != DateParser.NO_DATE && basketId != null && dateSettings.dayStart() == null) {
      midnightCheck.addRow(site, basketId, dateCode, getDateParser());
    }
    if (bufferBytes >= maxBufferBytes) {
      spillBuffer();
    } else if (current != null && current.key.equals(key)) {
      return current.key;
    }
    current = buffer.computeIfAbsent(key, _ -> new Basket(key, partIndex, new int[4], 0));
    checkSamePart(current, partIndex);
    bufferBytes += current.itemCount == 0 ? BASKET_BYTES + key.id.length() : 0;
    return current.key;
  }

  void addItem(String name) {
    int code = itemCodes.getOrDefault(name, itemNames.size());
    if (code == itemNames.size()) {
      itemCodes.put(name, code);
      itemNames.add(name);
    }
    addedItemCount++;
    appendValue(code);
  }

  /** Sets the encoded quantity of the last item. Either all items have one, or none. */
  void addQuantity(long quantity) {
    hasQuantities = true;
    appendValue((int) (quantity >> 32));
    appendValue((int) quantity);
  }

  private void appendValue(int value) {
    Basket basket = Objects.requireNonNull(current);
    basket.items = IntArrays.grow(basket.items, basket.itemCount + 1);
    basket.items[basket.itemCount++] = value;
    bufferBytes += 2 * Integer.BYTES;
  }

  void emitBaskets(ChunkBuilder output, @Nullable OverlapCheck overlapCheck) throws IOException {
    Iterator<Basket> buffered = sortBuffer().iterator();
    addRun(buffer.size(), buffered::next);
    long[] sumsWithPoint = new long[itemNames.size()];
    long[] sumsWithComma = new long[itemNames.size()];
    boolean[] listed = new boolean[itemNames.size()];
    IntArrayList codes = new IntArrayList();
    List<String> items = new ArrayList<>();
    while (!runs.isEmpty()) {
      SortedRun run = runs.remove();
      Basket basket = run.current;
      for (int index = 0; index < basket.itemCount; ) {
        int code = basket.items[index++];
        if (code < 0) {
          getStatistics(~code >> 1).addValue(basket.items[index++], (~code & 1) == 1);
          continue;
        }
        if (!listed[code]) {
          listed[code] = true;
          codes.add(code);
        }
        if (hasQuantities) {
          long quantity =
              ((long) basket.items[index] << 32) | Integer.toUnsignedLong(basket.items[index + 1]);
          index += 2;
          sumsWithPoint[code] += QuantityParser.decodeQuantity(quantity, '.');
          sumsWithComma[code] += QuantityParser.decodeQuantity(quantity, ',');
        }
      }
      addRun(run.remainingCount, run.source);
      if (runs.isEmpty() || compareBaskets(basket, runs.element().current) != 0) {
        for (int index = 0; index < codes.size(); index++) {
          int code = codes.getInt(index);
          String item = itemNames.get(code);
          if (!hasQuantities
              || quantityParser.isPurchase(sumsWithPoint[code], sumsWithComma[code], item)) {
            items.add(item);
          }
          sumsWithPoint[code] = 0;
          sumsWithComma[code] = 0;
          listed[code] = false;
        }
        unusedColumnStatistics.forEach(BasketValueStatistics::endBasket);
        cancelledItemCount += codes.size() - items.size();
        emittedBasketCount += codes.isEmpty() ? 0 : 1;
        emitBasket(basket.key, items, output, overlapCheck);
        codes.clear();
        items.clear();
      } else {
        checkSamePart(basket, runs.element().current.partIndex);
      }
    }
  }

  private void emitBasket(
      Key key, List<String> items, ChunkBuilder output, @Nullable OverlapCheck overlapCheck) {
    boolean hasIds = unnamedBasketCount == 0;
    boolean dated = key.dateCode != DateParser.NO_DATE;
    if (hasIds
        && overlapCheck != null
        && !overlapCheck.addReceipt(
            key.site, dated ? getDateParser().getSortKey(key.dateCode) : 0, key.id, items)) {
      return;
    }
    if (!hasIds && datesUsed && filesByBasketNumber.size() > 1) {
      Path file =
          Objects.requireNonNull(filesByBasketNumber.floorEntry(Long.parseLong(key.id))).getValue();
      if (!file.equals(emittedFile)) {
        output.flush();
        emittedFile = file;
      }
    }
    output.selectPartition(
        key.site.isEmpty() ? null : key.site,
        dated ? getDateParser().resolveDate(key.dateCode) : null);
    items.forEach(output::addItem);
    if (hasIds && items.isEmpty()) {
      output.addEmptyReceipt(key.id);
    } else if (hasIds && datesUsed) {
      output.endBasket(key.id);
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
    bufferBytes = 0;
  }

  private static void writeBasket(Basket basket, DataOutputStream output) throws IOException {
    byte[] site = basket.key.site.getBytes(UTF_8);
    byte[] id = basket.key.id.getBytes(UTF_8);
    ByteBuffer record =
        ByteBuffer.allocate(
            Long.BYTES + Integer.BYTES * (5 + basket.itemCount) + site.length + id.length);
    record
        .putInt(record.capacity() - Integer.BYTES)
        .putLong(basket.dateSortKey)
        .putInt(basket.key.dateCode);
    record.putInt(site.length).put(site).putInt(id.length).put(id).putInt(basket.partIndex);
    record.asIntBuffer().put(basket.items, 0, basket.itemCount);
    output.write(record.array());
  }

  private static Basket readBasket(DataInputStream input) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(input.readInt());
    input.readFully(record.array());
    long dateSortKey = record.getLong();
    Key key = new Key(record.getInt(), readString(record), readString(record));
    int partIndex = record.getInt();
    int[] items = new int[record.remaining() / Integer.BYTES];
    record.asIntBuffer().get(items);
    Basket basket = new Basket(key, partIndex, items, items.length);
    basket.dateSortKey = dateSortKey;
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
    long dateSortKey;

    Basket(Key key, int partIndex, int[] items, int itemCount) {
      this.partIndex = partIndex;
      this.key = key;
      site = key.site;
      idPrefix = packPrefix(key.id);
      this.items = items;
      this.itemCount = itemCount;
    }
  }
}
