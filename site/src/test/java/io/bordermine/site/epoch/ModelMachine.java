package io.bordermine.site.epoch;

import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.protocol.wire.SiteMember;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine of an {@link EpochScenario}. */
final class ModelMachine {
  final SiteMember member;

  /** Every content that the disk has had. */
  final List<Disk> snapshots = new ArrayList<>();

  Disk disk = Disk.EMPTY;
  @Nullable ModelProcess process;
  boolean destroyed;
  boolean hasBeenInPair;

  /** A record is a unique number. The first {@code committed} of them were on two disks. */
  record Disk(SiteEpoch epoch, long generation, List<Integer> log, int committed) {
    static final Disk EMPTY = new Disk(SiteEpoch.getDefaultInstance(), 0, List.of(), 0);

    List<Integer> getCommittedLog() {
      return log.subList(0, committed);
    }
  }

  ModelMachine(long memberId, String nodeId) {
    member =
        SiteMember.newBuilder()
            .setId(memberId)
            .setNode(NodeEndpoint.newBuilder().setId(nodeId).setHost(nodeId))
            .build();
  }

  void writeEpoch(SiteEpoch epoch) {
    writeDisk(new Disk(epoch, disk.generation, disk.log, disk.committed));
  }

  void writeGeneration(long generation) {
    writeDisk(new Disk(disk.epoch, generation, disk.log, disk.committed));
  }

  void writeLog(List<Integer> log, int committed) {
    writeDisk(new Disk(disk.epoch, disk.generation, log, Math.max(committed, disk.committed)));
  }

  void writeDisk(Disk next) {
    if (!next.equals(disk)) {
      snapshots.add(disk);
      disk = next;
    }
  }

  @Override
  public String toString() {
    return "machine " + member.getId();
  }
}
