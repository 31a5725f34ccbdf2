package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.BordermineException;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.site.batch.IdFields;
import java.io.ByteArrayInputStream;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HeapLimitTest {
  @Test
  @Timeout(120)
  void mostExpensiveBodiesFitASmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                HeapLimitTest.class.getName())
            .start();
    try {
      assertEquals(
          List.of("accepted", "accepted", "LIMIT_EXCEEDED", "LIMIT_EXCEEDED"),
          process.inputReader(UTF_8).readAllLines(),
          process.errorReader(UTF_8).readAllAsString());
    } finally {
      process.destroyForcibly();
    }
  }

  /** Reads bodies of the maximum size while a quarter of the heap is in use. */
  public static void main(String[] arguments) throws InterruptedException {
    byte[] otherData = new byte[(int) (Runtime.getRuntime().maxMemory() / 4)];
    try {
      readLargestBody(_ -> "1\n");
      readLargestBody(index -> index % 10 + (index % 10 == 9 ? "\n" : " "));
      readLargestBody(index -> Integer.toString(index, Character.MAX_RADIX) + "\n");
      readLargestBody(_ -> "one-long-item");
    } finally {
      Reference.reachabilityFence(otherData);
    }
  }

  private static void readLargestBody(IntFunction<String> parts) throws InterruptedException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    BatchReader reader = new BatchReader(heapBytes, new MemoryAccount(heapBytes), System::nanoTime);
    ByteBuffer body =
        ByteBuffer.allocate((int) Math.min(heapBytes / 32, BatchReader.MAX_BODY_BYTES));
    for (int index = 0; body.remaining() > 16; index++) {
      body.put(parts.apply(index).getBytes(UTF_8));
    }
    try {
      var stream = new ByteArrayInputStream(body.array(), 0, body.position());
      reader.readBatch(new BatchReader.Body(stream, -1, "text/plain", ""), IdFields.UNSTATED);
      System.out.println("accepted");
    } catch (BordermineException e) {
      System.out.println(e.getCode());
    }
  }
}
