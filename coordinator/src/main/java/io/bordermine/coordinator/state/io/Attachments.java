package io.bordermine.coordinator.state.io;

import io.bordermine.runtime.Disk;
import java.io.IOException;

/** The files of the documents' attachments, which show that a disk has had a state. */
public final class Attachments {
  public static final String FILE_PREFIX = "attachment";

  private Attachments() {}

  public static boolean existOn(Disk disk) throws IOException {
    return disk.listFiles().stream()
        .anyMatch(name -> name.startsWith(FILE_PREFIX + "-") && !name.endsWith(".tmp"));
  }
}
