package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.StateFile;
import io.bordermine.site.log.UnreadableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The last leadership of the coordinators that this node has stored. A coordinator that does not
 * know it has an outdated disk; see journal/decisions/uncertain-sites.md. This node's disk may be
 * outdated too, so only shared memory restores the id. Confined to the event loop.
 */
final class LeadershipRecord {
  private static final Content EMPTY = new Content(0, 0);
  private static final int CONTENT_BYTES = 2 * Long.BYTES;

  private final DiskQueue queue;
  private final StateFile file;
  private final @Nullable StateFile memoryFile;
  private final Runnable onChange;
  private Content stored = EMPTY;

  /** The fields of the same names in {@link CopyStatus}. */
  private record Content(long leadershipId, long machineId) {}

  LeadershipRecord(Disk disk, @Nullable Disk memory, DiskQueue queue, Runnable onChange) {
    this.queue = queue;
    this.onChange = onChange;
    file = new StateFile(disk, "leadership");
    memoryFile = memory == null ? null : new StateFile(memory, file.name());
  }

  /** An unreadable file gives the id 0, which coordinators take for no evidence. */
  void startRecovery() {
    queue.submitTask(this::readContent, content -> stored = content, _ -> {});
  }

  void describeLeadership(CopyStatus.Builder status) {
    status.setLastLeadershipId(stored.leadershipId).setCoordinatorMachineId(stored.machineId);
  }

  /** After a failed write, the leader sees the former echo and repeats {@code message}. */
  void storeLeadership(SiteAssignment message) {
    if (!applyMessage(stored, message).equals(stored)) {
      queue.submitTask(
          () -> updateFile(message),
          content -> {
            stored = content;
            onChange.run();
          },
          _ -> {});
    }
  }

  private static Content applyMessage(Content content, SiteAssignment message) {
    long machineId = message.getCoordinatorMachineId();
    return new Content(
        message.getLeadershipId(),
        message.getFormerDisksFenced() || machineId == content.machineId ? machineId : 0);
  }

  /** Writes in place, so that a full disk does not delay a coordinator's start. */
  private Content updateFile(SiteAssignment message) throws IOException {
    Content next = applyMessage(readContent(), message);
    byte[] bytes =
        ByteBuffer.allocate(CONTENT_BYTES)
            .putLong(next.leadershipId)
            .putLong(next.machineId)
            .array();
    file.overwriteContent(bytes);
    if (memoryFile != null) {
      try {
        memoryFile.overwriteContent(bytes);
      } catch (IOException _) {
        // No id is safe, but a former one is not.
        memoryFile.disk().delete(memoryFile.name());
      }
    }
    return next;
  }

  private Content readContent() throws IOException {
    Content remembered = memoryFile == null ? EMPTY : readFile(memoryFile);
    return remembered.equals(EMPTY) ? new Content(0, readFile(file).machineId) : remembered;
  }

  private static Content readFile(StateFile source) throws IOException {
    byte[] bytes;
    try {
      bytes = source.readContent();
    } catch (UnreadableException _) {
      // Like a corrupt file, so that the next write replaces it.
      return EMPTY;
    }
    if (bytes == null || bytes.length != CONTENT_BYTES) {
      return EMPTY;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Content(buffer.getLong(), buffer.getLong());
  }
}
