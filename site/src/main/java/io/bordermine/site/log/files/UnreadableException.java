package io.bordermine.site.log.files;

import java.io.IOException;

/** The disk has failed a read. The bytes may be lost, or intact and readable later. */
public final class UnreadableException extends IOException {
  public UnreadableException(String fileName, IOException cause) {
    super("cannot read " + fileName + ": " + cause.getMessage(), cause);
  }
}
