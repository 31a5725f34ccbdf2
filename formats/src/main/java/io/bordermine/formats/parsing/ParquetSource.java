package io.bordermine.formats.parsing;

import io.bordermine.core.BordermineException;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.SpillFile;
import io.bordermine.formats.StorageFailures;
import io.bordermine.formats.schema.TableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a Parquet file. The library would map the file, and then the JVM dies of a read
 * error or of a producer that truncates it.
 */
final class ParquetSource implements dev.hardwood.InputFile {
  /** A channel copies through a native buffer of the requested size, which each thread keeps. */
  private static final int MAX_READ_BYTES = 1 << 18;

  private final FileChannel channel;
  private final long length;

  /** The library's threads do not pass it on unchanged. */
  private volatile @Nullable IOException readFailure;

  private ParquetSource(FileChannel channel) throws IOException {
    this.channel = channel;
    length = channel.size();
  }

  static ParquetSource openFile(InputFile file) throws IOException {
    if (file.isSeekable()) {
      TableFiles.checkNotVersioned(file.getPath());
      try {
        return new ParquetSource(FileChannel.open(file.getPath()));
      } catch (IOException e) {
        throw StorageFailures.createError("read the file", e);
      }
    }
    // The schema is at the end of the file, so a stream is copied first.
    var copy = new SpillFile();
    try {
      file.getStream().transferTo(copy.getOutput());
      return new ParquetSource(copy.finishChannel());
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  /** The library reports corrupt data, and also other failures, with many types of exception. */
  BordermineException explainFailure(Exception failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof OutOfMemoryError error) {
        throw error;
      }
    }
    IOException cause = readFailure;
    return cause == null
        ? new InputException("cannot read the file as Parquet: " + failure.getMessage())
        : StorageFailures.createError("read the file", cause);
  }

  @Override
  public void open() {}

  @Override
  public ByteBuffer readRange(long offset, int byteCount) throws IOException {
    if (offset < 0 || byteCount < 0 || offset > length - byteCount) {
      throw new EOFException("its metadata names bytes outside the file");
    }
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    try {
      while (bytes.position() < byteCount) {
        bytes.limit(bytes.position() + Math.min(MAX_READ_BYTES, byteCount - bytes.position()));
        if (channel.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException("it was truncated during the reading");
        }
      }
    } catch (IOException e) {
      readFailure = e;
      throw e;
    }
    return bytes.flip();
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public String name() {
    return "input";
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
