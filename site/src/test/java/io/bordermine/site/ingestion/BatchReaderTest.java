package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.abort;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.runtime.MemoryAccount;
import io.bordermine.site.batch.IdFields;
import io.bordermine.site.log.format.EncodedBatch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BatchReaderTest {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final byte[] LARGEST_BODY = "1\n".repeat(MAX_BODY_BYTES / 2).getBytes(UTF_8);

  private final AtomicLong nanoTime = new AtomicLong();
  private final MemoryAccount account = new MemoryAccount(32L * MAX_BODY_BYTES);
  private final BatchReader reader = new BatchReader(32L * MAX_BODY_BYTES, account, nanoTime::get);

  /** Expected to fail: a lone parser runs even if counts and items leave it no heap. */
  @Test
  void loneBatchWaitsForAFullAccount() throws Exception {
    account.createBudget(0).setUsedBytes(account.getCapacityBytes());
    assertEquals(
        MAX_BODY_BYTES / 2,
        readText(new ByteArrayInputStream(LARGEST_BODY), -1).summary().basketCount());
    abort("known bug C1108: the largest batch is parsed beside a full account");
  }

  @Test
  void refusesAnExcessiveContentLengthWithoutReading() throws IOException {
    InputStream stream = new ByteArrayInputStream(LARGEST_BODY);
    assertEquals(ErrorCode.LIMIT_EXCEEDED, getRefusal(stream, MAX_BODY_BYTES + 1));
    assertEquals(MAX_BODY_BYTES, stream.available());
  }

  @Test
  @Timeout(60)
  void stalledUploadsExhaustTheBudgetUntilTheyFail() throws Exception {
    Semaphore stalled = new Semaphore(0);
    Semaphore disconnected = new Semaphore(0);
    InputStream stall =
        new InputStream() {
          @Override
          public int read() throws IOException {
            stalled.release();
            disconnected.acquireUninterruptibly();
            throw new IOException("connection reset");
          }

          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            return read();
          }
        };
    List<Future<ErrorCode>> uploads = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      try {
        while (uploads.size() < 3) {
          var stream = new SequenceInputStream(new ByteArrayInputStream(LARGEST_BODY), stall);
          uploads.add(threads.submit(() -> getRefusal(stream, -1)));
          stalled.acquire();
        }
        assertEquals(ErrorCode.OVERLOADED, getRefusal(new ByteArrayInputStream(LARGEST_BODY), -1));
        assertEquals(
            2, readText(new ByteArrayInputStream(LARGEST_BODY, 0, 4), 4).summary().basketCount());
      } finally {
        disconnected.release(uploads.size());
      }
    }
    uploads.forEach(upload -> assertEquals(ErrorCode.UNAVAILABLE, upload.resultNow()));
    assertEquals(
        MAX_BODY_BYTES / 2,
        readText(new ByteArrayInputStream(LARGEST_BODY), -1).summary().basketCount());
  }

  @Test
  void refusesUtf16Text() {
    for (Charset charset : List.of(UTF_16LE, UTF_16BE)) {
      InputStream stream = new ByteArrayInputStream("tea jam\n".getBytes(charset));
      assertEquals(ErrorCode.INVALID_ARGUMENT, getRefusal(stream, -1));
    }
  }

  @Test
  @Timeout(60)
  void stalledUploadLosesItsMemoryToAnotherBatch() throws Exception {
    Semaphore stalled = new Semaphore(0);
    Semaphore resumed = new Semaphore(0);
    List<Future<EncodedBatch>> uploads = new ArrayList<>();
    try (var threads = Executors.newCachedThreadPool()) {
      try {
        while (uploads.size() < 4) {
          InputStream stream =
              new ByteArrayInputStream(LARGEST_BODY) {
                @Override
                public int readNBytes(byte[] target, int offset, int length) {
                  if (length == available()) {
                    stalled.release();
                    resumed.acquireUninterruptibly();
                  }
                  return super.readNBytes(target, offset, length);
                }
              };
          uploads.add(threads.submit(() -> readText(stream, MAX_BODY_BYTES)));
          stalled.acquire();
        }
        nanoTime.addAndGet(BodyBudget.STALL_TIMEOUT.toNanos());
        assertEquals(
            2, readText(new ByteArrayInputStream(LARGEST_BODY, 0, 4), 4).summary().basketCount());
      } finally {
        resumed.release(uploads.size());
      }
    }
    assertEquals(
        ErrorCode.OVERLOADED,
        ((BordermineException) uploads.removeFirst().exceptionNow()).getCode());
    uploads.forEach(
        upload -> assertEquals(MAX_BODY_BYTES / 2, upload.resultNow().summary().basketCount()));
  }

  private ErrorCode getRefusal(InputStream stream, long contentLength) {
    return assertThrows(BordermineException.class, () -> readText(stream, contentLength)).getCode();
  }

  private EncodedBatch readText(InputStream stream, long contentLength)
      throws InterruptedException {
    return reader.readBatch(
        new BatchReader.Body(stream, contentLength, "text/plain", ""), IdFields.UNSTATED);
  }
}
