package io.bordermine.site.log.format;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * What an insert changes in an earlier batch.
 *
 * @param basketCount the baskets that enter or leave the window
 * @param basketIndexes in the batch's payload; empty unless {@code kind} is {@link Kind#REMOVE}
 */
public record Revision(long insertSequence, Kind kind, int basketCount, IntList basketIndexes) {
  public enum Kind {
    /** Some baskets leave the window. */
    REMOVE,
    /** All remaining baskets leave it, because their date is replaced. */
    CLEAR,
    /** The baskets of a staged batch enter it. */
    ACTIVATE
  }

  /** Record headers store the index in this list. */
  private static final List<Kind> KINDS = List.of(Kind.REMOVE, Kind.CLEAR, Kind.ACTIVATE);

  public static Revision createRemoval(long insertSequence, IntList basketIndexes) {
    return new Revision(insertSequence, Kind.REMOVE, basketIndexes.size(), basketIndexes);
  }

  /** Updates the indexes of those of a batch's {@code storedCount} baskets that are absent. */
  public void applyTo(BitSet absentBaskets, int storedCount) {
    if (kind == Kind.REMOVE) {
      basketIndexes.intStream().forEach(absentBaskets::set);
    } else {
      absentBaskets.set(0, storedCount, kind == Kind.CLEAR);
    }
  }

  public int getEncodedSize(boolean withKind) {
    return Long.BYTES + (withKind ? 1 : 0) + Integer.BYTES * (1 + basketIndexes.size());
  }

  public void writeTo(ByteBuffer output, boolean withKind) {
    output.putLong(insertSequence);
    if (withKind) {
      output.put((byte) KINDS.indexOf(kind));
    }
    output.putInt(basketCount);
    basketIndexes.intStream().forEach(output::putInt);
  }

  public static Revision parseFrom(ByteBuffer input, boolean withKind) {
    long insertSequence = input.getLong();
    Kind kind = withKind ? KINDS.get(input.get()) : Kind.REMOVE;
    var revision = new Revision(insertSequence, kind, input.getInt(), new IntArrayList());
    while (kind == Kind.REMOVE && revision.basketIndexes.size() < revision.basketCount) {
      revision.basketIndexes.add(input.getInt());
    }
    return revision;
  }
}
