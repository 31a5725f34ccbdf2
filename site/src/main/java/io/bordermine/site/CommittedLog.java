package io.bordermine.site;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of one copy's log that may be served to coordinators. All methods are thread-safe. */
public interface CommittedLog {
  /** The low bits of a batch key, which hold the sequence that inserted the batch. */
  int SEQUENCE_BITS = 40;

  /** Returns the current state, without blocking. */
  State getState();

  /** Registers a callback that runs on the site's event loop after each change of the state. */
  void addListener(Runnable listener);

  /**
   * Returns whether the log contains a position that a coordinator has received from either copy.
   * If so, the committed position is at or above it on return. Call it on the site's event loop,
   * and only while the copy serves.
   *
   * @param published whether clients may have seen the position; if the log lacks such a position,
   *     the copy stops serving and reports why
   */
  boolean confirmPosition(SitePosition position, boolean published);

  /**
   * Tells {@code callback} whether the committed position then includes every write that was
   * acknowledged before this call. Both run on the site's event loop.
   */
  default void confirmRead(Consumer<Boolean> callback) {
    callback.accept(true);
  }

  /** Returns the first epoch after the site's last restore, or 0. */
  default long getHistoryEpoch() {
    return 0;
  }

  /**
   * Returns the last sequence whose operation has been dropped, or 0. Every batch up to it expired
   * long ago.
   */
  default long getBaseSequence() {
    return 0;
  }

  /**
   * Returns the first sequence whose window has no dropped batch. The operations up to it lack the
   * revisions of those batches, so they do not describe how the window changed.
   */
  default long getOldestWindowSequence() {
    return getBaseSequence();
  }

  /**
   * Returns the sequence of the last erasure of a receipt, or 0. No file may keep earlier counts.
   */
  default long findLastErasure() {
    return 0;
  }

  /** Returns a committed operation above the base sequence, without blocking. */
  Operation getOperation(long sequence);

  /** Returns whether the undated partition has committed baskets, without blocking. */
  default boolean hasUndatedBaskets() {
    return false;
  }

  /** Returns the number of baskets that {@link #readBatch} returns, without blocking. */
  default int countBaskets(long batchKey) {
    return getOperation(batchKey).basketCount();
  }

  /**
   * Reads the baskets of a batch from disk. Returns null if the batch has expired and its space has
   * been reclaimed; the most recently expired batches are retained. Also returns null for a corrupt
   * batch whose baskets have all left the window.
   */
  @Nullable BasketBatch readBatch(long batchKey) throws IOException;

  /**
   * Like {@link #readBatch}, but without the baskets that {@code otherKey}, another revision of the
   * batch, has too. A log without revisions need not implement it.
   */
  default @Nullable BasketBatch readBatchDifference(long batchKey, long otherKey)
      throws IOException {
    throw new UnsupportedOperationException("the log has no revisions");
  }

  /** Returns the key of what remains of a batch after {@code revisionCount} revisions. */
  static long createBatchKey(long insertSequence, int revisionCount) {
    return insertSequence | (long) revisionCount << SEQUENCE_BITS;
  }

  static long getInsertSequence(long batchKey) {
    return batchKey & ((1L << SEQUENCE_BITS) - 1);
  }

  static int getRevisionCount(long batchKey) {
    return (int) (batchKey >>> SEQUENCE_BITS);
  }

  /** Supplies the leading coordinator's clocks and settings. Call it on the site's event loop. */
  void observeAnnouncement(ActivePlans announcement);

  /** Passes on what the leading coordinator knows of the site. Call it on the site's event loop. */
  void assign(SiteAssignment assignment);

  /** Adds to a heartbeat the node's epoch, role and waits. */
  default void describeAssignment(CopyStatus.Builder status) {}

  /**
   * The state of a copy.
   *
   * @param committed includes every acknowledged operation; null while the copy must not serve
   * @param loggedSequence the end of this copy's log, committed or not
   * @param problem why the copy cannot serve or cannot accept writes; empty when it is healthy
   */
  record State(@Nullable SitePosition committed, long loggedSequence, long epoch, String problem) {
    /** Returns why {@code committed} is null. A spare that has caught up has no problem. */
    public String describeUnavailability() {
      return problem.isEmpty()
          ? "this node is a spare or has not reconciled; use the site's primary or replica"
          : problem;
    }
  }

  /**
   * An insert, an expiry, a reinsertion or a purge.
   *
   * @param position the position after the operation
   * @param batchKey the batch that enters or leaves the window, or {@link #NO_BATCH}; an insert's
   *     key is its sequence
   * @param epochDay the date of an inserted batch
   * @param revisions the earlier batches whose baskets this insert changes
   * @param entersWindow whether {@code batchKey} enters the window
   */
  record Operation(
      SitePosition position,
      long batchKey,
      int basketCount,
      int epochDay,
      List<Revision> revisions,
      boolean entersWindow) {
    public static final long NO_BATCH = 0;

    /** Creates an insert or an expiry. */
    public Operation(
        SitePosition position,
        long batchKey,
        int basketCount,
        int epochDay,
        List<Revision> revisions) {
      this(position, batchKey, basketCount, epochDay, revisions, batchKey == position.sequence());
    }

    public boolean isInsert() {
      return batchKey == position.sequence();
    }
  }

  /**
   * The batch {@code oldKey} leaves the window, and its revised content enters as {@code newKey}.
   */
  record Revision(long oldKey, long newKey) {}
}
