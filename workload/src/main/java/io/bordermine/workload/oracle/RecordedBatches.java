package io.bordermine.workload.oracle;

import io.bordermine.workload.generator.Baskets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps batches of arbitrary item names in memory. */
public final class RecordedBatches implements BatchSource {
  private final Map<BatchReference, Baskets> batches = new HashMap<>();
  private final Map<BatchReference, LocalDate> dates = new HashMap<>();
  private final Map<BatchReference, List<Map<String, String>>> tags = new HashMap<>();
  private final Map<BatchReference, long[]> amounts = new HashMap<>();
  private final Map<String, Integer> codes = new HashMap<>();
  private final List<String> names = new ArrayList<>(List.of("(unknown)"));

  /** Records a batch and returns its basket count. */
  public synchronized int addBatch(
      String site, String batchId, Collection<? extends Collection<String>> baskets) {
    List<int[]> encoded =
        baskets.stream()
            .filter(basket -> !basket.isEmpty())
            .map(basket -> basket.stream().mapToInt(this::assignCode).distinct().toArray())
            .toList();
    batches.put(new BatchReference(site, batchId), Baskets.copyOf(encoded));
    return encoded.size();
  }

  /** Records the date of a batch. A scope with dates needs that of every batch at its sites. */
  public synchronized void setDate(String site, String batchId, LocalDate date) {
    dates.put(new BatchReference(site, batchId), date);
  }

  @Override
  public synchronized LocalDate getDate(String site, String batchId) {
    BatchReference reference = new BatchReference(site, batchId);
    return Objects.requireNonNull(dates.get(reference), () -> reference + " has no recorded date");
  }

  /** Records the tags of each basket of a batch. */
  public synchronized void setTags(
      String site, String batchId, List<Map<String, String>> basketTags) {
    tags.put(new BatchReference(site, batchId), basketTags);
  }

  @Override
  public synchronized List<Map<String, String>> getTags(String site, String batchId) {
    return tags.getOrDefault(
        new BatchReference(site, batchId),
        Collections.nCopies(getBatch(site, batchId).size(), Map.of()));
  }

  /** Records an amount for each item of a batch whose baskets have distinct items. */
  public synchronized void setAmounts(String site, String batchId, long[] itemAmounts) {
    amounts.put(new BatchReference(site, batchId), itemAmounts);
  }

  @Override
  public synchronized long @Nullable [] getAmounts(String site, String batchId) {
    return amounts.get(new BatchReference(site, batchId));
  }

  private int assignCode(String name) {
    if (codes.putIfAbsent(name, names.size()) == null) {
      names.add(name);
    }
    return getItemCode(name);
  }

  @Override
  public synchronized Baskets getBatch(String site, String batchId) {
    BatchReference reference = new BatchReference(site, batchId);
    return Objects.requireNonNull(batches.get(reference), () -> reference + " was not recorded");
  }

  @Override
  public synchronized int getItemCode(String name) {
    return codes.getOrDefault(name, UNKNOWN_ITEM);
  }

  @Override
  public synchronized String getItemName(int code) {
    return names.get(code);
  }
}
