package io.bordermine.cli.follow;

import io.bordermine.runtime.system.FileDisk;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the receipt keys of recently loaded files, so that an older file can leave those
 * receipts as they are. See docs/storage-formats.md.
 */
public final class ReceiptHistory {
  static final Duration RETENTION = Duration.ofDays(7);
  private static final String SUFFIX = ".keys";

  private final Path directory;
  private final boolean hasSynchronizedClocks;
  private final NavigableSet<Entry> entries =
      new TreeSet<>(Comparator.comparing(Entry::orderTime).thenComparing(Entry::id));

  /** The latest order time of a file whose keys have been deleted. */
  private Instant horizon = Instant.MIN;

  /** {@code latestOrder} differs from {@code order} for receipts that may be new. */
  private record Entry(FileOrder order, FileOrder latestOrder, String id, Instant loadTime) {
    Instant orderTime() {
      return Collections.max(List.of(order.getTime(), latestOrder.getTime()));
    }

    boolean belongsTo(FileName name, FileOrder position) {
      return order.modifiedTime().equals(position.modifiedTime())
          && order.arrivalTime().equals(position.arrivalTime())
          && id.startsWith(formatIdPrefix(name));
    }

    String formatFileName() {
      String latest = latestOrder.equals(order) ? "" : "_" + formatOrder(latestOrder);
      return formatOrder(order) + "_" + id + latest + SUFFIX;
    }
  }

  /** Receives the keys of the newer files at one site. */
  public interface KeyConsumer {
    /** {@code isOrderUncertain} is true if the file with {@code key} may be the older one. */
    void acceptKey(long key, boolean isOrderUncertain);
  }

  private static String formatOrder(FileOrder order) {
    return formatTime(order.modifiedTime()) + "_" + formatTime(order.arrivalTime());
  }

  private static FileOrder parseOrder(String[] fields, int index) {
    return FileOrder.of(parseTime(fields, index), parseTime(fields, index + 2));
  }

  private static String formatTime(Instant time) {
    return time.getEpochSecond() + "_" + time.getNano();
  }

  private static Instant parseTime(String[] fields, int index) {
    return Instant.ofEpochSecond(Long.parseLong(fields[index]), Long.parseLong(fields[index + 1]));
  }

  ReceiptHistory(Path directory, boolean hasSynchronizedClocks) throws IOException {
    this.hasSynchronizedClocks = hasSynchronizedClocks;
    this.directory = directory;
    List<Path> files;
    try (Stream<Path> listing = Files.list(directory)) {
      files = listing.filter(file -> file.toString().endsWith(SUFFIX)).toList();
    }
    for (Path file : files) {
      String[] fields = file.getFileName().toString().replace(SUFFIX, "").split("_", -1);
      entries.add(
          new Entry(
              parseOrder(fields, 0),
              parseOrder(fields, fields.length > 5 ? 5 : 0),
              fields[4],
              Files.getLastModifiedTime(file).toInstant()));
    }
    if (Files.exists(getHorizonFile())) {
      horizon = Instant.parse(Files.readString(getHorizonFile()));
    }
  }

  /**
   * Records that some sites have loaded their parts of a file. {@code mayBeNew} is true if the
   * receipts may have the times of the current version instead of the inherited ones.
   */
  public void addKeys(
      FileName name,
      FileOrder order,
      boolean mayBeNew,
      Map<String, Supplier<LongCollection>> keysBySite)
      throws IOException {
    Path partial = directory.resolve("keys.tmp");
    try (var output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(partial)))) {
      output.writeInt(keysBySite.size());
      for (Map.Entry<String, Supplier<LongCollection>> part : keysBySite.entrySet()) {
        LongCollection keys = part.getValue().get();
        output.writeUTF(part.getKey());
        output.writeInt(keys.size());
        for (LongIterator iterator = keys.iterator(); iterator.hasNext(); ) {
          output.writeLong(iterator.nextLong());
        }
      }
    }
    FileOrder latestOrder = mayBeNew ? order.findLatestOrder() : order;
    var entry =
        new Entry(order, latestOrder, formatIdPrefix(name) + UUID.randomUUID(), Instant.now());
    FileDisk.syncPath(partial);
    Files.move(partial, directory.resolve(entry.formatFileName()), StandardCopyOption.ATOMIC_MOVE);
    FileDisk.syncPath(directory);
    entries.add(entry);
  }

  /** Tells files with equal times apart. */
  private static String formatIdPrefix(FileName name) {
    return "%08x.".formatted(name.bytes().hashCode());
  }

  private List<Entry> listOwnEntries(FileName name, FileOrder order) {
    return entries.stream().filter(entry -> entry.belongsTo(name, order)).toList();
  }

  public boolean hasOwnKeys(FileName name, FileOrder order) {
    return !listOwnEntries(name, order).isEmpty();
  }

  /** Passes the keys that the versions of one file have recorded to the consumer of each label. */
  public void readOwnKeys(
      FileName name, FileOrder order, Function<String, @Nullable KeyConsumer> consumers)
      throws IOException {
    readKeys(listOwnEntries(name, order), order, consumers);
  }

  /** Returns whether any other file is, or may be, newer than that of {@code name}. */
  public boolean hasNewerFile(FileName name, FileOrder order) {
    return !listNewerEntries(name, order).isEmpty();
  }

  private List<Entry> listNewerEntries(FileName name, FileOrder order) {
    return entries.stream()
        .filter(entry -> entry.order.isAfter(order) || isOrderUncertain(order, entry))
        .filter(entry -> !entry.belongsTo(name, order))
        .toList();
  }

  /** A possible repair may be a new file, which would be newer than all others. */
  private boolean isOrderUncertain(FileOrder order, Entry entry) {
    return isOrderUncertain(order, entry.order)
        || isOrderUncertain(order, entry.latestOrder)
        || entry.order.isAfter(order) != entry.latestOrder.isAfter(order);
  }

  private boolean isOrderUncertain(FileOrder order, FileOrder other) {
    return (order.origin() == FileOrder.Origin.REJECTED_FILE && !order.isAfter(other))
        || (!hasSynchronizedClocks && order.hasInvertedArrival(other));
  }

  /** Returns false if the keys of a file after {@code orderTime} have been deleted. */
  public boolean isCompleteAfter(Instant orderTime) {
    return !horizon.isAfter(orderTime);
  }

  /** Passes the keys of all files that may be newer to the consumers of their sites. */
  public void readNewerKeys(FileName name, FileOrder order, Map<String, KeyConsumer> consumers)
      throws IOException {
    readKeys(listNewerEntries(name, order), order, consumers::get);
  }

  private void readKeys(
      List<Entry> selected, FileOrder order, Function<String, @Nullable KeyConsumer> consumers)
      throws IOException {
    for (Entry entry : selected) {
      boolean isOrderUncertain = isOrderUncertain(order, entry);
      Path file = directory.resolve(entry.formatFileName());
      try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
        for (int siteCount = input.readInt(); siteCount > 0; siteCount--) {
          KeyConsumer consumer = consumers.apply(input.readUTF());
          int keyCount = input.readInt();
          if (consumer == null) {
            input.skipNBytes((long) keyCount * Long.BYTES);
            continue;
          }
          for (; keyCount > 0; keyCount--) {
            consumer.acceptKey(input.readLong(), isOrderUncertain);
          }
        }
      }
    }
  }

  /** Keeps the keys that a waiting file of {@code oldestOrderTime} needs. */
  void deleteOldKeys(Instant oldestOrderTime) throws IOException {
    Instant cutoff = Instant.now().minus(RETENTION);
    List<Entry> expired =
        entries.stream()
            .takeWhile(entry -> entry.orderTime().isBefore(oldestOrderTime))
            .filter(entry -> entry.loadTime.isBefore(cutoff))
            .toList();
    if (expired.isEmpty()) {
      return;
    }
    horizon = Collections.max(List.of(horizon, expired.getLast().orderTime()));
    FileDisk.replaceFile(getHorizonFile(), horizon.toString());
    for (Entry entry : expired) {
      Files.deleteIfExists(directory.resolve(entry.formatFileName()));
      entries.remove(entry);
    }
  }

  private Path getHorizonFile() {
    return directory.resolve("horizon");
  }
}
