package io.bordermine.node.process;

import com.github.luben.zstd.util.Native;
import io.bordermine.core.Validation;
import java.nio.file.Path;
import java.util.List;

/** Loads the compression library, which unpacks itself to a directory that must allow execution. */
final class NativeLibraries {
  private static final String DIRECTORY_PROPERTY = "ZstdTempFolder";

  private NativeLibraries() {}

  /** Tries the temporary directory and then {@code dataDirectory}, before any request needs it. */
  static void loadZstandard(Path dataDirectory) {
    String temporary = System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
    List<String> directories = List.of(temporary, dataDirectory.toString());
    String cause = "";
    for (String directory : directories) {
      System.setProperty(DIRECTORY_PROPERTY, directory);
      try {
        Native.load();
        return;
      } catch (LinkageError e) {
        cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      }
    }
    throw Validation.createError(
        ("cannot load the Zstandard library from any of %s (%s); add -D%s=DIR to BORDERMINE_JAVA_OPTS,"
                + " with a writable directory that is not mounted noexec")
            .formatted(directories, cause, DIRECTORY_PROPERTY));
  }
}
