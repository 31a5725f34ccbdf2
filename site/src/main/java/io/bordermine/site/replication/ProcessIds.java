package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.runtime.EventLoop;

/**
 * Distinguishes the processes of one node. A machine that was replaced under the same host name may
 * return with the same id, address and epoch. Confined to the event loop.
 */
final class ProcessIds {
  private final long ownId;
  private long epoch = -1;
  private long peerId;
  private long supersededId;

  ProcessIds(EventLoop loop) {
    ownId = (loop.nanoTime() * 31 + loop.currentTimeMillis()) | Long.MIN_VALUE;
  }

  long getOwnId() {
    return ownId;
  }

  /** Records that this copy has reconciled with {@code processId}, before any further write. */
  void recordPeer(long processId, long assignmentEpoch) {
    if (assignmentEpoch == epoch && processId != peerId) {
      supersededId = peerId;
    }
    epoch = assignmentEpoch;
    peerId = processId;
  }

  void describeProcesses(CopyStatus.Builder status) {
    status
        .setProcessId(ownId)
        .setPeerProcessId(peerId)
        .setSupersededProcessId(supersededId == peerId ? 0 : supersededId);
  }
}
