package io.bordermine.benchmarks.counting;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/** A hash of itemsets and their counts that depends on neither their order nor their format. */
record ResultDigest(long itemsetCount, long hash) {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  /** Reads lines whose numbers are the items and then the count. Ignores the empty itemset. */
  static ResultDigest readFile(Path file) throws IOException {
    long itemsetCount = 0;
    long hash = 0;
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      for (String line; (line = reader.readLine()) != null; ) {
        long[] numbers =
            NUMBER
                .matcher(line)
                .results()
                .mapToLong(match -> Long.parseLong(match.group()))
                .toArray();
        if (numbers.length > 1) {
          long itemHash =
              Arrays.stream(numbers, 0, numbers.length - 1)
                  .map(item -> HashCommon.murmurHash3(item + 1))
                  .sum();
          hash += HashCommon.murmurHash3(itemHash + numbers[numbers.length - 1]);
          itemsetCount++;
        }
      }
    }
    return new ResultDigest(itemsetCount, hash);
  }
}
