package io.bordermine.site.replication;

import io.bordermine.core.SitePosition;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.format.RecordId;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last committed record in memory that outlives the process. No backup includes it, so it
 * reveals that both copies have old disks even if no coordinator or spare knows of the record.
 */
final class CommitWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitWitness.class);
  private static final int CONTENT_BYTES = 3 * Long.BYTES;

  private final Copy copy;
  private final StateFile file;
  private SpareRecords.@Nullable SpareLog recorded;
  private boolean failureLogged;

  CommitWitness(Copy copy, Disk memory) {
    this.copy = copy;
    file = new StateFile(memory, "committed");
  }

  /** Makes reconciliation require the last run's record. */
  void requireLastRecord() throws IOException {
    byte[] content = file.readContent();
    if (content != null && content.length == CONTENT_BYTES) {
      ByteBuffer buffer = ByteBuffer.wrap(content);
      copy.spareRecords()
          .setOwnFormerLog(
              createLog(new RecordId(buffer.getLong(), buffer.getLong()), buffer.getLong()));
    }
  }

  /** Forgets the last run's record, whose loss an operator has accepted. */
  void deleteRecord() throws IOException {
    copy.spareRecords().setOwnFormerLog(null);
    file.disk().delete(file.name());
  }

  /** Runs on the event loop when the copy's state changes, and so before each acknowledgement. */
  void recordCommit() {
    SitePosition committed = copy.state().getPublished().committed();
    if (committed == null) {
      return;
    }
    var current = createLog(RecordId.of(committed), copy.getHistoryEpoch());
    if (current.equals(recorded)) {
      return;
    }
    try {
      file.overwriteContent(
          ByteBuffer.allocate(CONTENT_BYTES)
              .putLong(committed.sequence())
              .putLong(committed.chainHash())
              .putLong(current.historyEpoch())
              .array());
      recorded = current;
    } catch (IOException e) {
      // An earlier record is still a valid minimum.
      if (!failureLogged) {
        LOGGER.warn("Cannot record the committed sequence in shared memory: {}", e.toString());
      }
      failureLogged = true;
    }
  }

  private SpareRecords.SpareLog createLog(RecordId committed, long historyEpoch) {
    return new SpareRecords.SpareLog(copy.settings().node().getId(), committed, historyEpoch);
  }
}
