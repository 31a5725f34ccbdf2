package io.bordermine.site.replication;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.StateFile;
import java.nio.ByteBuffer;

/**
 * The last leadership of the coordinators that this node has heard. A coordinator that does not
 * know it has an outdated disk; see journal/uncertain-sites.md. Confined to the event loop.
 */
final class LeadershipRecord {
  private final DiskQueue queue;
  private final StateFile file;
  private long leadershipId;

  LeadershipRecord(Disk disk, DiskQueue queue) {
    this.queue = queue;
    file = new StateFile(disk, "leadership");
  }

  /** An unreadable file gives the id 0, which coordinators take for no evidence. */
  void startRecovery() {
    queue.submitTask(
        () -> {
          byte[] content = file.readContent();
          return content == null ? 0L : ByteBuffer.wrap(content).getLong();
        },
        storedId -> leadershipId = leadershipId == 0 ? storedId : leadershipId,
        _ -> {});
  }

  long getLeadershipId() {
    return leadershipId;
  }

  /** A full disk must not stop the node, so the id is then kept in memory only. */
  void setLeadershipId(long id) {
    if (id != leadershipId) {
      leadershipId = id;
      byte[] content = ByteBuffer.allocate(Long.BYTES).putLong(id).array();
      queue.submitAction(() -> file.writeContent(content), () -> {}, _ -> {});
    }
  }
}
