package io.bordermine.cli.ingest;

import static java.util.Objects.requireNonNullElse;

import io.bordermine.core.Validation;
import io.bordermine.counting.BasketTags;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.EmptyReceipt;
import io.bordermine.formats.IdField;
import io.bordermine.formats.LoadRules;
import io.bordermine.formats.reader.BasketReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the tables of a command into one spool, and assigns each basket to its partition. */
final class InputCollector {
  record Key(String site, @Nullable LocalDate date) {}

  private final LoadOptions options;
  private final boolean keepsIds;
  private final SiteSelector siteSelector;
  private final InputSpool spool;
  private final @Nullable LocalDate statedDate;
  private final SortedMap<Key, IntList> basketsByKey =
      new TreeMap<>(
          Comparator.comparing(Key::site)
              .thenComparing(Key::date, Comparator.nullsFirst(Comparator.naturalOrder())));
  private final Map<Key, Long> returnCounts = new HashMap<>();
  private final Map<String, Map<String, Set<String>>> tagValuesBySite = new HashMap<>();
  private @Nullable Path firstPath;
  private boolean hasFileDates;
  private List<String> idFields = List.of();

  InputCollector(
      LoadOptions options, boolean keepsIds, SiteSelector siteSelector, InputSpool spool) {
    this.options = options;
    this.keepsIds = keepsIds;
    this.siteSelector = siteSelector;
    this.spool = spool;
    statedDate = options.dates.getDate();
  }

  void readTable(BasketReader reader, LoadRules rules) {
    int firstBasket = spool.getBasketCount();
    reader.readChunks(rules, this::addChunk, this::addEmptyReceipt);
    // An empty file fits any table.
    if (keepsIds && (spool.getBasketCount() > firstBasket || !reader.getIdFields().isEmpty())) {
      checkIdFields(reader);
    }
  }

  /** Returns the fields as {@code NAME:TYPE}; none if the ids are absent or discarded. */
  List<String> getIdFields() {
    return idFields;
  }

  /** Returns whether a column or a directory has dated any basket. */
  boolean hasFileDates() {
    return hasFileDates;
  }

  /** Returns the number of receipts that only return items. */
  Map<Key, Long> getReturnCounts() {
    return returnCounts;
  }

  /** Orders them by site and date. With {@code --spread}, the site is the site column's value. */
  List<Partition> listPartitions() {
    return basketsByKey.entrySet().stream()
        .map(entry -> new Partition(entry.getKey().site, entry.getKey().date, entry.getValue()))
        .toList();
  }

  /** Returns the values of each tag. With {@code --spread}, any site may get all. */
  Map<String, Set<String>> getTagValues(String site) {
    return tagValuesBySite.getOrDefault(options.spread ? "" : site, Map.of());
  }

  private void addChunk(BasketChunk chunk) {
    addBaskets(chunk.site(), chunk.date(), () -> spool.addChunk(chunk));
    for (BasketTags.Column tag : chunk.baskets().tags().columns()) {
      tagValuesBySite
          .computeIfAbsent(
              options.spread ? "" : siteSelector.selectSite(chunk.site()), _ -> new HashMap<>())
          .computeIfAbsent(tag.name(), _ -> new HashSet<>())
          .addAll(tag.values());
    }
  }

  private void addEmptyReceipt(EmptyReceipt receipt) {
    if (keepsIds && receipt.isReturn()) {
      returnCounts.merge(
          new Key(
              siteSelector.selectSite(receipt.site()),
              receipt.date() == null ? statedDate : receipt.date()),
          1L,
          Long::sum);
    } else if (keepsIds) {
      addBaskets(receipt.site(), receipt.date(), () -> spool.addVoid(receipt.id()));
    }
  }

  private void addBaskets(@Nullable String cell, @Nullable LocalDate date, Runnable spoolWrite) {
    String site = options.spread ? requireNonNullElse(cell, "") : siteSelector.selectSite(cell);
    hasFileDates |= date != null;
    IntList baskets =
        basketsByKey.computeIfAbsent(
            new Key(site, date == null ? statedDate : date), _ -> new IntArrayList());
    int firstBasket = spool.getBasketCount();
    spoolWrite.run();
    for (int basket = firstBasket; basket < spool.getBasketCount(); basket++) {
      baskets.add(basket);
    }
  }

  private void checkIdFields(BasketReader reader) {
    Path path = reader.getPaths().getFirst();
    List<String> fields = reader.getIdFields().stream().map(IdField::toString).toList();
    if (firstPath == null) {
      firstPath = path;
      idFields = fields;
    } else if (!fields.equals(idFields)) {
      throw Validation.createError(
          "%s has the id fields %s, but %s has %s; load them in separate commands"
              .formatted(firstPath, idFields, path, fields));
    }
  }
}
