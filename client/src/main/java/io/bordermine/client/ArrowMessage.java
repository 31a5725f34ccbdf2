package io.bordermine.client;

import com.github.luben.zstd.Zstd;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** One message of an Arrow IPC stream as the coordinators write it: with Zstandard buffers. */
record ArrowMessage(Message metadata, byte[] body) {
  private static final int CONTINUATION_MARKER = -1;

  /** Returns null at the end marker, and fails if the stream ends without one. */
  static @Nullable ArrowMessage readMessage(InputStream input) throws IOException {
    ByteBuffer prefix = wrapBytes(readBytes(input, 2 * Integer.BYTES));
    if (prefix.getInt() != CONTINUATION_MARKER) {
      throw new IOException("the reply is not an Arrow stream");
    }
    int metadataLength = prefix.getInt();
    if (metadataLength == 0) {
      return null;
    }
    Message metadata = Message.getRootAsMessage(wrapBytes(readBytes(input, metadataLength)));
    return new ArrowMessage(metadata, readBytes(input, Math.toIntExact(metadata.bodyLength())));
  }

  private static byte[] readBytes(InputStream input, int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("the Arrow stream ends before its end marker");
    }
    return bytes;
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  Schema getSchema() {
    return (Schema) metadata.header(new Schema());
  }

  /** Returns the rows of a record batch or a dictionary. */
  RecordBatch getBatch() {
    return metadata.headerType() == MessageHeader.DictionaryBatch
        ? ((DictionaryBatch) metadata.header(new DictionaryBatch())).data()
        : (RecordBatch) metadata.header(new RecordBatch());
  }

  int getRowCount() {
    return Math.toIntExact(getBatch().length());
  }

  ByteBuffer decompressBuffer(int bufferIndex) {
    Buffer buffer = getBatch().buffers(bufferIndex);
    if (buffer.length() == 0) {
      return wrapBytes(new byte[0]);
    }
    int offset = Math.toIntExact(buffer.offset());
    byte[] bytes = new byte[Math.toIntExact(wrapBytes(body).getLong(offset))];
    Zstd.decompressByteArray(
        bytes,
        0,
        bytes.length,
        body,
        offset + Long.BYTES,
        Math.toIntExact(buffer.length()) - Long.BYTES);
    return wrapBytes(bytes);
  }
}
