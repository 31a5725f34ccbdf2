package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.Parser;
import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.coordinator.routing.ReplySum;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.StoredReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The engine's entries in the coordinators' checkpoint store. Confined to the event loop. */
public final class VectorStore {
  public static final int FORMAT_VERSION = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(VectorStore.class);
  private static final Duration SAVE_FAILURE_PERIOD = Duration.ofMinutes(10);

  private final EngineContext context;
  private final ClusterStateStore store;

  /** Makes the keys of this leader differ from those of any other. */
  private final int keySuffix;

  /** The entries that are readable, as far as is known. */
  private final NavigableSet<String> keys = new TreeSet<>();

  private final Map<String, Integer> readCountsByKey = new HashMap<>();
  private final Set<String> unflushedSites = new HashSet<>();
  private Set<String> previouslyUnusedKeys = Set.of();
  private CompletableFuture<Void> lastFlush = CompletableFuture.completedFuture(null);
  private OptionalLong lastFailureNanos = OptionalLong.empty();
  private long lastSequence;
  private long unsavedBytes;

  public VectorStore(EngineContext context, ClusterStateStore store) {
    this.context = context;
    this.store = store;
    keySuffix = context.runtime().random().nextInt();
  }

  /** Learns which entries exist. Nothing may be saved before the result is complete. */
  public CompletableFuture<Void> open() {
    return store
        .listCheckpoints()
        .thenAcceptAsync(
            stored -> {
              keys.addAll(stored);
              listKeys("reply-", "")
                  .forEach(key -> continueAfter(Long.parseLong(key.split("-", -1)[2], 16)));
            },
            context.loop());
  }

  /** Returns the keys with {@code prefix} whose remainder is at least {@code start}, in order. */
  public List<String> listKeys(String prefix, String start) {
    return List.copyOf(keys.subSet(prefix + start, prefix + Character.MAX_VALUE));
  }

  /** Returns a tier's replies that were saved after {@code sequence}, in order. */
  public List<String> listReplyKeys(long tierId, long sequence) {
    return listKeys("reply-%016x-".formatted(tierId), "%012x".formatted(sequence + 1));
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public void continueAfter(long sequence) {
    lastSequence = Math.max(lastSequence, sequence);
  }

  /** Saves a site's reply. A restore replays it if the tier's sums were saved before it. */
  public SiteVector saveReply(long tierId, StoredReply.Builder reply) {
    unflushedSites.add(reply.getTarget().getSite());
    return saveChunk("reply-%016x".formatted(tierId), reply);
  }

  /** Saves counts that only a vector or a checkpoint refers to. */
  public SiteVector saveCounts(Reply counts) {
    return saveChunk("counts", StoredReply.newBuilder().setReply(counts));
  }

  private SiteVector saveChunk(String prefix, StoredReply.Builder reply) {
    String key = "%s-%012x-%08x".formatted(prefix, ++lastSequence, keySuffix);
    byte[] value = reply.setFormatVersion(FORMAT_VERSION).build().toByteArray();
    var _ = saveEntry(key, value);
    return new SiteVector(List.of(key));
  }

  public CompletableFuture<Void> saveEntry(String key, byte[] value) {
    keys.add(key);
    CompletableFuture<Void> saved = store.saveCheckpoint(key, value);
    int byteCount = value.length;
    unsavedBytes += byteCount;
    context
        .loop()
        .whenComplete(
            saved,
            _ -> unsavedBytes -= byteCount,
            failure -> {
              unsavedBytes -= byteCount;
              if (!hasFailedRecently()) {
                LOGGER.warn(
                    "Cannot save the sites' counts, so the bounds of an absent site may widen: {}",
                    failure.toString());
              }
              lastFailureNanos = OptionalLong.of(context.nanoTime());
              keys.remove(key);
            });
    return saved;
  }

  public long getUnsavedBytes() {
    return unsavedBytes;
  }

  public boolean hasFailedRecently() {
    return lastFailureNanos.isPresent()
        && !context.hasElapsed(lastFailureNanos.getAsLong(), SAVE_FAILURE_PERIOD);
  }

  /** Completes when the followers have the replies of {@code sites}, or have had their time. */
  public CompletableFuture<Void> flushSites(List<String> sites) {
    if (sites.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (sites.stream().anyMatch(unflushedSites::contains)) {
      unflushedSites.clear();
      lastFlush = store.flushCheckpoints().exceptionally(_ -> null);
    }
    return lastFlush;
  }

  /** Keeps the entries of {@code vector} until {@code read} ends, however long that is queued. */
  public void retainUntil(SiteVector vector, CompletableFuture<?> read) {
    vector.keys().forEach(key -> readCountsByKey.merge(key, 1, Integer::sum));
    var _ =
        read.whenCompleteAsync(
            (_, _) ->
                vector
                    .keys()
                    .forEach(key ->
                        readCountsByKey.computeIfPresent(
                            key, (_, count) -> count > 1 ? count - 1 : null)),
            context.loop());
  }

  public boolean isReadable(SiteVector vector) {
    return keys.containsAll(vector.keys());
  }

  /** Loads and parses an entry, and fails if it is absent or corrupt. Any thread may call it. */
  public <T> CompletableFuture<T> loadEntry(
      String key, Parser<T> parser, ToIntFunction<T> formatVersion) {
    CompletableFuture<T> loaded =
        store
            .loadCheckpoint(key)
            .thenApplyAsync(
                value -> {
                  try {
                    T entry =
                        parser.parseFrom(
                            value.orElseThrow(() ->
                                new IOException(
                                    "checkpoint entry " + key + " is absent or corrupt")));
                    if (formatVersion.applyAsInt(entry) != FORMAT_VERSION) {
                      throw new IOException(
                          "checkpoint entry %s has format version %d, expected %d"
                              .formatted(key, formatVersion.applyAsInt(entry), FORMAT_VERSION));
                    }
                    return entry;
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                },
                context.runtime().workers());
    context.loop().whenComplete(loaded, _ -> {}, _ -> keys.remove(key));
    return loaded;
  }

  public CompletableFuture<StoredReply> loadReply(String key) {
    return loadEntry(key, StoredReply.parser(), StoredReply::getFormatVersion);
  }

  /** Returns the sum of the replies of {@code vector}. Any thread may call it. */
  public CompletableFuture<CountChanges> readVector(SiteVector vector, Executor executor) {
    ReplySum sum = new ReplySum(Runnable::run);
    return Futures.runForEach(
            vector.keys(),
            1,
            key -> loadReply(key).thenAcceptAsync(stored -> sum.add(stored.getReply()), executor))
        .thenCompose(_ -> sum.computeSum());
  }

  /**
   * Deletes the entries that were not in use at this call and at the previous one. The delay lets
   * reads in progress finish.
   */
  public void deleteUnusedEntries(Set<String> usedKeys) {
    Set<String> unusedKeys = new HashSet<>();
    for (String key :
        keys.stream()
            .filter(key -> !usedKeys.contains(key) && !readCountsByKey.containsKey(key))
            .toList()) {
      if (previouslyUnusedKeys.contains(key)) {
        deleteEntry(key);
      } else {
        unusedKeys.add(key);
      }
    }
    previouslyUnusedKeys = unusedKeys;
  }

  public void deleteEntry(String key) {
    keys.remove(key);
    var _ = store.deleteCheckpoint(key);
  }
}
