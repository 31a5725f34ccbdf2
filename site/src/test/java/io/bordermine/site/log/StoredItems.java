package io.bordermine.site.log;

import static java.util.Objects.requireNonNull;

import io.bordermine.counting.BasketBatch;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.simulation.SimulatedDisk;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.SimulatedSite;
import io.bordermine.site.TestBatches;
import io.bordermine.site.batch.BatchCodec;
import io.bordermine.site.log.format.Redaction;
import io.bordermine.site.log.format.SegmentFormat;
import io.bordermine.site.log.index.LogIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads the items that a node's files and window have. */
public final class StoredItems {
  private StoredItems() {}

  /** Decodes every intact frame of every file, whether or not the index refers to it. */
  public static Set<String> readItems(SimulatedDisk disk) throws IOException {
    return decodeItems(disk.takeSnapshot().files().values());
  }

  public static Set<String> readItems(Path directory) throws IOException {
    List<byte[]> files = new ArrayList<>();
    for (String name : new FileDisk(directory).listFiles()) {
      files.add(Files.readAllBytes(directory.resolve(name)));
    }
    return decodeItems(files);
  }

  private static Set<String> decodeItems(Collection<byte[]> files) throws IOException {
    Set<String> items = new HashSet<>();
    for (byte[] bytes : files) {
      for (int offset = 0; offset < bytes.length; offset++) {
        SegmentFormat.Frame frame = SegmentFormat.parseFrame(bytes, offset);
        if (frame != null && frame.payload() == SegmentFormat.Payload.INTACT) {
          byte[] payload =
              Arrays.copyOfRange(
                  bytes,
                  offset + SegmentFormat.computeSizeWithoutPayload(frame.header()),
                  offset + frame.size());
          items.addAll(
              List.of(
                  BatchCodec.decodeBatch(Redaction.of(payload).content()).baskets().itemNames()));
        }
      }
    }
    return items;
  }

  /** Returns the items of each basket, sorted. */
  public static List<String> readWindow(SimulatedSite.Node node) throws IOException {
    LogIndex index = node.getLog().getIndex();
    List<String> baskets = new ArrayList<>();
    for (long sequence : index.findLiveInserts(Long.MIN_VALUE, Long.MAX_VALUE)) {
      BasketBatch batch =
          requireNonNull(
              node.getLog()
                  .readBatch(
                      CommittedLog.createBatchKey(sequence, index.getRevisions(sequence).size())));
      TestBatches.toBaskets(batch).forEach(basket -> baskets.add(String.join(" ", basket)));
    }
    return baskets.stream().sorted().toList();
  }
}
