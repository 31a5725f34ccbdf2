package io.bordermine.site.border;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.StateFile;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of counts for each active plan, so that a restart need not scan the window. The files
 * can be recomputed, so a failure to write or read one is only logged. All methods block.
 */
record CheckpointStore(Disk disk) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);
  private static final String FILE_PREFIX = "border-";

  /** Covers every {@code writeTo} method, the page and block sizes and the sketch's hash. */
  private static final int FORMAT_VERSION = 1;

  private static final int COMPRESSION_LEVEL = 1;

  /** Stores {@code counts}, and deletes the files of all plans but {@code retainedVersions}. */
  void saveCounts(LocalCounts counts, List<Long> retainedVersions) {
    long planVersion = counts.getPlan().getVersion();
    try {
      for (String name : disk.listFiles()) {
        if (name.startsWith(FILE_PREFIX)
            && retainedVersions.stream()
                .noneMatch(version -> name.startsWith(formatName(version)))) {
          disk.delete(name);
        }
      }
      var bytes = new ByteArrayOutputStream();
      try (var output =
          new DataOutputStream(
              new BufferedOutputStream(new ZstdOutputStream(bytes, COMPRESSION_LEVEL)))) {
        output.writeInt(FORMAT_VERSION);
        output.writeLong(planVersion);
        counts.writeTo(output);
      }
      new StateFile(disk, formatName(planVersion)).writeContent(bytes.toByteArray());
    } catch (IOException e) {
      LOGGER.warn("Cannot write the checkpoint {}: {}", formatName(planVersion), e.toString());
    }
  }

  /** Loads the checkpoint of its plan into {@code counts}. Returns false if none is usable. */
  boolean restoreCounts(LocalCounts counts) {
    long planVersion = counts.getPlan().getVersion();
    try {
      byte[] content = new StateFile(disk, formatName(planVersion)).readContent();
      if (content == null) {
        return false;
      }
      try (var input =
          new DataInputStream(
              new BufferedInputStream(new ZstdInputStream(new ByteArrayInputStream(content))))) {
        return input.readInt() == FORMAT_VERSION
            && input.readLong() == planVersion
            && counts.readFrom(input);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read the checkpoint {}: {}", formatName(planVersion), e.toString());
      return false;
    }
  }

  private static String formatName(long planVersion) {
    return FILE_PREFIX + "%016x".formatted(planVersion);
  }
}
