package io.bordermine.site;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.BasketBatch;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The part of one copy's log that may be served to coordinators. All methods are thread-safe. */
public interface CommittedLog {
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

  /** Returns a committed operation, without blocking. Operations outlive their batches. */
  Operation getOperation(long sequence);

  /**
   * Reads the baskets of an insert from disk. Returns null if the batch has expired and its space
   * has been reclaimed; the most recently expired batches are retained.
   */
  @Nullable BasketBatch readBatch(long insertSequence) throws IOException;

  /** Supplies the leading coordinator's wall clock. Call it on the site's event loop. */
  void observeCoordinatorTime(long timeMillis);

  /**
   * Adopts the coordinators' assignment unless its epoch is lower. Call it on the site's event
   * loop.
   */
  void assign(SiteAssignment assignment);

  /** Adds to a heartbeat what the coordinators need to assign the site's copies. */
  default void describeAssignment(CopyStatus.Builder status) {}

  /**
   * The state of a copy.
   *
   * @param committed includes every acknowledged operation; null while the copy must not serve
   * @param loggedSequence the end of this copy's log, committed or not
   * @param problem why the copy cannot serve or cannot accept writes; empty when it is healthy
   */
  record State(@Nullable SitePosition committed, long loggedSequence, long epoch, String problem) {}

  /**
   * An insert or an expiry.
   *
   * @param position the position after the operation
   * @param insertSequence the sequence that inserted the operation's batch
   */
  record Operation(SitePosition position, long insertSequence, int basketCount) {
    public boolean isInsert() {
      return insertSequence == position.sequence();
    }
  }
}
