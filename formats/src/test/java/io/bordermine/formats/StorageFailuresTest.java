package io.bordermine.formats;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.counting.ScanContext;
import io.bordermine.formats.reader.BasketReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A failure of the disk or of the heap is not reported as one of the input. */
final class StorageFailuresTest {
  private static final Path LONG_LISTS = Path.of("src/test/resources/long-lists.parquet");

  @TempDir private Path directory;

  @Test
  void readErrorIsNoRefusal() {
    // Its first page is never mapped, so a read fails with EIO.
    Path file = Path.of("/proc/self/mem");
    assumeTrue(Files.isReadable(file));
    assertUnavailable(() -> TestFiles.readBaskets(file, InputSettings.DEFAULT));
  }

  @Test
  void failedWriteOfATemporaryFileIsNoRefusal() throws IOException {
    Path file = Files.writeString(directory.resolve("a.dat"), "1 2\n");
    var spill = new SpillFile();
    spill.close();
    assertUnavailable(() ->
        InputFile.readFile(
            file, InputSettings.DEFAULT, _ -> spill.getOutput().write(new byte[1 << 20])));
  }

  @Test
  void parquetListsAreReadInASmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx160m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                BasketCounter.class.getName())
            .redirectError(directory.resolve("errors").toFile())
            .start();
    String output = process.inputReader().readLine();
    process.waitFor();
    assertEquals("400000", output, Files.readString(directory.resolve("errors")));
  }

  /** The program of {@link #parquetListsAreReadInASmallHeap}. */
  static final class BasketCounter {
    private BasketCounter() {}

    public static void main(String[] arguments) {
      var basketCount = new AtomicLong();
      new BasketReader(LONG_LISTS, InputSettings.DEFAULT, ScanContext.SEQUENTIAL)
          .readBaskets(batch -> basketCount.addAndGet(batch.getBasketCount()));
      System.out.println(basketCount);
    }
  }

  private static void assertUnavailable(Executable action) {
    BordermineException failure = assertThrows(BordermineException.class, action);
    assertEquals(ErrorCode.UNAVAILABLE, failure.getCode(), failure.getMessage());
  }
}
