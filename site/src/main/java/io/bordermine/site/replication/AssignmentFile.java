package io.bordermine.site.replication;

import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Disk;
import io.bordermine.site.log.StateFile;
import io.bordermine.site.log.UnreadableException;
import java.io.IOException;

/** The stored assignment of one node. */
final class AssignmentFile {
  /** Assigns no role, and precedes every real assignment. */
  static final SiteAssignment UNKNOWN = SiteAssignment.newBuilder().setEpoch(-1).build();

  private final StateFile file;

  AssignmentFile(Disk disk) {
    file = new StateFile(disk, "assignment");
  }

  /** Returns {@code initial} if the file is absent, and {@link #UNKNOWN} if it is damaged. */
  SiteAssignment readAssignment(SiteAssignment initial) throws IOException {
    byte[] content;
    try {
      content = file.readContent();
    } catch (UnreadableException e) {
      return UNKNOWN;
    }
    if (content == null) {
      return file.exists() ? UNKNOWN : initial;
    }
    return SiteAssignment.parseFrom(content);
  }

  void writeAssignment(SiteAssignment assignment) throws IOException {
    file.writeContent(assignment.toByteArray());
  }
}
