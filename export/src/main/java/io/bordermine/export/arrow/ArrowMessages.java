package io.bordermine.export.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MetadataVersion;

/** The framing of the messages of a stream. */
public final class ArrowMessages {
  private static final int CONTINUATION_MARKER = -1;
  private static final int PREFIX_BYTES = 2 * Integer.BYTES;
  private static final int ALIGNMENT = 8;

  private ArrowMessages() {}

  public static void writeEndOfStream(OutputStream output) throws IOException {
    output.write(encodeBytes(PREFIX_BYTES, prefix -> prefix.putInt(CONTINUATION_MARKER).putInt(0)));
  }

  static int alignLength(int length) {
    return Math.ceilDiv(length, ALIGNMENT) * ALIGNMENT;
  }

  /** Returns the message with the table {@code header} of {@code builder}, and {@code body}. */
  static byte[] encodeMessage(
      FlatBufferBuilder builder, byte headerType, int header, List<byte[]> body) {
    int bodyLength = body.stream().mapToInt(part -> alignLength(part.length)).sum();
    builder.finish(
        Message.createMessage(builder, MetadataVersion.V5, headerType, header, bodyLength, 0));
    ByteBuffer metadata = builder.dataBuffer();
    int metadataLength = alignLength(metadata.remaining());
    return encodeBytes(
        PREFIX_BYTES + metadataLength + bodyLength,
        message -> {
          message.putInt(CONTINUATION_MARKER).putInt(metadataLength).put(metadata);
          body.forEach(part -> message.position(alignLength(message.position())).put(part));
        });
  }

  /** Returns the bytes that {@code writer} puts into a little-endian buffer of {@code length}. */
  static byte[] encodeBytes(int length, Consumer<ByteBuffer> writer) {
    byte[] bytes = new byte[length];
    writer.accept(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
    return bytes;
  }
}
