package io.bordermine.runtime.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.transport.TcpNetwork;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class SystemRuntimeTest {
  @TempDir Path directory;

  @Test
  void diskTransfersLargeBuffersAndRenamesFiles() throws IOException {
    byte[] expected = new byte[(3 << 20) + 5];
    new Random(1).nextBytes(expected);
    Disk disk = new FileDisk(directory.resolve("new/site"));
    try (Disk.File file = disk.open("a")) {
      file.write(10, ByteBuffer.wrap(expected));
      file.sync();
    }
    disk.open("b").close();
    disk.rename("a", "b");
    assertEquals(List.of("b"), disk.listFiles());
    try (Disk.File file = disk.open("b")) {
      byte[] actual = new byte[expected.length];
      file.read(10, ByteBuffer.wrap(actual));
      assertArrayEquals(expected, actual);
      assertThrows(EOFException.class, () -> file.read(11, ByteBuffer.wrap(actual)));
    }
  }

  @Test
  void loopKeepsOrderSkipsCancelledTimersAndReportsFailures() throws InterruptedException {
    var events = new LinkedBlockingQueue<Object>();
    var failure = new IllegalStateException("expected");
    try (var loop = new ThreadEventLoop("test")) {
      loop.execute(() -> {
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> events.add(error));
        loop.schedule(Duration.ZERO, () -> events.add("cancelled")).cancel();
        for (int index = 0; index < 1000; index++) {
          int value = index;
          loop.execute(() -> events.add(value));
        }
        throw failure;
      });
      assertSame(failure, events.poll(60, SECONDS));
      for (int index = 0; index < 1000; index++) {
        assertEquals(index, events.poll(60, SECONDS));
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyBackgroundWorkersHaveLowPriority() throws Exception {
    try (var executors = new ProcessExecutors(1, 1);
        var network = new TcpNetwork("test", null, 1)) {
      NodeRuntime runtime = executors.createRuntime(network, new FileDisk(directory));
      int niceness = readNiceness(Runnable::run);
      assertEquals(Math.min(19, niceness + 10), readNiceness(runtime.backgroundWorkers()));
      assertEquals(niceness, readNiceness(runtime.workers()));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void nicenessIncreasesOnlyForMatchingThreadNames() throws Exception {
    try (var selected = new ThreadEventLoop("selected-0");
        var other = new ThreadEventLoop("unselected-0")) {
      int niceness = readNiceness(selected);
      assertEquals(niceness, readNiceness(other));
      for (int thread : ThreadScheduling.findThreads("selected-")) {
        ThreadScheduling.increaseNiceness(thread, 3);
        ThreadScheduling.setTimeSlice(thread, Duration.ofMillis(1));
      }
      assertEquals(Math.min(19, niceness + 3), readNiceness(selected));
      assertEquals(niceness, readNiceness(other));
    }
  }

  private static int readNiceness(Executor executor) throws Exception {
    var task = new FutureTask<>(() -> Files.readString(Path.of("/proc/thread-self/stat")));
    executor.execute(task);
    String status = task.get(60, SECONDS);
    return Integer.parseInt(status.substring(status.lastIndexOf(')')).split(" ", -1)[17]);
  }
}
