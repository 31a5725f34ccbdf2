package io.bordermine.coordinator.state.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The intact entries of one log segment of Ratis: a header, then for each entry a varint length, a
 * {@code LogEntryProto} and a CRC-32C. The reader of Ratis stops at the first corrupt entry, so it
 * cannot distinguish a torn tail from corruption before acknowledged entries.
 *
 * @param prefixBytes the length of the header and the consecutive intact entries after it
 * @param nextIndex the index after those entries
 * @param lastEntry the last intact entry at any offset; null if there is none
 * @param corrupt whether the bytes after the prefix cannot result from an interrupted append
 */
record SegmentScan(
    int prefixBytes, long nextIndex, @Nullable TermIndex lastEntry, boolean corrupt) {
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

  /** Each entry starts with this tag of its term, which spares most checksums of a search. */
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private record Entry(TermIndex termIndex, int endOffset) {}

  static SegmentScan scanSegment(byte[] bytes, long startIndex) {
    int mismatch = Arrays.mismatch(bytes, HEADER);
    int prefixBytes = mismatch < 0 ? HEADER.length : mismatch;
    boolean corrupt = false;
    long nextIndex = startIndex;
    TermIndex lastEntry = null;
    for (int offset = prefixBytes; offset < bytes.length; ) {
      corrupt |= prefixBytes < HEADER.length && bytes[offset] != 0;
      Entry entry = parseEntry(bytes, offset);
      if (entry == null) {
        offset++;
        continue;
      }
      if (offset == prefixBytes && entry.termIndex.getIndex() == nextIndex) {
        prefixBytes = entry.endOffset;
        nextIndex++;
      } else {
        corrupt = true;
      }
      lastEntry = entry.termIndex;
      offset = entry.endOffset;
    }
    return new SegmentScan(prefixBytes, nextIndex, lastEntry, corrupt);
  }

  private static @Nullable Entry parseEntry(byte[] bytes, int offset) {
    if (bytes[offset] == 0) {
      return null;
    }
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
      int length = input.readRawVarint32();
      int start = offset + input.getTotalBytesRead();
      if (length <= 0
          || length > bytes.length - start - Integer.BYTES
          || bytes[start] != TERM_TAG) {
        return null;
      }
      int end = start + length;
      var checksum = new CRC32C();
      checksum.update(bytes, offset, end - offset);
      return ByteBuffer.wrap(bytes).getInt(end) == (int) checksum.getValue()
          ? new Entry(
              TermIndex.valueOf(LogEntryProto.parser().parseFrom(bytes, start, length)),
              end + Integer.BYTES)
          : null;
    } catch (IOException e) {
      // The bytes at offset are no varint.
      return null;
    }
  }
}
