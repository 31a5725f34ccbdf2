package io.bordermine.site.replication;

import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.site.log.DiskQueue;
import io.bordermine.site.log.StateFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The coordinators' last change that this node has heard of. A leader that lacks it has lost it;
 * see journal/bugs/coordinators/l14-lost-coordinator-disks.md. Confined to the event loop.
 */
final class ChangeMarkFile {
  private final DiskQueue queue;
  private final Runnable onChange;

  /** On the disk, and in shared memory, which outlasts the restore of an old disk. */
  private final List<StateFile> files;

  private volatile ChangeMark stored = ChangeMark.getDefaultInstance();

  ChangeMarkFile(Copy copy) {
    queue = copy.queue();
    onChange = copy.state()::notifyListeners;
    files =
        Stream.of(copy.runtime().disk(), copy.settings().sharedMemory())
            .filter(Objects::nonNull)
            .map(disk -> new StateFile(disk, "coordinator-change"))
            .toList();
  }

  /** Runs in the disk queue, before the log's recovery, so a serving copy has its echo. */
  void recoverMark() {
    stored =
        files.stream()
            .map(ChangeMarkFile::readMark)
            .max(Comparator.comparingLong(ChangeMark::getNumber))
            .orElseThrow();
  }

  /** A corrupt or unreadable file is no evidence, and the leader sends its mark again. */
  private static ChangeMark readMark(StateFile file) {
    try {
      byte[] content = file.readContent();
      return content == null ? ChangeMark.getDefaultInstance() : ChangeMark.parseFrom(content);
    } catch (IOException _) {
      return ChangeMark.getDefaultInstance();
    }
  }

  void describeMark(CopyStatus.Builder status) {
    if (stored.getNumber() > 0) {
      status.setLastChange(stored);
    }
  }

  /** After a failed write, the leader sees the former echo and repeats {@code message}. */
  void storeMark(SiteAssignment message) {
    if (replacesStoredMark(message)) {
      queue.submitTask(
          () -> writeMark(message),
          mark -> {
            stored = mark;
            onChange.run();
          },
          _ -> {});
    }
  }

  private boolean replacesStoredMark(SiteAssignment message) {
    return message.getLastChange().getNumber() > stored.getNumber()
        && (stored.getNumber() == 0
            || stored.getLeadershipId() == message.getLastChange().getLeadershipId()
            || message.getCheckedChangesList().contains(stored));
  }

  /** Runs in the disk queue, after the callbacks of the earlier writes. */
  private ChangeMark writeMark(SiteAssignment message) throws IOException {
    if (!replacesStoredMark(message)) {
      return stored;
    }
    byte[] content = message.getLastChange().toByteArray();
    files.getFirst().writeContent(content);
    for (StateFile memoryFile : files.subList(1, files.size())) {
      try {
        memoryFile.writeContent(content);
      } catch (IOException _) {
        // A recovery takes the higher number.
      }
    }
    return message.getLastChange();
  }
}
