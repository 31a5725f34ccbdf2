package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** The encodings of a vector. No prefix starts a valid encoding of a later constant. */
enum VectorFormat {
  BYTE_GAPS(new byte[] {0, 0, 1}),
  NIBBLES(new byte[] {0, 0, 2}),
  INCREMENTS(new byte[] {0, 0, 3}),
  SIGNED_BYTES(new byte[] {0, 0, 4}),

  /** The forecasts that release 0.4.0 has stored: a byte for each index. */
  BYTES(new byte[] {0}),

  /** Starts with its number of elements. */
  ENTROPY_CODED(new byte[0]);

  private static final VectorFormat[] FORMATS = values();

  private final ByteString prefix;

  VectorFormat(byte[] prefix) {
    this.prefix = ByteString.copyFrom(prefix);
  }

  static VectorFormat of(ByteString bytes) {
    int index = 0;
    while (!bytes.startsWith(FORMATS[index].prefix)) {
      index++;
    }
    return FORMATS[index];
  }

  void writePrefix(CodedOutputStream output) throws IOException {
    output.writeRawBytes(prefix);
  }

  void skipPrefix(CodedInputStream input) throws IOException {
    input.skipRawBytes(prefix.size());
  }
}
