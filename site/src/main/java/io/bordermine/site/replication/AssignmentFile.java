package io.bordermine.site.replication;

import io.bordermine.runtime.Disk;
import io.bordermine.site.Assignment;
import io.bordermine.site.log.StateFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** The last assignment that this node adopted. */
final class AssignmentFile {
  /** Assigns no role, and precedes every real assignment. */
  static final Assignment UNKNOWN = new Assignment(-1, "", "");

  private final StateFile file;

  AssignmentFile(Disk disk) {
    file = new StateFile(disk, "assignment");
  }

  /** Returns {@code initial} if the file is absent, and {@link #UNKNOWN} if it is corrupt. */
  Assignment readAssignment(Assignment initial) throws IOException {
    byte[] content = file.readContent();
    if (content == null) {
      return file.exists() ? UNKNOWN : initial;
    }
    var input = new DataInputStream(new ByteArrayInputStream(content));
    return new Assignment(input.readLong(), input.readUTF(), input.readUTF());
  }

  void writeAssignment(Assignment assignment) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    output.writeLong(assignment.epoch());
    output.writeUTF(assignment.primaryNode());
    output.writeUTF(assignment.replicaNode());
    file.writeContent(bytes.toByteArray());
  }
}
