package io.bordermine.coordinator.state.log;

import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.RaftPosition;
import io.bordermine.coordinator.state.wire.RunRecord;
import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves after a process restart that the disk has lost nothing. The state log's progress is also
 * kept in memory that outlives the process, which no backup includes. A random run id on both sides
 * shows that the disk's log is a prefix of the last run's. Thread-safe.
 */
public final class DiskWitness {
  static final String FILE_NAME = "run-id";
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskWitness.class);

  private final boolean diskCurrent;
  private final RunRecord.Builder run = RunRecord.newBuilder();
  private @Nullable Disk memory;

  /**
   * Starts a run.
   *
   * @param memory files that a reboot deletes; null if the machine has none
   * @param logEnd the last entry on {@code disk}
   */
  public DiskWitness(Disk disk, @Nullable Disk memory, long runId, RaftPosition logEnd)
      throws IOException {
    if (memory == null) {
      diskCurrent = false;
      return;
    }
    RunRecord lastRun = readRecord(memory);
    diskCurrent =
        lastRun.hasLogEnd()
            && lastRun.getRunId() == readRecord(disk).getRunId()
            && LogPositions.LAST_ENTRY_ORDER.compare(logEnd, lastRun.getLogEnd()) >= 0;
    memory.delete(FILE_NAME);
    try {
      byte[] record = run.setRunId(runId).build().toByteArray();
      Frames.replaceFile(disk, FILE_NAME, record);
      Frames.replaceFile(memory, FILE_NAME, record);
      this.memory = memory;
    } catch (IOException e) {
      LOGGER.warn("The next start cannot prove that the disk is current: {}", e.toString());
    }
    if (diskCurrent) {
      recordProgress(logEnd);
    }
  }

  /** Returns the evidence of this coordinator, which may have applied a verified leader's entry. */
  public LogProof getProof(boolean verifiedByLeader) {
    return verifiedByLeader
        ? LogProof.COMPLETE
        : diskCurrent ? LogProof.WITNESSED : LogProof.POSSIBLY_STALE;
  }

  /**
   * Returns the evidence of a leader that a peer with {@code voterProof} has elected. An entry is
   * lost only if both of its holders lose it before either has caught up, and every majority
   * includes one of them.
   */
  public static LogProof combineProofs(LogProof ownProof, LogProof voterProof) {
    return Collections.min(List.of(ownProof, voterProof));
  }

  /** Records that the log up to {@code logEnd} is complete. Must precede its acknowledgement. */
  public synchronized void recordProgress(RaftPosition logEnd) throws IOException {
    if (memory != null && LogPositions.LAST_ENTRY_ORDER.compare(logEnd, run.getLogEnd()) > 0) {
      try (Disk.File file = memory.open(FILE_NAME)) {
        Frames.writeFrame(file, 0, run.clone().setLogEnd(logEnd).build().toByteArray());
      }
      run.setLogEnd(logEnd);
    }
  }

  private static RunRecord readRecord(Disk disk) throws IOException {
    try (Disk.File file = disk.open(FILE_NAME)) {
      return RunRecord.parseFrom(Frames.readFrame(file, 0).orElse(new byte[0]));
    } catch (Frames.UnsupportedFormatException e) {
      throw e;
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot read {}, so the disk counts as possibly old: {}", FILE_NAME, e.toString());
      return RunRecord.getDefaultInstance();
    }
  }
}
