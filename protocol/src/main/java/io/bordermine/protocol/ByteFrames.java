package io.bordermine.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes bytes as their number and a Zstandard frame, or as the number 0 and the bytes. */
final class ByteFrames {
  private static final int MAX_LENGTH = 1 << 28;

  /** Higher levels save at most 4% of count vectors, in more than twice the time. */
  private static final int COMPRESSION_LEVEL = 1;

  private ByteFrames() {}

  /** Compresses the first {@code length} bytes, if that leaves at most {@code maxRatio} of them. */
  static void writeBytes(byte[] bytes, int length, double maxRatio, CodedOutputStream output)
      throws IOException {
    byte[] frame = new byte[(int) Zstd.compressBound(length)];
    long frameLength =
        Zstd.compressByteArray(frame, 0, frame.length, bytes, 0, length, COMPRESSION_LEVEL);
    boolean isCompressed = length > 0 && frameLength <= maxRatio * length;
    int writtenLength = isCompressed ? (int) frameLength : length;
    output.writeUInt32NoTag(isCompressed ? length : 0);
    output.writeUInt32NoTag(writtenLength);
    output.writeRawBytes(isCompressed ? frame : bytes, 0, writtenLength);
  }

  /** Bytes that are not compressed are not copied. */
  static ByteBuffer readBytes(CodedInputStream input) throws IOException {
    int length = input.readUInt32();
    return length == 0
        ? input.readBytes().asReadOnlyByteBuffer()
        : ByteBuffer.wrap(decompressBytes(length, input));
  }

  static byte[] decompressBytes(int length, CodedInputStream input) throws IOException {
    if (length <= 0 || length > MAX_LENGTH) {
      throw new IOException("length " + length + " is outside [1, " + MAX_LENGTH + "]");
    }
    byte[] bytes = new byte[length];
    try {
      if (Zstd.decompress(bytes, input.readByteArray()) != length) {
        throw new IOException("the frame does not have " + length + " bytes");
      }
    } catch (ZstdException e) {
      throw new IOException(e);
    }
    return bytes;
  }
}
