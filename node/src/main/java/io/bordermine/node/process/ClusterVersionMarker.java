package io.bordermine.node.process;

import io.bordermine.core.Validation;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.Release;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the cluster version in a data directory before the process writes that version's formats,
 * so that no earlier release opens them. The version is the name of an empty file, which cannot be
 * corrupt.
 */
final class ClusterVersionMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterVersionMarker.class);
  private static final String PREFIX = "cluster-version-";

  private final Disk disk;
  private int version;
  private boolean failureLogged;

  /** Throws if the directory belongs to a later release. */
  ClusterVersionMarker(Disk disk) throws IOException {
    this.disk = disk;
    version =
        disk.listFiles().stream()
            .filter(name -> name.matches(PREFIX + "\\d{1,4}"))
            .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
            .reduce(Release.FIRST_VERSION, Math::max);
    raiseVersion(Math.max(version, Release.MIN_VERSION));
  }

  /** Returns the version whose formats the process writes. */
  int getVersion() {
    return Math.max(version, Release.MIN_VERSION);
  }

  /** Throws if this release lacks {@code finalized}. After a disk error, call it again. */
  void raiseVersion(int finalized) {
    Validation.checkArgument(
        finalized <= Release.CURRENT.version(),
        "the upgrade to cluster version %d was finalized, but release %s has version %d; start the later release"
            .formatted(finalized, Release.CURRENT.name(), Release.CURRENT.version()));
    if (finalized <= version) {
      return;
    }
    try {
      disk.open(PREFIX + finalized).close();
      disk.syncDirectory();
      version = finalized;
      LOGGER.info("The cluster version is now {}", finalized);
    } catch (IOException e) {
      if (!failureLogged) {
        LOGGER.warn("Cannot record cluster version {}: {}", finalized, e.toString());
      }
      failureLogged = true;
    }
  }
}
