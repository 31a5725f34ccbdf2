package io.bordermine.export.arrow;

import static io.bordermine.export.arrow.ArrowMessages.encodeBytes;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.arrow.flatbuf.BodyCompression;
import org.apache.arrow.flatbuf.BodyCompressionMethod;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;

/** Compresses the columns of one batch, which are added in the order of the schema. */
public final class RecordBatchBuilder {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int DEFAULT_HASH_LOG = 0;

  /** The smallest table. In counts, a distant match costs more bits than it saves. */
  private static final int COUNT_HASH_LOG = 6;

  /** A new context takes about 15 µs, which is longer than most buffers of a packed tree. */
  private static final Queue<ZstdCompressCtx> IDLE_COMPRESSORS =
      new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors());

  private record Extent(int offset, int length) {}

  private final int rowCount;
  private final List<Integer> nodeLengths = new ArrayList<>();
  private final List<Extent> buffers = new ArrayList<>();
  private final List<byte[]> body = new ArrayList<>();
  private int bodyLength;

  public RecordBatchBuilder(int rowCount) {
    this.rowCount = rowCount;
  }

  public void addBooleans(BitSet values) {
    addNode(rowCount);
    addBuffer(Arrays.copyOf(values.toByteArray(), Math.ceilDiv(rowCount, Byte.SIZE)));
  }

  /** Takes values that fit in 16 bits. */
  public void addShorts(int[] values) {
    addNode(rowCount);
    short[] narrowed = new short[values.length];
    for (int index = 0; index < values.length; index++) {
      narrowed[index] = (short) values[index];
    }
    addBuffer(
        encodeBytes(Short.BYTES * values.length, bytes -> bytes.asShortBuffer().put(narrowed)));
  }

  public void addInts(int[] values) {
    addNode(rowCount);
    addIntBuffer(values);
  }

  public void addLongs(long[] values) {
    addNode(rowCount);
    addBuffer(
        COUNT_HASH_LOG,
        encodeBytes(Long.BYTES * values.length, bytes -> bytes.asLongBuffer().put(values)));
  }

  /** Adds several columns, of which equal ones refer to the same bytes of the body. */
  public void addLongColumns(List<long[]> columns) {
    int firstBuffer = buffers.size();
    for (int index = 0; index < columns.size(); index++) {
      int equalIndex = 0;
      while (!Arrays.equals(columns.get(equalIndex), columns.get(index))) {
        equalIndex++;
      }
      if (equalIndex == index) {
        addLongs(columns.get(index));
      } else {
        addNode(rowCount);
        buffers.add(buffers.get(firstBuffer + 2 * equalIndex + 1));
      }
    }
  }

  public void addDoubles(double[] values) {
    addNode(rowCount);
    addBuffer(
        encodeBytes(Double.BYTES * values.length, bytes -> bytes.asDoubleBuffer().put(values)));
  }

  /**
   * Adds the only row of a column of lists. Each of its {@code elements} gets a Zstandard frame,
   * and so its own entropy code.
   */
  public void addBinaryList(byte[][] elements) {
    addNode(1);
    addIntBuffer(new int[] {0, elements.length});
    addOffsets(elements);
    addBuffer(COUNT_HASH_LOG, elements);
  }

  /** Takes 16 bytes for each value, the most significant first. */
  public void addDecimals(List<byte[]> values) {
    addNode(rowCount);
    addBuffer(
        encodeBytes(
            2 * Long.BYTES * rowCount,
            bytes ->
                values.stream()
                    .map(ByteBuffer::wrap)
                    .forEach(value ->
                        bytes.putLong(value.getLong(Long.BYTES)).putLong(value.getLong(0)))));
  }

  /** Takes UTF-8. */
  public void addStrings(byte[][] values) {
    int length = addOffsets(values);
    addBuffer(encodeBytes(length, bytes -> Arrays.stream(values).forEach(bytes::put)));
  }

  /** Returns the total length of {@code values}. */
  private int addOffsets(byte[][] values) {
    addNode(values.length);
    int[] offsets = new int[values.length + 1];
    for (int index = 0; index < values.length; index++) {
      offsets[index + 1] = Math.addExact(offsets[index], values[index].length);
    }
    addIntBuffer(offsets);
    return offsets[values.length];
  }

  /** Row {@code r} has the elements from {@code offsets[r]} to before {@code offsets[r + 1]}. */
  public void addStringLists(int[] offsets, byte[][] elements) {
    addNode(rowCount);
    addIntBuffer(offsets);
    addStrings(elements);
  }

  public byte[] encodeMessage() {
    var builder = new FlatBufferBuilder();
    return ArrowMessages.encodeMessage(builder, MessageHeader.RecordBatch, addTable(builder), body);
  }

  /** Returns the message that makes the only column the dictionary of the stream. */
  public byte[] encodeDictionaryMessage() {
    var builder = new FlatBufferBuilder();
    int dictionary =
        DictionaryBatch.createDictionaryBatch(
            builder, ArrowSchema.DICTIONARY_ID, addTable(builder), false);
    return ArrowMessages.encodeMessage(builder, MessageHeader.DictionaryBatch, dictionary, body);
  }

  /** Also adds the validity buffer, which is empty without nulls. */
  private void addNode(int length) {
    nodeLengths.add(length);
    buffers.add(new Extent(bodyLength, 0));
  }

  private void addIntBuffer(int[] values) {
    addBuffer(encodeBytes(Integer.BYTES * values.length, bytes -> bytes.asIntBuffer().put(values)));
  }

  private void addBuffer(byte[] bytes) {
    addBuffer(DEFAULT_HASH_LOG, bytes);
  }

  /** A compressed buffer starts with its uncompressed length. */
  private void addBuffer(int hashLog, byte[]... sources) {
    if (sources.length == 0) {
      buffers.add(new Extent(bodyLength, 0));
      return;
    }
    List<byte[]> frames = compressFrames(hashLog, sources);
    byte[] part =
        encodeBytes(
            Long.BYTES + frames.stream().mapToInt(frame -> frame.length).sum(),
            buffer -> {
              buffer.putLong(Arrays.stream(sources).mapToInt(source -> source.length).sum());
              frames.forEach(buffer::put);
            });
    buffers.add(new Extent(bodyLength, part.length));
    body.add(part);
    bodyLength += ArrowMessages.alignLength(part.length);
  }

  private static List<byte[]> compressFrames(int hashLog, byte[][] sources) {
    ZstdCompressCtx compressor =
        Objects.requireNonNullElseGet(IDLE_COMPRESSORS.poll(), ZstdCompressCtx::new);
    try {
      compressor.reset();
      compressor.setLevel(COMPRESSION_LEVEL).setHashLog(hashLog);
      return Arrays.stream(sources).map(compressor::compress).toList();
    } finally {
      if (!IDLE_COMPRESSORS.offer(compressor)) {
        compressor.close();
      }
    }
  }

  /** FlatBuffers are built from back to front. */
  private int addTable(FlatBufferBuilder builder) {
    RecordBatch.startNodesVector(builder, nodeLengths.size());
    for (int length : nodeLengths.reversed()) {
      FieldNode.createFieldNode(builder, length, 0);
    }
    int nodeVector = builder.endVector();
    RecordBatch.startBuffersVector(builder, buffers.size());
    for (Extent buffer : buffers.reversed()) {
      Buffer.createBuffer(builder, buffer.offset(), buffer.length());
    }
    int bufferVector = builder.endVector();
    int compression =
        BodyCompression.createBodyCompression(
            builder, CompressionType.ZSTD, BodyCompressionMethod.BUFFER);
    return RecordBatch.createRecordBatch(
        builder, rowCount, nodeVector, bufferVector, compression, 0);
  }
}
