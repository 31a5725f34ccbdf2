package io.bordermine.coordinator.results;

import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The blocks of a {@link ResultArchive}, which stay on the disk until they are read. */
final class ArchiveBlocks implements BlockSource {
  /** An attachment is verified in chunks of this size, so a shorter read would cost the same. */
  private static final int READ_AHEAD_BYTES = 1 << 20;

  private final Supplier<InputStream> openArchive;
  private final List<Long> frameOffsets = new ArrayList<>();
  private volatile WeakReference<Map<Integer, byte[]>> recentBlocks = new WeakReference<>(Map.of());
  private long scannedBytes;

  /** The entry of one block in an archive's header. */
  record Size(int rowCount, int byteCount) {
    static Size of(byte[] block) {
      return new Size(BlockCodec.readRowCount(block), block.length);
    }
  }

  ArchiveBlocks(Supplier<InputStream> openArchive) {
    this.openArchive = openArchive;
  }

  /** Reads the next frame of the one pass that indexes the archive. */
  byte[] scanFrame(DataInputStream input) throws IOException {
    byte[] frame = readFrame(input);
    addFrame(frame.length);
    return frame;
  }

  private void addFrame(int byteCount) {
    frameOffsets.add(scannedBytes);
    scannedBytes += Integer.BYTES + byteCount;
  }

  /** Indexes the next blocks without reading them. */
  List<RowBlock> skipBlocks(DataInputStream input, List<Size> sizes) throws IOException {
    long startOffset = scannedBytes;
    List<RowBlock> blocks = new ArrayList<>();
    for (Size size : sizes) {
      blocks.add(new RowBlock(this, frameOffsets.size(), 0, size.rowCount()));
      addFrame(size.byteCount());
    }
    input.skipNBytes(scannedBytes - startOffset);
    return blocks;
  }

  /** Indexes the blocks before the next empty frame. */
  List<RowBlock> scanBlocks(DataInputStream input) throws IOException {
    List<RowBlock> blocks = new ArrayList<>();
    for (byte[] frame = scanFrame(input); frame.length > 0; frame = scanFrame(input)) {
      blocks.add(new RowBlock(this, frameOffsets.size() - 1, 0, BlockCodec.readRowCount(frame)));
    }
    return blocks;
  }

  @Override
  public byte[] readBlock(int index) {
    Map<Integer, byte[]> blocks = recentBlocks.get();
    if (blocks == null || !blocks.containsKey(index)) {
      // A page needs one block, and a download the following ones too.
      blocks =
          readBlocks(index, blocks != null && blocks.containsKey(index - 1) ? READ_AHEAD_BYTES : 1);
      recentBlocks = new WeakReference<>(blocks);
    }
    return requireNonNull(blocks.get(index));
  }

  private Map<Integer, byte[]> readBlocks(int firstIndex, int byteCount) {
    Map<Integer, byte[]> blocks = new HashMap<>();
    long offset = frameOffsets.get(firstIndex);
    try (var input = new DataInputStream(openArchive.get())) {
      input.skipNBytes(offset);
      for (int index = firstIndex;
          index < frameOffsets.size() && frameOffsets.get(index) - offset < byteCount;
          index++) {
        blocks.put(index, readFrame(input));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return blocks;
  }

  private static byte[] readFrame(DataInputStream input) throws IOException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    return frame;
  }
}
