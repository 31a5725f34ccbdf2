package io.bordermine.site.log;

import io.bordermine.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Stores the last reconciliation twice. The files are overwritten in turn, so a torn write leaves
 * the other intact, and a full disk does not prevent a reconciliation.
 */
final class GenerationFiles {
  private final List<StateFile> files;

  /** One reconciliation, and the record at which both logs ended. */
  record Generation(long number, RecordId committed) {
    static final Generation NONE = new Generation(0, RecordId.ORIGIN);
  }

  GenerationFiles(Disk disk) {
    files = List.of(new StateFile(disk, "generation-1"), new StateFile(disk, "generation-2"));
  }

  Generation readGeneration() throws IOException {
    return readFile(listOldestFirst().getLast());
  }

  void writeGeneration(Generation generation) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(3 * Long.BYTES).putLong(generation.number);
    content.putLong(generation.committed.sequence()).putLong(generation.committed.chainHash());
    for (StateFile file : listOldestFirst()) {
      file.overwriteContent(content.array());
    }
  }

  private List<StateFile> listOldestFirst() throws IOException {
    return readFile(files.getFirst()).number <= readFile(files.getLast()).number
        ? files
        : files.reversed();
  }

  private static Generation readFile(StateFile file) throws IOException {
    byte[] content = file.readContent();
    if (content == null) {
      return Generation.NONE;
    }
    ByteBuffer input = ByteBuffer.wrap(content);
    return new Generation(input.getLong(), new RecordId(input.getLong(), input.getLong()));
  }
}
