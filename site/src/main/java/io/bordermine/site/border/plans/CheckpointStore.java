package io.bordermine.site.border.plans;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanOutline;
import io.bordermine.runtime.Disk;
import io.bordermine.site.border.resources.PreparedPlan;
import io.bordermine.site.log.files.StateFile;
import io.bordermine.site.log.index.Erasures;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of counts for each tier, so that a restart need not scan the window. It serves the
 * stored plan version and all its successors. The files can be recomputed, so a failure to write or
 * read one is only logged. All methods block.
 */
record CheckpointStore(CopyContext copy) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);
  private static final String FILE_PREFIX = Erasures.CHECKPOINT_PREFIX;

  /** Covers every {@code writeTo} method, the page and block sizes and the sketch's hash. */
  private static final int FORMAT_VERSION = 3;

  private static final int COMPRESSION_LEVEL = 1;

  /** Encodes {@code counts} without a call on the disk, and returns the write of their file. */
  Runnable prepareWrite(LocalCounts counts) {
    long erasureSequence = copy.window().findLastErasure();
    if (counts.getPosition().sequence() < erasureSequence) {
      return () -> {};
    }
    var bytes = new ByteArrayOutputStream();
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(new ZstdOutputStream(bytes, COMPRESSION_LEVEL)))) {
      output.writeInt(FORMAT_VERSION);
      counts.getPlan().createOutline().writeTo(output);
      counts.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    StateFile file = openFile(counts.getPlan(), erasureSequence);
    byte[] content = bytes.toByteArray();
    return () -> writeFile(file, content, erasureSequence);
  }

  private void writeFile(StateFile file, byte[] content, long erasureSequence) {
    try {
      file.writeContent(content);
      if (copy.window().findLastErasure() != erasureSequence) {
        file.disk().delete(file.name());
      }
      copy.metrics().recordCheckpoint("written");
    } catch (IOException e) {
      LOGGER.warn("Cannot write the checkpoint {}: {}", file.name(), e.toString());
    }
  }

  /** Deletes all checkpoints except those of {@code tierIds}. */
  void retainTiers(Set<Long> tierIds) {
    Disk disk = copy.runtime().disk();
    try {
      for (String name : disk.listFiles()) {
        if (name.startsWith(FILE_PREFIX)
            && tierIds.stream().noneMatch(tierId -> name.startsWith(formatName(tierId)))) {
          disk.delete(name);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the checkpoints of discarded tiers: {}", e.toString());
    }
  }

  /**
   * Returns the stored counts of {@code prepared} or of a predecessor, or null if none is usable.
   */
  @Nullable LocalCounts restoreCounts(PreparedPlan prepared) {
    StateFile file = openFile(prepared.plan(), copy.window().findLastErasure());
    try {
      byte[] content = file.readContent();
      if (content == null) {
        return null;
      }
      try (var input =
          new DataInputStream(
              new BufferedInputStream(new ZstdInputStream(new ByteArrayInputStream(content))))) {
        return input.readInt() == FORMAT_VERSION ? readCounts(prepared, input) : null;
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read the checkpoint {}: {}", file.name(), e.toString());
      return null;
    }
  }

  private @Nullable LocalCounts readCounts(PreparedPlan prepared, DataInput input)
      throws IOException {
    Plan stored = prepared.plan().restorePredecessor(PlanOutline.readFrom(input)).orElse(null);
    if (stored == null) {
      return null;
    }
    PreparedPlan source = prepared;
    if (stored.getVersion() != prepared.plan().getVersion()) {
      source = PreparedPlan.create(stored, copy.shared().dictionary, prepared.filter());
      source.counter().releaseCodes();
    }
    LocalCounts counts = new LocalCounts(source, copy);
    if (!counts.readFrom(input)) {
      return null;
    }
    copy.metrics().recordCheckpoint("restored");
    return counts;
  }

  private StateFile openFile(Plan plan, long erasureSequence) {
    return new StateFile(
        copy.runtime().disk(),
        formatName(plan.getTierId()) + Erasures.formatCheckpointSuffix(erasureSequence));
  }

  private static String formatName(long tierId) {
    return FILE_PREFIX + "%016x".formatted(tierId);
  }
}
