package io.bordermine.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.UUID;

/** The names under which {@code ingest} stores an input. */
public final class SourceNames {
  public static final String PATTERN = "[\\w.-]{1,64}";

  private SourceNames() {}

  /** Returns the source of a followed file, given the bytes of {@code NAME.FILE}. */
  public static String encodeFileSource(byte[] name) {
    String source = new String(name, ISO_8859_1).replace('/', '.');
    return source.matches(PATTERN)
        ? source
        : UUID.nameUUIDFromBytes(source.getBytes(ISO_8859_1)).toString();
  }
}
