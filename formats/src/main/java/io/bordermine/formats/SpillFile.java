package io.bordermine.formats;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** A private temporary file that is written once and then read. On POSIX it has no name. */
public final class SpillFile implements Closeable {
  private static final int BUFFER_BYTES = 1 << 15;

  private final FileChannel channel;
  private final DataOutputStream output;

  public SpillFile() {
    try {
      channel =
          FileChannel.open(
              Files.createTempFile("bordermine", ".spill"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw StorageFailures.createTemporaryFileError(e);
    }
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                StorageFailures.guardTemporaryOutput(Channels.newOutputStream(channel)),
                BUFFER_BYTES));
  }

  public DataOutputStream getOutput() {
    return output;
  }

  /** Ends the writing and returns the content from its start. */
  public DataInputStream openInput() throws IOException {
    output.flush();
    return new DataInputStream(
        new BufferedInputStream(
            StorageFailures.guardInput(
                Channels.newInputStream(channel.position(0)),
                StorageFailures::createTemporaryFileError),
            BUFFER_BYTES));
  }

  /** Ends the writing. Closing the returned channel closes this file. */
  public FileChannel finishChannel() throws IOException {
    output.flush();
    return channel;
  }

  /** Ends the writing and maps the content into memory until {@code arena} is closed. */
  public MemorySegment mapContent(Arena arena) throws IOException {
    output.flush();
    return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
