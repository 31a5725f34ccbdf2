package io.bordermine.site.replication;

import io.bordermine.protocol.ChangeMarks;
import io.bordermine.protocol.wire.ChangeMark;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.LogBackup;
import io.bordermine.site.log.files.DiskQueue;
import io.bordermine.site.log.files.StateFile;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators' last change that this node has received. A leader that lacks it has lost it.
 * Confined to the event loop.
 */
final class ChangeMarkFile {
  private final DiskQueue queue;
  private final Runnable onChange;

  /** On the disk, and in shared memory, which outlasts the restore of an old disk. */
  private final List<StateFile> files;

  private volatile ChangeMark stored = ChangeMark.getDefaultInstance();

  ChangeMarkFile(Disk disk, @Nullable Disk memory, DiskQueue queue, Runnable onChange) {
    this.queue = queue;
    this.onChange = onChange;
    files =
        Stream.of(disk, memory)
            .filter(Objects::nonNull)
            .map(location -> new StateFile(location, LogBackup.MARK_FILE))
            .toList();
  }

  /** Runs in the disk queue. */
  void recoverMark() {
    List<ChangeMark> marks = files.stream().map(ChangeMarkFile::readMark).toList();
    stored = Collections.max(marks, ChangeMarks.BY_NUMBER);
    if (!stored.equals(marks.getFirst())) {
      try {
        files.getFirst().writeContent(stored.toByteArray());
      } catch (IOException _) {
        // The next start repeats the write. Until then, shared memory holds the mark.
      }
    }
  }

  /** A corrupt or unreadable file is no evidence, and the other copy sends its mark again. */
  static ChangeMark readMark(StateFile file) {
    try {
      byte[] content = file.readContent();
      return content == null ? ChangeMark.getDefaultInstance() : ChangeMark.parseFrom(content);
    } catch (IOException _) {
      return ChangeMark.getDefaultInstance();
    }
  }

  /** Any thread may call it. */
  ChangeMark getMark() {
    return stored;
  }

  void storeLeaderMark(SiteAssignment message) {
    ChangeMark mark = message.getLastChange();
    storeMark(
        mark,
        () ->
            stored.getNumber() == 0
                || stored.getLeadershipId() == mark.getLeadershipId()
                || message.getCheckedChangesList().contains(ChangeMarks.getId(stored)));
  }

  /** A leader has checked each confirmed mark that the other copy has replaced. */
  void mergePeerMark(ChangeMark mark) {
    storeMark(mark, () -> true);
  }

  private void storeMark(ChangeMark mark, BooleanSupplier isStoredMarkChecked) {
    BooleanSupplier replacesStoredMark =
        () -> mark.getNumber() > stored.getNumber() && isStoredMarkChecked.getAsBoolean();
    if (replacesStoredMark.getAsBoolean()) {
      // The task runs after the callbacks of the earlier writes.
      queue.submitTask(
          () -> replacesStoredMark.getAsBoolean() ? writeMark(mark) : stored,
          written -> {
            stored = written;
            onChange.run();
          },
          _ -> {});
    }
  }

  private ChangeMark writeMark(ChangeMark mark) throws IOException {
    byte[] content = mark.toByteArray();
    files.getFirst().writeContent(content);
    for (StateFile memoryFile : files.subList(1, files.size())) {
      try {
        memoryFile.writeContent(content);
      } catch (IOException _) {
        // A recovery takes the higher number.
      }
    }
    return mark;
  }
}
