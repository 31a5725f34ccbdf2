package io.bordermine.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/** Recognizes compression and binary formats by their first bytes. */
final class FileSignatures {
  static final int HEAD_BYTES = 512;

  /** The largest window of the format, which {@code zstd --long=31} uses. The default is 27. */
  private static final int MAX_ZSTD_WINDOW_LOG = 31;

  private static final byte[] PARQUET_SIGNATURE = "PAR1".getBytes(ISO_8859_1);

  private static final Map<String, String> UNSUPPORTED_FORMATS =
      Map.ofEntries(
          Map.entry("PK\3\4", "an Excel workbook (xlsx) or a ZIP archive"),
          Map.entry("\u00D0\u00CF\u0011\u00E0", "an Excel workbook (xls)"),
          Map.entry("ORC", "in the ORC format"),
          Map.entry("ARROW1", "in the Feather (Arrow IPC) format"),
          Map.entry("FEA1", "in the Feather format"),
          Map.entry("\u00FF\u00FF\u00FF\u00FF", "an Arrow IPC stream"),
          Map.entry("Obj\1", "in the Avro format"),
          Map.entry("SQLite format", "an SQLite database"),
          Map.entry("\u0089HDF", "in the HDF5 format"),
          Map.entry("\u0080", "a Python pickle"),
          Map.entry("\u00FD7zXZ", "compressed with xz"),
          Map.entry("\4\"M\u0018", "compressed with LZ4"),
          Map.entry("\u00FF\6\0\0sNaPpY", "compressed with Snappy"),
          Map.entry("7z\u00BC\u00AF", "a 7z archive"),
          Map.entry("Rar!", "a RAR archive"));

  /** The proper prefixes of the signature that belongs to each file extension. */
  private static final Map<String, String> TRUNCATED_SIGNATURES =
      Map.of(
          "gz", "\u001F?",
          "zst", "\\(?|P\\*?|P\\*M",
          "zstd", "\\(?|P\\*?|P\\*M",
          "bz2", "B?|BZ",
          "parquet", "P?|PAR?|PAR1");

  /** The prefixes that are no plausible text under any name. */
  private static final Pattern TRUNCATED_SIGNATURE =
      Pattern.compile("\u001F|\\(\u00B5/?|BZh([1-9](1(A(Y(&S?)?)?)?)?)?");

  private FileSignatures() {}

  /** The signature is followed by a Thrift field header, which is a control character. */
  static boolean isParquet(byte[] head) {
    int length = PARQUET_SIGNATURE.length;
    return head.length > length
        && Arrays.mismatch(head, PARQUET_SIGNATURE) == length
        && head[length] < ' '
        && !Character.isWhitespace(head[length]);
  }

  /** Rejects a file that ends within its signature, and would be read as text. */
  static void checkNotTruncated(byte[] head, String fileName) {
    String content = new String(head, ISO_8859_1);
    String prefixes =
        TRUNCATED_SIGNATURES.get(
            fileName.substring(fileName.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT));
    if (TRUNCATED_SIGNATURE.matcher(content).matches()
        || (prefixes != null && content.matches(prefixes))) {
      throw new InputException("the file is truncated after " + head.length + " bytes");
    }
  }

  /**
   * Returns the decompressed content, or {@code input} if {@code head} shows no supported
   * compression.
   */
  static InputStream decompressStream(byte[] head, InputStream input) throws IOException {
    String start = new String(head, ISO_8859_1);
    if (start.startsWith("\u001F\u008B")) {
      return Gzip.openStream(input);
    }
    // pzstd starts with a skippable frame.
    if (start.startsWith("(\u00B5/\u00FD") || start.startsWith("P*M\u0018")) {
      return new ZstdInputStreamNoFinalizer(input).setLongMax(MAX_ZSTD_WINDOW_LOG);
    }
    return start.startsWith("BZh") && start.startsWith("1AY&SY", 4)
        ? new BZip2CompressorInputStream(input, true)
        : input;
  }

  /**
   * Rejects a binary format. Text may start with the same letters, but has no such control
   * characters.
   */
  static void checkSupported(byte[] head) {
    String start = new String(head, ISO_8859_1);
    String format =
        start.startsWith("ustar\0", 257) || start.startsWith("ustar  \0", 257)
            ? "a tar archive"
            : null;
    for (int index = 0; index < head.length && format == null; index++) {
      if (head[index] >= 0 && head[index] < '\t') {
        format =
            UNSUPPORTED_FORMATS.entrySet().stream()
                .filter(entry -> start.startsWith(entry.getKey()))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(null);
        break;
      }
    }
    if (format != null) {
      throw new InputException(
          "the file is " + format + "; extract it, or convert it to CSV or Parquet");
    }
  }
}
