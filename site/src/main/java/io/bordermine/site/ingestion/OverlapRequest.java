package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.Validation;
import java.util.HexFormat;
import java.util.List;

/** The body of a lookup of overlaps: a line of basket hashes, and then one batch id a line. */
record OverlapRequest(long[] basketHashes, List<String> batchIds) {
  private static final int HASH_DIGITS = 16;
  private static final int MAX_HASH_COUNT = 200_000;
  private static final int MAX_BATCH_COUNT = 1000;

  static OverlapRequest parseBody(byte[] content) {
    List<String> lines = new String(content, UTF_8).lines().limit(MAX_BATCH_COUNT + 2).toList();
    Validation.checkArgument(
        lines.size() >= 2 && lines.size() <= MAX_BATCH_COUNT + 1,
        "the body must have a line of hashes and 1 to " + MAX_BATCH_COUNT + " batch ids");
    String digits = lines.getFirst();
    Validation.checkArgument(
        digits.length() % HASH_DIGITS == 0
            && digits.length() / HASH_DIGITS <= MAX_HASH_COUNT
            && digits.chars().allMatch(HexFormat::isHexDigit),
        "the first line must have up to " + MAX_HASH_COUNT + " hashes of 16 hexadecimal digits");
    long[] hashes = new long[digits.length() / HASH_DIGITS];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] =
          HexFormat.fromHexDigitsToLong(digits, index * HASH_DIGITS, (index + 1) * HASH_DIGITS);
    }
    return new OverlapRequest(hashes, lines.stream().skip(1).distinct().toList());
  }
}
