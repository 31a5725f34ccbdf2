package io.bordermine.systemtests.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.WriteReply;
import io.bordermine.systemtests.faults.HttpApi.Reply;
import io.bordermine.workload.history.History;
import io.bordermine.workload.history.Write;
import io.bordermine.workload.oracle.RecordedBatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Inserts and expires batches at one site, repeats requests, and records every attempt. */
final class RecordingWriter {
  private static final int MAX_LIVE_BATCHES = 30;

  private final HttpApi api;
  private final History history;
  private final RecordedBatches batches;
  private final String site;
  private final Random random;
  private final List<Operation> liveBatches = new ArrayList<>();
  private final List<Operation> acknowledged = new ArrayList<>();
  private final List<Operation> unacknowledged = new ArrayList<>();

  private record Operation(String batchId, boolean insert, List<List<String>> baskets) {}

  RecordingWriter(HttpApi api, History history, RecordedBatches batches, String site, long seed) {
    this.api = api;
    this.history = history;
    this.batches = batches;
    this.site = site;
    this.random = new Random(seed);
  }

  /** Sends one request, and returns whether it was acknowledged with a new sequence. */
  boolean sendWrite() throws InterruptedException {
    return sendOperation(selectOperation());
  }

  boolean insertBatch(List<List<String>> baskets) throws InterruptedException {
    return sendOperation(createInsert(baskets));
  }

  private boolean sendOperation(Operation operation) throws InterruptedException {
    long sentNanos = System.nanoTime();
    WriteReply acknowledgement = null;
    try {
      Reply reply =
          operation.insert()
              ? api.insertBatch(
                  site, operation.batchId(), RandomData.formatBaskets(operation.baskets()))
              : api.expireBatch(site, operation.batchId());
      if (reply.status() != 503) {
        assertEquals(200, reply.status(), () -> site + " " + operation.batchId() + ": " + reply);
        acknowledgement = HttpApi.JSON.treeToValue(reply.parseLastLine(), WriteReply.class);
      }
    } catch (IOException _) {
      // The outcome is unknown, as after a 503.
    }
    history.addWrite(
        new Write(
            site,
            operation.batchId(),
            operation.insert(),
            operation.baskets().size(),
            sentNanos,
            System.nanoTime(),
            acknowledgement));
    if (acknowledgement == null) {
      unacknowledged.add(operation);
      return false;
    }
    acknowledged.add(operation);
    if (operation.insert()) {
      liveBatches.add(operation);
    }
    return !acknowledgement.duplicate();
  }

  /** A retry is sometimes overtaken by a new operation, which competes for its sequence. */
  private Operation selectOperation() {
    if (!unacknowledged.isEmpty() && random.nextInt(4 * unacknowledged.size()) > 0) {
      return unacknowledged.remove(random.nextInt(unacknowledged.size()));
    }
    if (!acknowledged.isEmpty() && random.nextInt(8) == 0) {
      return RandomData.chooseElement(random, acknowledged);
    }
    if (random.nextInt(MAX_LIVE_BATCHES) < liveBatches.size()) {
      Operation insert = liveBatches.remove(random.nextInt(liveBatches.size()));
      return new Operation(insert.batchId(), false, insert.baskets());
    }
    // Drifting demand and bulk orders keep moving the border.
    List<List<String>> baskets =
        RandomData.createBaskets(random, random.nextInt(200), acknowledged.size() / 25);
    if (!baskets.isEmpty() && random.nextInt(15) == 0) {
      baskets = Collections.nCopies(baskets.size(), baskets.getFirst());
    }
    return createInsert(baskets);
  }

  private Operation createInsert(List<List<String>> baskets) {
    String batchId = "batch-" + Long.toHexString(random.nextLong());
    batches.addBatch(site, batchId, baskets);
    return new Operation(batchId, true, baskets);
  }
}
