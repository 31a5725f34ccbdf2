package io.bordermine.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Runs the passes of {@code ingest --follow} on a clock that the test advances. */
abstract class FeedFixture extends CommandFixture {
  static final String COMMAND =
      "ingest in/ --follow --done-directory in/done --rejected-directory rejected/ --retry-seconds=0";

  long nowNanos;
  private int fileCount;

  @BeforeEach
  void createDirectory() throws IOException {
    Files.createDirectory(directory.resolve("in"));
  }

  DirectoryFeed openFeed(String options) throws IOException {
    return openCommand(COMMAND + options);
  }

  DirectoryFeed openCommand(String commandLine) throws IOException {
    return ((IngestCommand) parseCommand(commandLine)).openFeed(() -> nowNanos);
  }

  String loadFiles(DirectoryFeed feed) {
    runPass(feed, 0);
    return runPass(feed, 30);
  }

  void runUntilDone(DirectoryFeed feed, int doneCount) throws IOException, InterruptedException {
    while (listFiles("in/done").size() < doneCount) {
      String output = runPass(feed, 1);
      assertEquals(List.of(), listFiles("rejected"), output);
      Thread.sleep(10);
    }
  }

  String runPass(DirectoryFeed feed, int elapsedSeconds) {
    nowNanos += Duration.ofSeconds(elapsedSeconds).toNanos();
    return captureOutput(() -> {
      try {
        feed.runPass();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  /** Each file is younger than the earlier ones. */
  void addFile(String name, String text) {
    addFile(name, text, ++fileCount);
  }

  void addFile(String name, String text, long epochSecond) {
    try {
      writeFile("upload", text);
      Path upload =
          Files.setLastModifiedTime(
              directory.resolve("upload"), FileTime.fromMillis(1000 * epochSecond));
      Path file = directory.resolve("in", name);
      Files.createDirectories(file.getParent());
      Files.move(upload, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> listFiles(String name) throws IOException {
    Path parent = directory.resolve(name);
    try (Stream<Path> files = Files.walk(parent)) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> parent.relativize(file).toString())
          .sorted()
          .toList();
    }
  }

  /** Makes the state of a stopped command {@code dayCount} days old. */
  void advanceStateAge(int dayCount) throws IOException {
    for (String name : listFiles("in/.bordermine")) {
      Files.setLastModifiedTime(
          directory.resolve("in/.bordermine", name),
          FileTime.from(Instant.now().minus(Duration.ofDays(dayCount))));
    }
  }

  void deleteRejectedFile(String name) throws IOException {
    Files.delete(directory.resolve("rejected", name));
    Files.delete(directory.resolve("rejected", name + ".error.txt"));
  }
}
