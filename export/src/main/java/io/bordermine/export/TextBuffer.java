package io.bordermine.export;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import tools.jackson.core.io.NumberOutput;

/** A growable byte buffer that is fast at appending short pre-encoded fragments. */
final class TextBuffer {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  static final int INLINE_BYTES = 2 * Long.BYTES;
  private static final int MAX_COUNT_BYTES = 20;
  private static final Fragment ZERO = Fragment.encodeText("0");

  /** UTF-8 text whose first 16 bytes are also held in two words, to be copied with two stores. */
  record Fragment(long firstWord, long secondWord, int length, byte[] bytes) {
    static Fragment encodeText(String text) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      byte[] padded = Arrays.copyOf(bytes, INLINE_BYTES);
      return new Fragment(
          (long) WORDS.get(padded, 0), (long) WORDS.get(padded, Long.BYTES), bytes.length, bytes);
    }
  }

  private byte[] bytes;
  private int size;

  /** Rows are sorted by count, and most bounds equal it, so a count usually repeats the last. */
  private long lastCount;

  private long lastCountWord = ZERO.firstWord();
  private int lastCountLength = ZERO.length();

  TextBuffer(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  void appendFragment(Fragment fragment) {
    if (fragment.length() <= INLINE_BYTES) {
      appendWords(fragment.firstWord(), fragment.secondWord(), fragment.length());
    } else {
      ensureRemaining(fragment.length());
      System.arraycopy(fragment.bytes(), 0, bytes, size, fragment.length());
      size += fragment.length();
    }
  }

  /** Appends the first {@code length} bytes of two words. */
  void appendWords(long firstWord, long secondWord, int length) {
    ensureRemaining(INLINE_BYTES);
    byte[] target = bytes;
    int start = size;
    size = start + length;
    WORDS.set(target, start, firstWord);
    WORDS.set(target, start + Long.BYTES, secondWord);
  }

  void appendCount(long count) {
    if (count == lastCount) {
      appendWords(lastCountWord, 0, lastCountLength);
      return;
    }
    ensureRemaining(MAX_COUNT_BYTES);
    int start = size;
    size = NumberOutput.outputLong(count, bytes, start);
    if (size - start <= Long.BYTES) {
      lastCount = count;
      lastCountWord = (long) WORDS.get(bytes, start);
      lastCountLength = size - start;
    }
  }

  void removeLastBytes(int byteCount) {
    size -= byteCount;
  }

  private void ensureRemaining(int byteCount) {
    if (bytes.length - size < byteCount) {
      bytes = Arrays.copyOf(bytes, 2 * (size + byteCount));
    }
  }

  int getSize() {
    return size;
  }

  /** Writes the content and empties this buffer. */
  void drainTo(OutputStream output) throws IOException {
    output.write(bytes, 0, size);
    size = 0;
  }
}
