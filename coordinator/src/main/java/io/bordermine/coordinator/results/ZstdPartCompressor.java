package io.bordermine.coordinator.results;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Compresses <em>parts</em> of text to Zstandard blocks that may follow any others in one frame.
 * Each part is a job of the library's multithreaded mode, which without an overlap refers to no
 * earlier text, offset or table. See journal/decisions/zstd-frames.md. Not thread-safe.
 */
final class ZstdPartCompressor extends OutputStream {
  private static final int LEVEL = 1;
  private static final int WINDOW_LOG = 19;

  /** The value of {@code ZSTD_c_overlapLog} for "fully independent jobs". */
  private static final int NO_OVERLAP = 1;

  /** RFC 8878, 3.1.1: the magic number, a header without a size or checksum, and the window. */
  private static final byte[] FRAME_START = {
    0x28, (byte) 0xB5, 0x2F, (byte) 0xFD, 0, (WINDOW_LOG - 10) << 3
  };

  /** An empty raw block that is marked as the last. */
  private static final byte[] FRAME_END = {1, 0, 0};

  private final ByteArrayOutputStream blocks = new ByteArrayOutputStream();
  private final ZstdOutputStream stream;

  ZstdPartCompressor() throws IOException {
    stream =
        new ZstdOutputStream(blocks, LEVEL)
            .setWorkers(1)
            .setOverlapLog(NO_OVERLAP)
            .setWindowLog(WINDOW_LOG);
    // The first job has the frame header, and relies on the decoder's initial state.
    stream.write('\n');
    finishPart();
  }

  static void writeFrameStart(OutputStream output) throws IOException {
    output.write(FRAME_START);
  }

  static void writeFrameEnd(OutputStream output) throws IOException {
    output.write(FRAME_END);
  }

  @Override
  public void write(int value) throws IOException {
    stream.write(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    stream.write(bytes, offset, length);
  }

  /** Returns the blocks of all text since the previous call. */
  byte[] finishPart() throws IOException {
    stream.flush();
    byte[] part = blocks.toByteArray();
    blocks.reset();
    return part;
  }
}
