package io.bordermine.cli.ingest;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The batches that {@code ingest} has written, according to the sites' logs. */
final class LoggedBatches {
  private final Map<Ingestion, List<LoggedBatch>> ingestions = new HashMap<>();
  private final Set<LoggedBatch> expired = new HashSet<>();
  private final Map<String, Long> nextSequences = new ConcurrentHashMap<>();

  record LoggedBatch(String site, BatchId id, long basketCount) {}

  /** Reads the operations of {@code site} since the last call. Sites may be read concurrently. */
  void readLog(BordermineClient client, String site) {
    long nextSequence = nextSequences.getOrDefault(site, 1L);
    List<LogEntry> entries = client.readLog(site, nextSequence);
    addEntries(site, entries);
    nextSequences.put(site, entries.isEmpty() ? nextSequence : entries.getLast().sequence() + 1);
  }

  boolean hasLog(String site) {
    return nextSequences.containsKey(site);
  }

  Set<Ingestion> getIngestions() {
    return ingestions.keySet();
  }

  /** Returns a copy that includes the expired batches. */
  List<LoggedBatch> getBatches(Ingestion ingestion) {
    return List.copyOf(ingestions.getOrDefault(ingestion, List.of()));
  }

  Stream<LoggedBatch> streamUnexpiredBatches(Ingestion ingestion) {
    return getBatches(ingestion).stream().filter(batch -> !expired.contains(batch));
  }

  private synchronized void addEntries(String site, List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      BatchId id = BatchId.parse(site, entry.batchId());
      if (id != null) {
        LoggedBatch batch = new LoggedBatch(site, id, entry.basketCount());
        if (entry.isInsert()) {
          ingestions.computeIfAbsent(id.ingestion(), _ -> new ArrayList<>()).add(batch);
        } else {
          expired.add(batch);
        }
      }
    }
  }
}
