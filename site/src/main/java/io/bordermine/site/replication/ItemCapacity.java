package io.bordermine.site.replication;

import io.bordermine.site.replication.wire.ReplicationReply;
import java.util.function.LongSupplier;

/**
 * The heap that the processes of both copies have left for new items. They differ if those also run
 * other sites. Thread-safe.
 */
public final class ItemCapacity {
  private volatile LongSupplier localFreeBytes = () -> Long.MAX_VALUE;
  private volatile long replicaFreeBytes = Long.MAX_VALUE;

  public void setLocalSource(LongSupplier freeBytes) {
    localFreeBytes = freeBytes;
  }

  long getLocalFreeBytes() {
    return localFreeBytes.getAsLong();
  }

  void recordReply(ReplicationReply reply) {
    replicaFreeBytes = reply.hasFreeItemBytes() ? reply.getFreeItemBytes() : Long.MAX_VALUE;
  }

  /** Returns the bytes that fit in this process, and fitted in the replica's at its last reply. */
  public long getFreeBytes() {
    return Math.min(getLocalFreeBytes(), replicaFreeBytes);
  }
}
