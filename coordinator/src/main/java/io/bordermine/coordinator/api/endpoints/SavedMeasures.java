package io.bordermine.coordinator.api.endpoints;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.analysis.ExtraMeasures;
import io.bordermine.core.analysis.ItemsetSelection;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.MeasureSource;
import io.bordermine.core.analysis.SizeProfiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The extra measures of the rows that the view of a saved result selects. They are the start of its
 * attachment, as gzipped JSON.
 *
 * @param itemsets empty without values
 * @param sums for each of {@code itemsets}
 * @param unvaluedBasketCount null without values
 * @param profiledItems the items of the rows; empty without {@code adjustedLift}
 * @param profiles also those of the common items; null without {@code adjustedLift}
 */
record SavedMeasures(
    List<List<String>> itemsets,
    List<ItemsetValues.Sums> sums,
    @Nullable Long unvaluedBasketCount,
    List<String> profiledItems,
    @Nullable Map<String, long[]> profiles)
    implements MeasureSource {
  static final SavedMeasures NONE = new SavedMeasures(List.of(), List.of(), null, List.of(), null);

  /** Fails unless every site has counted, because the outcome is stored. */
  static SavedMeasures computeMeasures(
      ItemsetSelection rows, ExtraMeasures measures, MeasureSource source) {
    if (measures.values() && rows.getRowCount() > ExtraMeasures.MAX_SORTED_ITEMSETS) {
      throw new BordermineException(
          ErrorCode.RESULT_TOO_LARGE,
          "a saved result has values for at most %d itemsets, but %d match; raise the threshold, or add a filter"
              .formatted(ExtraMeasures.MAX_SORTED_ITEMSETS, rows.getRowCount()));
    }
    ItemsetTable table = rows.toTable();
    List<List<String>> itemsets = measures.values() ? table.listItemsets() : List.of();
    ItemsetValues values = measures.values() ? source.sumValues(itemsets) : null;
    List<String> items = measures.adjustedLift() ? listItems(table) : List.of();
    SizeProfiles profiles =
        measures.adjustedLift() ? source.countSizesWithCommonItems(items) : null;
    MeasureRequest.checkComplete(values == null ? List.of() : values.uncountedSites());
    MeasureRequest.checkComplete(profiles == null ? List.of() : profiles.uncountedSites());
    return new SavedMeasures(
        itemsets,
        values == null ? List.of() : itemsets.stream().map(values::getSums).toList(),
        values == null ? null : values.unvaluedBasketCount(),
        items,
        profiles == null ? null : profiles.countsByItem());
  }

  private static List<String> listItems(ItemsetTable table) {
    return Arrays.stream(table.items(), 0, table.offsets()[table.getRowCount()])
        .distinct()
        .mapToObj(item -> table.itemNames()[item])
        .toList();
  }

  boolean containsMeasures(ItemsetSelection rows, ExtraMeasures measures) {
    if (measures.values()
        && (unvaluedBasketCount == null || rows.getRowCount() > itemsets.size())) {
      return false;
    }
    ItemsetTable table = rows.toTable();
    return (!measures.values() || new HashSet<>(itemsets).containsAll(table.listItemsets()))
        && (!measures.adjustedLift() || containsProfiles(listItems(table)));
  }

  /** A common item has a profile too, but one basket can make it common at a small site. */
  private boolean containsProfiles(List<String> items) {
    return profiles != null && Set.copyOf(profiledItems).containsAll(items);
  }

  /** Returns the union with the measures of {@code other} rows of the same result. */
  SavedMeasures addMeasures(SavedMeasures other) {
    Map<List<String>, ItemsetValues.Sums> allSums = mapSums();
    allSums.putAll(other.mapSums());
    Map<String, long[]> allProfiles = new HashMap<>();
    Stream.of(profiles, other.profiles).filter(Objects::nonNull).forEach(allProfiles::putAll);
    return new SavedMeasures(
        List.copyOf(allSums.keySet()),
        List.copyOf(allSums.values()),
        unvaluedBasketCount == null ? other.unvaluedBasketCount : unvaluedBasketCount,
        Stream.concat(profiledItems.stream(), other.profiledItems.stream()).distinct().toList(),
        profiles == null && other.profiles == null ? null : allProfiles);
  }

  private Map<List<String>, ItemsetValues.Sums> mapSums() {
    Map<List<String>, ItemsetValues.Sums> stored = new LinkedHashMap<>();
    IntStream.range(0, itemsets.size())
        .forEach(index -> stored.put(itemsets.get(index), sums.get(index)));
    return stored;
  }

  static SavedMeasures decodeMeasures(byte[] bytes) throws IOException {
    try (var input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return JsonMapper.shared().readValue(input, SavedMeasures.class);
    }
  }

  @Override
  public ItemsetValues sumValues(List<List<String>> requested) {
    Map<List<String>, ItemsetValues.Sums> stored = mapSums();
    if (unvaluedBasketCount == null || !stored.keySet().containsAll(requested)) {
      throw createMissingError("values");
    }
    return new ItemsetValues(stored, unvaluedBasketCount, List.of());
  }

  @Override
  public SizeProfiles countSizes(List<String> items) {
    if (!containsProfiles(items)) {
      throw createMissingError("adjustedLift");
    }
    return new SizeProfiles(Objects.requireNonNull(profiles), List.of());
  }

  @Override
  public SizeProfiles countSizesWithCommonItems(Collection<String> items) {
    return countSizes(List.copyOf(items));
  }

  private static BordermineException createMissingError(String parameter) {
    return new BordermineException(
        ErrorCode.INVALID_ARGUMENT,
        "the result was saved without %s for these rows; repeat the query, and save it with %1$s in its view"
            .formatted(parameter));
  }
}
