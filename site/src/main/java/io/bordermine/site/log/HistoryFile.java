package io.bordermine.site.log;

import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.files.UnreadableException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Shows that no accepted loss has abandoned a log, where its epoch and generation cannot: {@code
 * restore} has written the log, or the node has followed the site without voting. Methods block,
 * and the caller serializes them.
 */
public final class HistoryFile {
  private static final int CONTENT_BYTES = 2 * Long.BYTES;

  private final StateFile file;
  private boolean restored;
  private long historyId;
  private long acceptedLossEpoch;

  public HistoryFile(Disk disk) {
    file = new StateFile(disk, "history");
  }

  /** A damaged file counts as that of a restore, so that the site stops rather than lose a log. */
  public void readFile(boolean hasNeverReconciled) throws IOException {
    byte[] content;
    try {
      content = file.readContent();
    } catch (UnreadableException _) {
      content = null;
    }
    if (content != null && content.length == CONTENT_BYTES) {
      ByteBuffer input = ByteBuffer.wrap(content);
      historyId = input.getLong();
      acceptedLossEpoch = input.getLong();
    } else {
      restored = hasNeverReconciled && file.exists();
    }
  }

  /** Returns whether the committed records of the log, which has {@code generation}, count. */
  public boolean isCurrentIn(SiteEpoch epoch, long generation) {
    return (restored && generation == 0)
        || (historyId == epoch.getHistoryId() && acceptedLossEpoch >= epoch.getAcceptedLossEpoch());
  }

  void markRestored() throws IOException {
    file.writeContent(new byte[0]);
  }

  /** Returns whether {@link #recordEpoch} would change the result of {@link #isCurrentIn}. */
  public boolean lacksEpoch(SiteEpoch epoch) {
    return restored || !isCurrentIn(epoch, 0);
  }

  /** Records that the log is a prefix of that of a serving copy of {@code epoch}. */
  public void recordEpoch(SiteEpoch epoch) throws IOException {
    file.writeContent(
        ByteBuffer.allocate(CONTENT_BYTES)
            .putLong(epoch.getHistoryId())
            .putLong(epoch.getAcceptedLossEpoch())
            .array());
    restored = false;
    historyId = epoch.getHistoryId();
    acceptedLossEpoch = epoch.getAcceptedLossEpoch();
  }
}
