package io.bordermine.site.partitions;

import io.bordermine.counting.PackedNames;
import io.bordermine.site.batch.BasketHashes;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.batch.ReceiptKeys;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The id of a receipt as a user types it: {@code VALUE,VALUE} or {@code NAME=VALUE,NAME=VALUE}. */
final class ReceiptId {
  private static final String SEPARATOR = String.valueOf(ReceiptKeys.SEPARATOR);

  private final String text;

  /** Empty unless every value has its own name. */
  private final Map<String, String> valuesByName = new HashMap<>();

  private final LongSet permutedKeys;

  ReceiptId(String text) {
    this.text = text;
    List<String[]> pairs =
        Stream.of(text.split(",(?=[^,=]+=)", -1)).map(pair -> pair.split("=", 2)).toList();
    if (pairs.stream().allMatch(pair -> pair.length == 2)) {
      pairs.forEach(pair -> valuesByName.put(IdFields.normalizeName(pair[0]), pair[1]));
    }
    if (valuesByName.size() < pairs.size()) {
      valuesByName.clear();
    }
    permutedKeys =
        hashPermutations(
            valuesByName.isEmpty()
                ? text.replace(",", SEPARATOR)
                : String.join(SEPARATOR, valuesByName.values()));
  }

  /** Returns the keys that the values of {@code storedId} have in any order. */
  static LongSet hashPermutations(String storedId) {
    List<String> values = new ArrayList<>(List.of(storedId.split(SEPARATOR, -1)));
    List<String> permutations = new ArrayList<>();
    if (values.size() <= IdFields.MAX_FIELD_COUNT) {
      addPermutations(values, 0, permutations);
    }
    return hashIds(permutations, IdFields.UNSTATED, true);
  }

  /** Returns the key of an id with several named values, and nothing for any other. */
  OptionalLong findNamedKey() {
    if (valuesByName.size() < 2) {
      return OptionalLong.empty();
    }
    var fields = new IdFields(List.copyOf(valuesByName.keySet()));
    return hashIds(listSpellings(fields), fields, true).longStream().findFirst();
  }

  /** Returns the text that names {@code storedId} in a batch with {@code fields}. */
  static String formatId(String storedId, IdFields fields) {
    String[] values = storedId.split(SEPARATOR, -1);
    return IntStream.range(0, values.length)
        .mapToObj(
            index -> (fields.size() > 1 ? fields.listNames().get(index) + "=" : "") + values[index])
        .collect(Collectors.joining(","));
  }

  /** Returns the keys of stored ids, or their hashes with the padding. */
  static LongSet hashIds(List<String> ids, IdFields fields, boolean ignoresPadding) {
    PackedNames names = PackedNames.of(ids.toArray(String[]::new));
    return new LongOpenHashSet(
        ignoresPadding ? ReceiptKeys.of(names, fields).keys() : BasketHashes.hashIds(names));
  }

  /** Returns the stored forms that this id may have under {@code fields}. */
  List<String> listSpellings(IdFields fields) {
    List<String> spellings = new ArrayList<>();
    if (fields.size() <= 1) {
      // A till may send several values without names.
      spellings.addAll(List.of(text, text.replace(",", SEPARATOR)));
    }
    if (hasNames(fields)) {
      spellings.add(
          fields.listNames().stream()
              .map(valuesByName::get)
              .collect(Collectors.joining(SEPARATOR)));
    }
    return spellings;
  }

  /** Returns whether the order of the values is known under {@code fields}. */
  boolean isComparable(IdFields fields) {
    return valuesByName.isEmpty() ? fields.size() <= 1 : hasNames(fields);
  }

  /** Returns the keys of the ids that have these values, in any order and with any names. */
  LongSet getPermutedKeys() {
    return permutedKeys;
  }

  private boolean hasNames(IdFields fields) {
    return fields.isStated()
        && fields.size() == valuesByName.size()
        && valuesByName.keySet().containsAll(fields.listNames());
  }

  private static void addPermutations(List<String> values, int start, List<String> permutations) {
    if (start == values.size()) {
      permutations.add(String.join(SEPARATOR, values));
    }
    for (int index = start; index < values.size(); index++) {
      Collections.swap(values, start, index);
      addPermutations(values, start + 1, permutations);
      Collections.swap(values, start, index);
    }
  }
}
