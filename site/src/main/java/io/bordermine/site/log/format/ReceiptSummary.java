package io.bordermine.site.log.format;

import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of an insert's receipt ids and corrections.
 *
 * @param hash of the ids and items of all receipts in the request; 0 if it has none
 * @param skippedCount the receipts of the request that were in the window, or are outdated
 * @param revisions at most one for each earlier batch
 * @param relocation null unless the insert moves a batch within the log
 */
public record ReceiptSummary(
    long hash,
    int skippedCount,
    List<Revision> revisions,
    Corrections corrections,
    @Nullable Relocation relocation) {
  public static final ReceiptSummary NONE = new ReceiptSummary(0, 0, List.of(), Corrections.NONE);

  // Each marker separates the summary from the batch id, whose UTF-8 cannot contain it.
  private static final byte SHORT_MARKER = (byte) 0xFF;
  private static final byte LONG_MARKER = (byte) 0xFE;
  private static final byte RELOCATION_MARKER = (byte) 0xFD;

  /**
   * The fields that only the long encoding has.
   *
   * @param emptyHash of the ids of the request's receipts without items; 0 if it has none
   * @param voidedCount the receipts that those removed
   * @param outdatedCount the skipped receipts that an earlier correction has replaced or removed
   * @param stagedCount the baskets that wait for their activation; -1 unless the batch is staged
   */
  public record Corrections(long emptyHash, int voidedCount, int outdatedCount, int stagedCount) {
    public static final int NOT_STAGED = -1;
    static final Corrections NONE = new Corrections(0, 0, 0, NOT_STAGED);
  }

  public ReceiptSummary(
      long hash, int skippedCount, List<Revision> revisions, Corrections corrections) {
    this(hash, skippedCount, revisions, corrections, null);
  }

  /** Returns a summary with the counts of the batch's first insert. */
  public ReceiptSummary getFirstOutcome() {
    if (relocation == null) {
      return this;
    }
    List<Revision> totals =
        List.of(
            new Revision(0, Revision.Kind.REMOVE, relocation.replacedCount(), IntList.of()),
            new Revision(0, Revision.Kind.CLEAR, relocation.removedCount(), IntList.of()));
    return new ReceiptSummary(hash, skippedCount, totals, corrections);
  }

  public boolean hasIds() {
    return hash != 0;
  }

  public boolean isStaged() {
    return corrections.stagedCount != Corrections.NOT_STAGED;
  }

  /** Returns the number of baskets that gave way to a basket with their id. */
  public int getReplacedCount() {
    return countBaskets(Revision.Kind.REMOVE) - corrections.voidedCount;
  }

  /** Returns the number of other baskets that left the window. */
  public int getRemovedCount() {
    return countBaskets(Revision.Kind.CLEAR) + corrections.voidedCount;
  }

  int countBaskets(Revision.Kind kind) {
    int count = 0;
    for (Revision revision : revisions) {
      count += revision.kind() == kind ? revision.basketCount() : 0;
    }
    return count;
  }

  static boolean isMarker(byte value) {
    return value == SHORT_MARKER || value == LONG_MARKER || value == RELOCATION_MARKER;
  }

  /** A header's hash covers its encoding, so the shortest one that can hold it is the only one. */
  private boolean needsLongEncoding() {
    return relocation != null
        || !corrections.equals(Corrections.NONE)
        || (!revisions.isEmpty() && revisions.getFirst().kind() != Revision.Kind.REMOVE);
  }

  int getEncodedSize() {
    boolean isLong = needsLongEncoding();
    int size =
        isLong
            ? 1 + 2 * Long.BYTES + 4 * Integer.BYTES
            : hasIds() ? 1 + Long.BYTES + Integer.BYTES : 0;
    for (Revision revision : revisions) {
      size += revision.getEncodedSize(isLong);
    }
    return size + (relocation == null ? 0 : Relocation.ENCODED_SIZE);
  }

  void writeTo(ByteBuffer output) {
    boolean isLong = needsLongEncoding();
    if (isLong || hasIds()) {
      output.put(relocation != null ? RELOCATION_MARKER : isLong ? LONG_MARKER : SHORT_MARKER);
      output.putLong(hash).putInt(skippedCount);
    }
    if (isLong) {
      output.putLong(corrections.emptyHash).putInt(corrections.voidedCount);
      output.putInt(corrections.outdatedCount).putInt(corrections.stagedCount);
    }
    if (relocation != null) {
      relocation.writeTo(output);
    }
    revisions.forEach(revision -> revision.writeTo(output, isLong));
  }

  /** Reads all of {@code input}, which is empty or starts with a marker. */
  static ReceiptSummary parseFrom(ByteBuffer input) {
    if (!input.hasRemaining()) {
      return NONE;
    }
    byte marker = input.get();
    boolean isLong = marker != SHORT_MARKER;
    long hash = input.getLong();
    int skippedCount = input.getInt();
    Corrections corrections =
        isLong
            ? new Corrections(input.getLong(), input.getInt(), input.getInt(), input.getInt())
            : Corrections.NONE;
    Relocation relocation = marker == RELOCATION_MARKER ? Relocation.parseFrom(input) : null;
    List<Revision> revisions = new ArrayList<>();
    while (input.hasRemaining()) {
      revisions.add(Revision.parseFrom(input, isLong));
    }
    return new ReceiptSummary(hash, skippedCount, revisions, corrections, relocation);
  }
}
