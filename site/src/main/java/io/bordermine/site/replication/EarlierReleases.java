package io.bordermine.site.replication;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import io.bordermine.runtime.Disk;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.LogStore;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.files.UnreadableException;
import io.bordermine.site.replication.wire.StoredAssignment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives an epoch from the file {@code assignment} of releases 0.1.0 to 0.4.0. */
final class EarlierReleases {
  private static final String FILE_NAME = "assignment";
  private static final int SEGMENT_VERSION_OFFSET = 4;

  private EarlierReleases() {}

  /**
   * Returns the default instance if the disk has held no copy. The file names only the pair, and
   * any spare may have a later one, so all configured nodes are members.
   */
  static SiteEpoch readEpoch(Disk disk, SiteSettings settings, long generation) throws IOException {
    StoredAssignment assignment = readAssignment(disk);
    if (generation == 0 && !assignment.hasPrimary()) {
      return SiteEpoch.getDefaultInstance();
    }
    Map<String, NodeEndpoint> nodesById = new LinkedHashMap<>();
    if (assignment.hasPrimary()) {
      nodesById.put(assignment.getPrimary().getId(), assignment.getPrimary());
      nodesById.put(assignment.getReplica().getId(), assignment.getReplica());
    }
    settings.configuredNodes().forEach(node -> nodesById.put(node.getId(), node));
    SiteEpoch.Builder epoch =
        SiteEpoch.newBuilder()
            .setNumber(Math.max(assignment.getEpoch(), Epochs.getReconciledEpoch(generation)))
            // A restore of a release before 0.3.0 is unrecorded, and so abandons no log.
            .setHistoryEpoch(assignment.getAcceptedLossEpoch())
            .setAcceptedLossEpoch(assignment.getAcceptedLossEpoch())
            .setMigrated(true);
    if (assignment.getMinSequence() > 0) {
      epoch
          .getMinPositionBuilder()
          .setSequence(assignment.getMinSequence())
          .setChainHash(assignment.getMinChainHash());
    }
    nodesById.values().forEach(node -> epoch.addMembers(SiteMember.newBuilder().setNode(node)));
    return epoch.build();
  }

  /** A generation of release 0.1.0 lacks its epoch, and restarts at 1 after a restore. */
  static void migrateGeneration(Disk disk, SiteSettings settings, LogStore store)
      throws IOException {
    StoredAssignment assignment = readAssignment(disk);
    long generation = store.getGeneration();
    if (generation > 0
        && Epochs.getReconciledEpoch(generation) == 0
        && assignment.getEpoch() > 0
        && Stream.of(assignment.getPrimary(), assignment.getReplica())
            .anyMatch(copy -> copy.getId().equals(settings.node().getId()))) {
      store.startGeneration((assignment.getEpoch() << Integer.SIZE) + generation);
    }
  }

  /** Returns whether a release before 0.3.0 wrote the last log segment. */
  static boolean predatesLoggedRestores(Disk disk) throws IOException {
    Optional<String> last =
        disk.listFiles().stream()
            .filter(name -> name.matches("[0-9]+\\.log"))
            .max(String::compareTo);
    if (last.isEmpty()) {
      return false;
    }
    ByteBuffer version = ByteBuffer.allocate(Integer.BYTES);
    try (Disk.File file = disk.open(last.get())) {
      file.read(SEGMENT_VERSION_OFFSET, version);
    } catch (IOException _) {
      // The recovery has already dealt with a torn or unreadable header.
      return false;
    }
    return version.getInt(0) == 1 || version.getInt(0) == 2;
  }

  static void deleteAssignment(Disk disk) throws IOException {
    disk.delete(FILE_NAME);
  }

  /** The file is absent at epoch 0. The other nodes make up for a damaged one. */
  private static StoredAssignment readAssignment(Disk disk) throws IOException {
    try {
      byte[] content = new StateFile(disk, FILE_NAME).readContent();
      return StoredAssignment.parseFrom(content == null ? new byte[0] : content);
    } catch (UnreadableException _) {
      return StoredAssignment.getDefaultInstance();
    }
  }
}
