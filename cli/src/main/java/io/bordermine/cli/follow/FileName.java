package io.bordermine.cli.follow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/**
 * A relative path that keeps its bytes, which the {@code String} of a {@link Path} loses unless
 * they are valid in the locale's encoding. A file URI is the JDK's only lossless form.
 *
 * @param bytes one character for each byte
 */
public record FileName(String bytes) {
  /** The limit of the common file systems, for each element of a path. */
  private static final int MAX_NAME_BYTES = 255;

  static FileName of(Path directory, Path file) {
    String encoded = file.toUri().getRawPath().substring(formatDirectory(directory).length());
    return new FileName(URLDecoder.decode(encoded.replace("+", "%2B"), ISO_8859_1));
  }

  static FileName ofText(String name) {
    return new FileName(new String(name.getBytes(UTF_8), ISO_8859_1));
  }

  private static String formatDirectory(Path directory) {
    String encoded = directory.toUri().getRawPath();
    return encoded.endsWith("/") ? encoded : encoded + "/";
  }

  Path resolveIn(Path directory) {
    String encoded = URLEncoder.encode(bytes, ISO_8859_1).replace("+", "%20").replace("%2F", "/");
    return Path.of(URI.create("file://" + formatDirectory(directory) + encoded));
  }

  /**
   * Returns this name with {@code suffix} if {@code directory} lacks it, or else one that also has
   * a number before its extensions. A name that would be too long is shortened.
   */
  FileName findFreeName(Path directory, String suffix) {
    int start = bytes.lastIndexOf('/') + 1;
    int dot = bytes.indexOf('.', start);
    int stemEnd = dot < 0 ? bytes.length() : dot;
    for (int number = 1; ; number++) {
      String label = number == 1 ? "" : "-" + number;
      int excess = bytes.length() - start + label.length() + suffix.length() - MAX_NAME_BYTES;
      // A short stem leaves the excess to the extensions.
      int end = excess > 0 && stemEnd - start <= excess + 4 ? bytes.length() : stemEnd;
      int cut = end - Math.max(0, excess);
      while (cut < end && cut > start + 1 && isContinuationByte(bytes.charAt(cut))) {
        cut--;
      }
      var name = new FileName(bytes.substring(0, cut) + label + bytes.substring(end) + suffix);
      if (!Files.exists(name.resolveIn(directory), LinkOption.NOFOLLOW_LINKS)) {
        return name;
      }
    }
  }

  private static boolean isContinuationByte(char value) {
    return (value & 0xC0) == 0x80;
  }

  /** Returns the bytes of {@code prefix} and this name. */
  public byte[] toBytes(String prefix) {
    return (ofText(prefix).bytes + bytes).getBytes(ISO_8859_1);
  }

  @Override
  public String toString() {
    return new String(toBytes(""), UTF_8);
  }
}
