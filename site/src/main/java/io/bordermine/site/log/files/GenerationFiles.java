package io.bordermine.site.log.files;

import io.bordermine.runtime.Disk;
import io.bordermine.site.log.format.RecordId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Stores the last reconciliation twice. The files are overwritten in turn, so a torn write leaves
 * the other intact, and a full disk does not prevent a reconciliation.
 */
public final class GenerationFiles {
  public static final List<String> NAMES = List.of("generation-1", "generation-2");

  /** Version 1 ends after the committed record. */
  private static final byte VERSION = 2;

  private final List<StateFile> files;

  /**
   * One reconciliation, and the record at which both logs ended.
   *
   * @param hasCommitFile whether a {@link CommitFile} was durable, and names the later commits
   */
  public record Generation(long number, RecordId committed, boolean hasCommitFile) {
    public static final Generation NONE = new Generation(0, RecordId.ORIGIN, false);
  }

  private record Stored(StateFile file, Generation generation, boolean readable) {}

  public GenerationFiles(Disk disk) {
    files = NAMES.stream().map(name -> new StateFile(disk, name)).toList();
  }

  public Generation readGeneration() throws IOException {
    return readOldestFirst().getLast().generation;
  }

  /** A torn write damages only one file, so this disk has had a generation. */
  public boolean areBothCorrupt() throws IOException {
    for (StateFile file : files) {
      if (!file.exists() || file.readContent() != null) {
        return false;
      }
    }
    return true;
  }

  public void writeGeneration(Generation generation) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(3 * Long.BYTES + 2).putLong(generation.number);
    content.putLong(generation.committed.sequence()).putLong(generation.committed.chainHash());
    content.put(VERSION).put((byte) (generation.hasCommitFile ? 1 : 0));
    for (Stored stored : readOldestFirst()) {
      if (!stored.readable) {
        // Overwriting part of an unreadable sector fails too.
        stored.file.disk().delete(stored.file.name());
      }
      stored.file.overwriteContent(content.array());
    }
  }

  /** Takes an unreadable file for a torn one, provided that the other has a generation. */
  private List<Stored> readOldestFirst() throws IOException {
    List<Stored> contents = new ArrayList<>();
    UnreadableException failure = null;
    for (StateFile file : files) {
      try {
        contents.add(new Stored(file, readFile(file), true));
      } catch (UnreadableException e) {
        contents.add(new Stored(file, Generation.NONE, false));
        failure = e;
      }
    }
    contents.sort(Comparator.comparingLong(stored -> stored.generation.number));
    if (failure != null && contents.getLast().generation.number == 0) {
      throw failure;
    }
    return contents;
  }

  private static Generation readFile(StateFile file) throws IOException {
    byte[] content = file.readContent();
    if (content == null) {
      return Generation.NONE;
    }
    ByteBuffer input = ByteBuffer.wrap(content);
    long number = input.getLong();
    var committed = new RecordId(input.getLong(), input.getLong());
    int version = input.hasRemaining() ? input.get() : 1;
    if (version > VERSION) {
      throw new IOException(
          file.name() + " has format version " + version + ", expected 1 to " + VERSION);
    }
    return new Generation(number, committed, version > 1 && input.get() != 0);
  }
}
