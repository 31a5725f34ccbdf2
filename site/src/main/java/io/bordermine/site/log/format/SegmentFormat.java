package io.bordermine.site.log.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a segment file: a file header, any base, then frames. See docs/storage-formats.md.
 */
public final class SegmentFormat {
  /**
   * Version 1 has no base and no receipt ids, version 2 no corrections but replaced receipts, and
   * version 3 no tagged fields.
   */
  private static final int VERSION = 4;

  public static final int FILE_HEADER_SIZE = 20;
  private static final int FILE_MAGIC = 0x424D4C47; // "BMLG"

  /** Invalid as UTF-8, so no item name or batch id contains it. */
  private static final int FRAME_MAGIC = 0xFFFE424D;

  private static final int CHECKED_OFFSET = 2 * Integer.BYTES;
  private static final int PREFIX_SIZE = CHECKED_OFFSET + Short.BYTES + 2 * Long.BYTES + 1;

  /**
   * A frame whose header checksum is valid.
   *
   * @param committed what the writer knew to be durable on both copies
   */
  public record Frame(
      RecordHeader header, RecordId committed, int offset, int size, Payload payload) {}

  public enum Payload {
    CORRUPT,
    ABSENT,
    INTACT
  }

  /** Bytes to write at a file offset, and the frames that they hold. */
  public record Block(ByteBuffer bytes, List<Frame> frames) {}

  /** The valid parts of a file. */
  public record Content(LogBase base, int headerSize, List<Frame> frames) {}

  private final String site;
  private final long siteHash;

  public SegmentFormat(String site) {
    this.site = site;
    siteHash = Checksums.computeHash(site.getBytes(UTF_8));
  }

  /** Encodes {@code records}, after a file header if {@code fileOffset} is 0. */
  public Block encodeBlock(
      int fileOffset, List<LogRecord> records, RecordId committed, LogBase base) {
    List<byte[]> headers = new ArrayList<>();
    int size = FILE_HEADER_SIZE + LogBase.ENCODED_SIZE;
    for (LogRecord record : records) {
      headers.add(record.header().toBytes());
      size += PREFIX_SIZE + headers.getLast().length + record.getPayloadSize();
    }
    byte[] bytes = new byte[size];
    ByteBuffer output = ByteBuffer.wrap(bytes);
    if (fileOffset == 0) {
      output.putInt(FILE_MAGIC).putInt(VERSION).putLong(siteHash);
      output.putInt(Checksums.computeCrc(bytes, 0, output.position()));
      if (base.getSequence() > 0) {
        output.put(base.toBytes());
      }
    }
    List<Frame> frames = new ArrayList<>();
    for (LogRecord record : records) {
      byte[] header = headers.get(frames.size());
      byte[] payload = record.payload();
      int start = output.position();
      output.putInt(FRAME_MAGIC).putInt(0).putShort((short) header.length);
      output.putLong(committed.sequence()).putLong(committed.chainHash());
      output
          .put((byte) (header.length >>> Short.SIZE << 1 | (payload == null ? 0 : 1)))
          .put(header);
      output.putInt(start + Integer.BYTES, computeFrameCrc(bytes, start, header.length));
      if (payload != null) {
        output.put(payload);
      }
      Payload state = payload == null ? Payload.ABSENT : Payload.INTACT;
      int frameSize = output.position() - start;
      frames.add(new Frame(record.header(), committed, fileOffset + start, frameSize, state));
    }
    return new Block(output.flip(), frames);
  }

  /** Returns the frames of a whole file, and skips bytes that belong to no valid frame. */
  public Content scanFile(String name, byte[] bytes) throws IOException {
    checkFileHeader(name, bytes);
    List<Frame> frames = new ArrayList<>();
    LogBase base = LogBase.parseFrom(bytes, FILE_HEADER_SIZE);
    int headerSize = FILE_HEADER_SIZE + (base == null ? 0 : LogBase.ENCODED_SIZE);
    int offset = headerSize;
    while (offset < bytes.length) {
      Frame frame = parseFrame(bytes, offset);
      if (frame == null) {
        offset++;
      } else {
        frames.add(frame);
        offset += frame.size;
      }
    }
    return new Content(requireNonNullElse(base, LogBase.ORIGIN), headerSize, frames);
  }

  /** Refuses another version or site. A corrupt file header does not invalidate the frames. */
  private void checkFileHeader(String name, byte[] bytes) throws IOException {
    int crcOffset = FILE_HEADER_SIZE - Integer.BYTES;
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (bytes.length < FILE_HEADER_SIZE
        || input.getInt() != FILE_MAGIC
        || input.getInt(crcOffset) != Checksums.computeCrc(bytes, 0, crcOffset)) {
      return;
    }
    int version = input.getInt();
    if (version < 1 || version > VERSION) {
      throw new IOException(name + " has format version " + version + ", expected 1 to " + VERSION);
    }
    if (input.getLong() != siteHash) {
      throw new IOException(name + " belongs to a site other than " + site);
    }
  }

  /** Returns the frame at {@code offset}, or null if none starts there. */
  public static @Nullable Frame parseFrame(byte[] bytes, int offset) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(bytes, offset, bytes.length - offset);
    if (input.remaining() < PREFIX_SIZE || input.getInt() != FRAME_MAGIC) {
      return null;
    }
    int crc = input.getInt();
    int headerSize = Short.toUnsignedInt(input.getShort());
    RecordId committed = new RecordId(input.getLong(), input.getLong());
    int flags = Byte.toUnsignedInt(input.get());
    boolean hasPayload = (flags & 1) != 0;
    headerSize |= flags >>> 1 << Short.SIZE;
    if (headerSize > input.remaining() || crc != computeFrameCrc(bytes, offset, headerSize)) {
      return null;
    }
    RecordHeader header = RecordHeader.parseFrom(bytes, input.position(), headerSize);
    int size = PREFIX_SIZE + headerSize;
    if (!hasPayload) {
      return new Frame(header, committed, offset, size, Payload.ABSENT);
    }
    int maxSize = input.remaining() - headerSize;
    int payloadSize =
        Math.clamp(
            Redaction.findSize(header.summary(), bytes, offset + size, maxSize),
            Math.min(header.summary().payloadSize(), maxSize),
            maxSize);
    boolean intact = header.summary().matchesPayload(bytes, offset + size, payloadSize);
    Payload state = intact ? Payload.INTACT : Payload.CORRUPT;
    return new Frame(header, committed, offset, size + payloadSize, state);
  }

  public static int computeSizeWithoutPayload(RecordHeader header) {
    return PREFIX_SIZE + header.toBytes().length;
  }

  private static int computeFrameCrc(byte[] bytes, int offset, int headerSize) {
    int length = PREFIX_SIZE - CHECKED_OFFSET + headerSize;
    return Checksums.computeCrc(bytes, offset + CHECKED_OFFSET, length);
  }
}
