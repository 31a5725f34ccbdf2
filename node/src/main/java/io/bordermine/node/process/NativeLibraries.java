package io.bordermine.node.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import io.bordermine.core.Validation;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** The compression libraries unpack themselves to a directory, which must allow execution. */
final class NativeLibraries {
  private NativeLibraries() {}

  /** Loads Zstandard, and moves both libraries to {@code fallbackDirectory} if that fails. */
  static void selectDirectory(Path fallbackDirectory, boolean keepCopy) throws IOException {
    Optional<Path> storedLibrary =
        keepCopy ? storeLibrary(fallbackDirectory.resolve("zstd")) : Optional.empty();
    try {
      Native.load();
    } catch (LinkageError e) {
      storedLibrary.ifPresent(file -> System.setProperty("ZstdNativePath", file.toString()));
      loadFromDirectory(fallbackDirectory);
    }
  }

  /** Keeps a copy of Zstandard, because a site must restart on a full disk. */
  private static Optional<Path> storeLibrary(Path directory) {
    String resource =
        "/%s/%s/libzstd-jni-%s.so"
            .formatted(
                System.getProperty("os.name").toLowerCase(Locale.ROOT),
                System.getProperty("os.arch"),
                ZstdVersion.VERSION);
    Path file = directory.resolve("libzstd-jni.so");
    try (InputStream input = Native.class.getResourceAsStream(resource)) {
      if (input == null) {
        return Optional.empty();
      }
      byte[] library = input.readAllBytes();
      if (!Files.exists(file) || !Arrays.equals(library, Files.readAllBytes(file))) {
        Files.createDirectories(directory);
        Files.write(file, library, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      }
      return Optional.of(file);
    } catch (IOException e) {
      LoggerFactory.getLogger(NativeLibraries.class)
          .warn("Cannot store {}, so a restart needs free space: {}", file, e.toString());
      return Optional.empty();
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
