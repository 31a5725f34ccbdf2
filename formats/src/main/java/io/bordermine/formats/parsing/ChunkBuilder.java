package io.bordermine.formats.parsing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Amounts;
import io.bordermine.counting.BasketBatch;
import io.bordermine.counting.BasketBatchBuilder;
import io.bordermine.counting.BasketTagsBuilder;
import io.bordermine.counting.PackedNames;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.EmptyReceipt;
import io.bordermine.formats.InputSettings.ItemFormatting;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.ByteArrayOutputStream;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects baskets and emits them in chunks of bounded size. */
public final class ChunkBuilder {
  private static final int CHUNK_ITEM_COUNT = 1 << 21;

  private final Consumer<BasketChunk> consumer;
  private final Consumer<EmptyReceipt> emptyReceiptConsumer;
  private BasketBatchBuilder builder = new BasketBatchBuilder();
  private final ByteArrayOutputStream idBytes = new ByteArrayOutputStream();
  private final IntArrayList idOffsets = IntArrayList.of(0);

  /** The builder's code plus 1 of each name that was added by its index, which spares a lookup. */
  private int[] codesByIndex = {};

  private final IntArrayList codedIndexes = new IntArrayList();
  private BitSet basketsWithReturns = new BitSet();
  private BasketTagsBuilder chunkTags = new BasketTagsBuilder();
  private List<String> basketTags = List.of();
  private List<String> nullValues = List.of();
  private @Nullable Character itemSeparator;
  private @Nullable ItemFormatting itemFormatting = ItemFormatting.REMOVE;
  private @Nullable String site;
  private @Nullable LocalDate date;

  public ChunkBuilder(Consumer<BasketChunk> consumer) {
    this(consumer, _ -> {});
  }

  public ChunkBuilder(Consumer<BasketChunk> consumer, Consumer<EmptyReceipt> emptyReceiptConsumer) {
    this.consumer = consumer;
    this.emptyReceiptConsumer = emptyReceiptConsumer;
  }

  /** Sets the texts that are no item. */
  public void setNullValues(List<String> texts) {
    nullValues = texts;
  }

  /** Sets the character at which {@link #addCell} splits. */
  public void setItemSeparator(@Nullable Character separator) {
    itemSeparator = separator;
  }

  public void setItemFormatting(@Nullable ItemFormatting formatting) {
    itemFormatting = formatting;
  }

  public String readItem(String text) {
    return CellValues.readItem(text, itemFormatting);
  }

  void addCell(String cell) {
    if (itemSeparator == null) {
      addItem(readItem(cell));
    } else {
      CellValues.splitCell(CellValues.normalizeText(cell), itemSeparator)
          .forEach(part -> addItem(readItem(part)));
    }
  }

  /** Sets the site and date of the following baskets. */
  public void selectPartition(@Nullable String nextSite, @Nullable LocalDate nextDate) {
    if (!Objects.equals(site, nextSite) || !Objects.equals(date, nextDate)) {
      flush();
      site = nextSite;
      date = nextDate;
    }
  }

  /** Sets the tags of the following baskets: each name followed by its value. */
  public void setTags(List<String> tags) {
    basketTags = tags;
  }

  /** Adds an item to the current basket, unless {@code name} is empty. */
  public void addItem(String name) {
    if (!name.isEmpty() && !nullValues.contains(name)) {
      builder.addItem(name);
    }
  }

  /**
   * Adds element {@code index} of {@code names} with its amount, which may be {@link Amounts#NONE}.
   * The names must be items, and must not change before the next {@link #flush}.
   */
  public void addItem(List<String> names, int index, long amount) {
    if (amount != Amounts.NONE) {
      builder.addItem(names.get(index), amount);
    } else if (index < codesByIndex.length && codesByIndex[index] > 0) {
      builder.addCode(codesByIndex[index] - 1);
    } else {
      codesByIndex = IntArrays.grow(codesByIndex, index + 1);
      codesByIndex[index] = builder.addItem(names.get(index)) + 1;
      codedIndexes.add(index);
    }
  }

  /** Ends a basket that has at least one item. */
  public void endBasket(String basketId, boolean hasReturn) {
    if (hasReturn) {
      basketsWithReturns.set(builder.getBasketCount());
    }
    idBytes.writeBytes(basketId.getBytes(UTF_8));
    idOffsets.add(idBytes.size());
    endBasket();
  }

  public void addEmptyReceipt(String basketId, boolean isReturn) {
    emptyReceiptConsumer.accept(new EmptyReceipt(site, date, basketId, isReturn));
  }

  public void endBasket() {
    int basket = builder.getBasketCount();
    builder.endBasket();
    for (int index = 0;
        index < basketTags.size() && builder.getBasketCount() > basket;
        index += 2) {
      chunkTags.addTag(basket, basketTags.get(index), basketTags.get(index + 1));
    }
    if (builder.getItemCount() >= CHUNK_ITEM_COUNT) {
      flush();
    }
  }

  /** Adds baskets whose names are cells as the file has them. */
  public void addBatch(BasketBatch batch) {
    String[] names =
        mayNeedNormalization(batch.packedNames())
            ? Arrays.stream(batch.itemNames()).map(this::readItem).toArray(String[]::new)
            : null;
    if (!nullValues.isEmpty()
        || itemSeparator != null
        || (names != null && !Arrays.equals(names, batch.itemNames()))) {
      String[] cells = names == null ? batch.itemNames() : names;
      for (int basket = 0; basket < batch.getBasketCount(); basket++) {
        for (int index = batch.offsets()[basket]; index < batch.offsets()[basket + 1]; index++) {
          addCell(cells[batch.items()[index]]);
        }
        endBasket();
      }
      return;
    }
    flush();
    if (batch.getBasketCount() > 0) {
      consumer.accept(new BasketChunk(site, date, batch, null, new BitSet()));
    }
  }

  public void flush() {
    if (builder.getBasketCount() > 0) {
      PackedNames ids =
          idOffsets.size() == 1
              ? null
              : new PackedNames(idBytes.toByteArray(), idOffsets.toIntArray());
      consumer.accept(
          new BasketChunk(
              site, date, chunkTags.tagBaskets(builder.build()), ids, basketsWithReturns));
      chunkTags = new BasketTagsBuilder();
      basketsWithReturns = new BitSet();
      idBytes.reset();
      idOffsets.size(1);
      builder = new BasketBatchBuilder();
      codedIndexes.forEach((int index) -> codesByIndex[index] = 0);
      codedIndexes.clear();
    }
  }

  /** Returns whether a name has a space, a control character or a character beyond ASCII. */
  private static boolean mayNeedNormalization(PackedNames names) {
    for (byte character : names.getBytes()) {
      if (character <= ' ') {
        return true;
      }
    }
    return false;
  }
}
