package io.bordermine.site.partitions;

import io.bordermine.core.Validation;
import java.util.HexFormat;

/**
 * The state of a primary when a client was about to send a write. See
 * journal/decisions/write-fences.md.
 *
 * @param issuer identifies the {@link FenceHistory}
 * @param version that of the history
 * @param sequence the end of the log
 * @param loadId equal for the requests of one load, which do not fence each other
 */
public record Fence(long issuer, long version, long sequence, long loadId) {
  private static final int FIELD_LENGTH = 2 * Long.BYTES;

  public static Fence parseText(String text) {
    Validation.checkArgument(
        text.matches("[0-9a-f]{64}"), "fence must be the value that GET /fence has returned");
    return new Fence(
        parseField(text, 0), parseField(text, 1), parseField(text, 2), parseField(text, 3));
  }

  private static long parseField(String text, int index) {
    return HexFormat.fromHexDigitsToLong(text, index * FIELD_LENGTH, (index + 1) * FIELD_LENGTH);
  }

  public String formatText() {
    return "%016x%016x%016x%016x".formatted(issuer, version, sequence, loadId);
  }
}
