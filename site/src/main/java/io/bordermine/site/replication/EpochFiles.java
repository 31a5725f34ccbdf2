package io.bordermine.site.replication;

import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.Disk;
import io.bordermine.site.SiteSettings;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.files.UnreadableException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores the epoch twice. The slots are preallocated and overwritten in turn, so a torn write
 * leaves the other intact, and a full disk does not prevent a change of epoch.
 */
final class EpochFiles {
  /** With the prefix of a state file, a page. */
  private static final int SLOT_BYTES = 4088;

  /** A read error may pass, so only a repeated one counts as damage. */
  private static final int MAX_FAILED_READ_COUNT = 3;

  private final Disk disk;
  private final List<StateFile> files;
  private int failedReadCount;

  /** {@code epoch} is null if the file is absent or damaged. */
  private record Slot(StateFile file, @Nullable SiteEpoch epoch, boolean readable) {
    long getNumber() {
      return epoch == null ? -1 : epoch.getNumber();
    }
  }

  EpochFiles(Disk disk) {
    this.disk = disk;
    files = List.of(new StateFile(disk, "epoch-1"), new StateFile(disk, "epoch-2"));
  }

  /** Returns the default instance if the disk has had no epoch, or if both slots are damaged. */
  SiteEpoch readEpoch(SiteSettings settings, long generation) throws IOException {
    List<Slot> slots = readOldestFirst();
    if (slots.stream().noneMatch(Slot::readable) && ++failedReadCount <= MAX_FAILED_READ_COUNT) {
      throw new IOException("neither epoch-1 nor epoch-2 is readable");
    }
    SiteEpoch stored = slots.getLast().epoch;
    if (stored != null && stored.getNumber() > 0) {
      return stored;
    }
    return stored == null && files.getLast().exists()
        ? SiteEpoch.getDefaultInstance()
        : EarlierReleases.readEpoch(disk, settings, generation);
  }

  void allocateSlots() throws IOException {
    if (!files.getLast().exists() && readOldestFirst().getLast().getNumber() <= 0) {
      writeSlots(SiteEpoch.getDefaultInstance());
    }
  }

  void writeEpoch(SiteEpoch epoch) throws IOException {
    writeSlots(epoch);
    EarlierReleases.deleteAssignment(disk);
  }

  private void writeSlots(SiteEpoch epoch) throws IOException {
    var output = new ByteArrayOutputStream();
    epoch.writeDelimitedTo(output);
    byte[] content = Arrays.copyOf(output.toByteArray(), Math.max(SLOT_BYTES, output.size()));
    for (Slot slot : readOldestFirst()) {
      if (!slot.readable) {
        // Overwriting part of an unreadable sector fails too.
        disk.delete(slot.file.name());
      }
      slot.file.overwriteContent(content);
    }
  }

  private List<Slot> readOldestFirst() throws IOException {
    List<Slot> slots = new ArrayList<>();
    for (StateFile file : files) {
      try {
        byte[] content = file.readContent();
        SiteEpoch epoch =
            content == null
                ? null
                : SiteEpoch.parseDelimitedFrom(new ByteArrayInputStream(content));
        slots.add(new Slot(file, epoch, true));
      } catch (UnreadableException _) {
        slots.add(new Slot(file, null, false));
      }
    }
    slots.sort(Comparator.comparingLong(Slot::getNumber));
    return slots;
  }
}
