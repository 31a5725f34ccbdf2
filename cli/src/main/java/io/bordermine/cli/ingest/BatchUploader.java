package io.bordermine.cli.ingest;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.RequestBody;
import io.bordermine.client.WriteReply;
import io.bordermine.core.BordermineException;
import io.bordermine.formats.SpillFile;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes and sends batches in parallel, and counts the acknowledged baskets. */
final class BatchUploader implements Closeable {
  private final BordermineClient client;
  private final RequestPool pool;
  private final AtomicLong insertedCount = new AtomicLong();
  private final AtomicLong skippedCount = new AtomicLong();
  private final Set<String> writtenSites = new HashSet<>();
  private final List<Target> deferredTargets = new ArrayList<>();
  private @Nullable SpillFile deferredBodies;

  BatchUploader(BordermineClient client, RequestPool pool) {
    this.client = client;
    this.pool = pool;
  }

  record Target(String site, String batchId, @Nullable LocalDate date) {}

  long getInsertedCount() {
    return insertedCount.get();
  }

  /** Returns the number of baskets that an earlier run had inserted. */
  long getSkippedCount() {
    return skippedCount.get();
  }

  void skipBaskets(long basketCount) {
    skippedCount.addAndGet(basketCount);
  }

  void sendBatch(Target target, Supplier<RequestBody> encoder) {
    writtenSites.add(target.site);
    pool.submitRequest(() -> {
      try {
        WriteReply reply =
            client.insertBatch(target.site, target.batchId, target.date, encoder.get());
        (reply.duplicate() ? skippedCount : insertedCount).addAndGet(reply.basketCount());
      } catch (BordermineException e) {
        throw new BordermineException(
            e.getCode(),
            "batch %s at %s: %s".formatted(target.batchId, target.site, e.getMessage()));
      }
    });
  }

  /** Keeps a batch on disk until {@link #sendDeferredBatches}. */
  void deferBatch(Target target, RequestBody body) {
    try {
      if (deferredBodies == null) {
        deferredBodies = new SpillFile();
      }
      DataOutputStream output = deferredBodies.getOutput();
      output.writeUTF(body.contentType());
      output.writeInt(body.content().length);
      output.write(body.content());
      deferredTargets.add(target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void sendDeferredBatches() {
    if (deferredBodies == null) {
      return;
    }
    try (SpillFile file = deferredBodies) {
      DataInputStream input = file.openInput();
      for (Target target : deferredTargets) {
        RequestBody body = new RequestBody(input.readUTF(), input.readNBytes(input.readInt()));
        sendBatch(target, () -> body);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    deferredBodies = null;
    deferredTargets.clear();
  }

  void awaitUploads() {
    pool.awaitRequests();
  }

  /** Waits for all acknowledgements, and updates {@code log} from the sites that were written. */
  void finishUploads(LoggedBatches log) {
    awaitUploads();
    pool.runForEach(writtenSites, site -> log.readLog(client, site));
    writtenSites.clear();
  }

  @Override
  public void close() throws IOException {
    if (deferredBodies != null) {
      deferredBodies.close();
    }
  }
}
