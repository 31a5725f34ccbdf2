package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.LeadershipEcho;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.files.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The last leadership of the coordinators that this node has stored. A coordinator that does not
 * know it has an outdated disk. This node's disk may be outdated too, so after a reboot it echoes
 * the id only once it has reconciled. Confined to the event loop.
 */
final class LeadershipRecord {
  private static final LeadershipEcho EMPTY = LeadershipEcho.getDefaultInstance();
  private static final int CONTENT_BYTES = 3 * Long.BYTES;

  /** Releases 0.3.0 and 0.4.0 stored no version. */
  private static final int UNVERSIONED_CONTENT_BYTES = 2 * Long.BYTES;

  private final DiskQueue queue;
  private final StateFile file;
  private final @Nullable StateFile memoryFile;
  private final Runnable onChange;
  private volatile LeadershipEcho stored = EMPTY;

  /** Whether a leader has sent an id since the machine's last boot. */
  private volatile boolean current;

  LeadershipRecord(Disk disk, @Nullable Disk memory, DiskQueue queue, Runnable onChange) {
    this.queue = queue;
    this.onChange = onChange;
    file = new StateFile(disk, "leadership");
    memoryFile = memory == null ? null : new StateFile(memory, file.name());
  }

  /** Runs in the disk queue. */
  void recoverLeadership() {
    LeadershipEcho remembered = memoryFile == null ? EMPTY : readFile(memoryFile);
    LeadershipEcho durable = readFile(file);
    if (remembered.equals(EMPTY)) {
      // An id without a version was not replicated.
      stored =
          durable.getVersion() > 0 ? durable : durable.toBuilder().clearLastLeadershipId().build();
      return;
    }
    stored = remembered;
    current = true;
    if (!remembered.equals(durable)) {
      try {
        writeEcho(remembered, true);
      } catch (IOException _) {
        // The next start repeats the write. Until then, shared memory holds the id.
      }
    }
  }

  LeadershipEcho getEcho() {
    return stored;
  }

  void describeLeadership(CopyStatus.Builder status) {
    status
        .setLastLeadershipId(current || status.hasCommitted() ? stored.getLastLeadershipId() : 0)
        .setCoordinatorMachineId(stored.getCoordinatorMachineId());
  }

  void storeLeadership(SiteAssignment message) {
    long machineId = message.getCoordinatorMachineId();
    updateEcho(
        echo -> {
          LeadershipEcho next =
              echo.toBuilder()
                  .setLastLeadershipId(message.getLeadershipId())
                  .setCoordinatorMachineId(
                      message.getFormerDisksFenced() || machineId == echo.getCoordinatorMachineId()
                          ? machineId
                          : 0)
                  .build();
          return current && next.equals(echo)
              ? echo
              : next.toBuilder().setVersion(echo.getVersion() + 1).build();
        },
        true);
  }

  void mergePeerEcho(LeadershipEcho peerEcho) {
    updateEcho(echo -> peerEcho.getVersion() > echo.getVersion() ? peerEcho : echo, false);
  }

  private void updateEcho(UnaryOperator<LeadershipEcho> update, boolean fromLeader) {
    if (!update.apply(stored).equals(stored)) {
      // The task runs after the callbacks of the earlier writes.
      queue.submitTask(
          () -> {
            LeadershipEcho next = update.apply(stored);
            return next.equals(stored) ? next : writeEcho(next, current || fromLeader);
          },
          written -> {
            stored = written;
            current |= fromLeader;
            onChange.run();
          },
          _ -> {});
    }
  }

  /** Writes in place, so that a full disk does not delay a coordinator's start. */
  private LeadershipEcho writeEcho(LeadershipEcho echo, boolean remember) throws IOException {
    byte[] bytes =
        ByteBuffer.allocate(CONTENT_BYTES)
            .putLong(echo.getLastLeadershipId())
            .putLong(echo.getCoordinatorMachineId())
            .putLong(echo.getVersion())
            .array();
    file.overwriteContent(bytes);
    if (remember && memoryFile != null) {
      try {
        memoryFile.overwriteContent(bytes);
      } catch (IOException _) {
        // No id is safe, but a former one is not.
        memoryFile.disk().delete(memoryFile.name());
      }
    }
    return echo;
  }

  /** A corrupt or unreadable file gives the id 0, which coordinators take for no evidence. */
  private static LeadershipEcho readFile(StateFile source) {
    byte[] bytes;
    try {
      bytes = source.readContent();
    } catch (IOException _) {
      return EMPTY;
    }
    if (bytes == null
        || (bytes.length != CONTENT_BYTES && bytes.length != UNVERSIONED_CONTENT_BYTES)) {
      return EMPTY;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return LeadershipEcho.newBuilder()
        .setLastLeadershipId(buffer.getLong())
        .setCoordinatorMachineId(buffer.getLong())
        .setVersion(buffer.hasRemaining() ? buffer.getLong() : 0)
        .build();
  }
}
