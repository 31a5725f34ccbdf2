package io.bordermine.node.process;

import com.github.luben.zstd.util.Native;
import io.bordermine.core.Validation;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Path;

/** The compression libraries unpack themselves to a directory, which must allow execution. */
final class NativeLibraries {
  private NativeLibraries() {}

  /** Loads Zstandard, and moves both libraries to {@code fallbackDirectory} if that fails. */
  static void selectDirectory(Path fallbackDirectory) throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      loadFromDirectory(fallbackDirectory);
    }
  }

  private static void loadFromDirectory(Path directory) throws IOException {
    Disk disk = new FileDisk(directory);
    // A killed process leaves its copy of Snappy behind.
    for (String name : disk.listFiles()) {
      disk.delete(name);
    }
    System.setProperty("ZstdTempFolder", directory.toString());
    System.setProperty("org.xerial.snappy.tempdir", directory.toString());
    try {
      Native.load();
    } catch (LinkageError e) {
      throw Validation.createError(
          ("cannot load the Zstandard library from %s or %s (%s); add -Djava.io.tmpdir=DIR to"
                  + " BORDERMINE_JAVA_OPTS, with a writable directory that is not mounted noexec")
              .formatted(
                  System.getProperty("java.io.tmpdir"),
                  directory,
                  e.toString().lines().findFirst().orElseThrow()));
    }
  }
}
