package io.bordermine.formats;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.function.Function;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.commons.io.output.ProxyOutputStream;

/**
 * Turns the failures of a file system into errors that do not blame the input. Every {@link
 * IOException} that remains above these streams is that of a decoder.
 */
public final class StorageFailures {
  private StorageFailures() {}

  /** {@code action} completes "cannot", such as "read the file". */
  public static BordermineException createError(String action, IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ ->
          new InputException("cannot " + action + " (No such file or directory)");
      case AccessDeniedException _ ->
          new BordermineException(
              ErrorCode.PERMISSION_DENIED, "cannot " + action + " (Permission denied)");
      default ->
          new BordermineException(
              ErrorCode.UNAVAILABLE, "cannot " + action + ": " + failure.getMessage());
    };
  }

  public static BordermineException createTemporaryFileError(IOException failure) {
    return new BordermineException(
        ErrorCode.UNAVAILABLE,
        "cannot use a temporary file in %s: %s"
            .formatted(System.getProperty("java.io.tmpdir"), failure));
  }

  static InputStream guardInput(
      InputStream source, Function<IOException, BordermineException> errorFactory) {
    return new ProxyInputStream(source) {
      @Override
      protected void handleIOException(IOException failure) {
        throw errorFactory.apply(failure);
      }
    };
  }

  static OutputStream guardTemporaryOutput(OutputStream target) {
    return new ProxyOutputStream(target) {
      @Override
      protected void handleIOException(IOException failure) {
        throw createTemporaryFileError(failure);
      }
    };
  }
}
