package io.bordermine.formats;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Decompresses users' files and request bodies. */
public final class Gzip {
  private Gzip() {}

  /**
   * Returns the content of all members of {@code input}. A truncated or corrupt member throws,
   * whereas the JDK's stream takes an error in a later header for the end of the data.
   */
  public static InputStream openStream(InputStream input) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(input)
        .setDecompressConcatenated(true)
        .get();
  }
}
