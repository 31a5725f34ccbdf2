package io.bordermine.systemtests.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/** Turns captured bytes into searchable text, without knowledge of the messages' fields. */
final class CaptureDecoder {
  private static final String ZSTD_MAGIC =
      new String(new byte[] {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd}, ISO_8859_1);
  private static final int FRAME_HEADER_BYTES = 3;

  private CaptureDecoder() {}

  /** Decodes one direction of a connection, after joining the transport frames of each type. */
  static String decodeConnection(byte[] bytes) throws IOException {
    Map<Integer, ByteArrayOutputStream> payloadsByType = new TreeMap<>();
    for (ByteBuffer input = ByteBuffer.wrap(bytes); input.remaining() >= FRAME_HEADER_BYTES; ) {
      int type = input.get() & 0x7f;
      byte[] payload = new byte[Math.min(input.getChar(), input.remaining())];
      input.get(payload);
      payloadsByType.computeIfAbsent(type, _ -> new ByteArrayOutputStream()).writeBytes(payload);
    }
    var text = new StringBuilder();
    for (ByteArrayOutputStream payloads : payloadsByType.values()) {
      text.append(decodeBytes(payloads.toByteArray()));
    }
    return text.toString();
  }

  /** Returns {@code bytes}, followed by the content of each Zstandard frame within them. */
  static String decodeBytes(byte[] bytes) throws IOException {
    String raw = new String(bytes, ISO_8859_1);
    var text = new StringBuilder(raw);
    for (int offset = raw.indexOf(ZSTD_MAGIC);
        offset >= 0;
        offset = raw.indexOf(ZSTD_MAGIC, offset + 1)) {
      try (var frame =
          new ZstdInputStream(
              new ByteArrayInputStream(
                  bytes, offset, (int) Zstd.findFrameCompressedSize(bytes, offset)))) {
        text.append(decodeBytes(frame.readAllBytes()));
      } catch (ZstdException _) {
        // The magic number is accidental, or the sender was killed within the frame.
      }
    }
    return text.toString();
  }
}
