package io.bordermine.coordinator.state.documents;

import io.bordermine.coordinator.state.io.PeerChannel;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.wire.PeerReply;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.coordinator.state.wire.ValueChanges;
import io.bordermine.coordinator.state.wire.ValueChangesRequest;
import io.bordermine.coordinator.state.wire.ValueChunk;
import io.bordermine.coordinator.state.wire.ValueChunkRequest;
import io.bordermine.coordinator.state.wire.ValueHeader;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the {@link ValueFiles} of the leader and each follower, on threads and connections of its
 * own. Each side pulls what is newer, so nothing queues up for a dead peer, and a new leader that
 * lags gains values instead of destroying them. Without peers it does nothing. Thread-safe.
 */
public final class ValueReplicator implements PeerValues, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ValueReplicator.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_BATCH_KEYS = 256;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

  /** Shorter than the detection of a dead leader, so that its successor does not wait for it. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(1);

  private final Disk disk;
  private final ValueFiles files;
  private final ValueServer server;
  private final Predicate<String> shouldCopyFrom;
  private final List<Source> sources = new ArrayList<>();
  private final List<Cancellable> resources = new ArrayList<>();
  private final ThreadFactory threads;

  /** {@code shouldCopyFrom} says whether the peer with an id leads, or this coordinator does. */
  public ValueReplicator(
      NodeRuntime runtime,
      ValueFiles files,
      List<NodeEndpoint> peers,
      Predicate<String> shouldCopyFrom) {

    this.disk = runtime.disk();
    this.files = files;
    server = new ValueServer(files);
    this.shouldCopyFrom = shouldCopyFrom;
    threads = Thread.ofPlatform().name(files.getPrefix() + "-", 0).daemon().factory();
    if (peers.isEmpty()) {
      return;
    }
    String service = "coordinator-" + files.getPrefix();
    var scheduler = Executors.newScheduledThreadPool(peers.size(), threads);
    resources.add(scheduler::shutdown);
    resources.add(
        PeerChannel.serveRequests(
            runtime, service, Executors.newCachedThreadPool(threads), server));
    for (NodeEndpoint peer : peers) {
      var source = new Source(peer.getId(), new PeerChannel(runtime, peer, service, CALL_TIMEOUT));
      sources.add(source);
      resources.add(source.channel::close);
      Tasks.repeatTask(
          scheduler,
          "copy the %ss of %s".formatted(files.getPrefix(), peer.getId()),
          POLL_INTERVAL,
          source::pollChanges);
    }
    resources.add(scheduler::close);
    resources.add(server::close);
  }

  @Override
  public CompletableFuture<Void> fetchIfAbsent(String key) {
    List<Source> suppliers = sources.stream().filter(source -> source.canSupply(key)).toList();
    if (suppliers.isEmpty() || files.containsKey(key)) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
        () -> {
          for (Source source : suppliers) {
            try {
              if (!files.containsKey(key)) {
                source.downloadValues(List.of(key));
              }
            } catch (IOException e) {
              LOGGER.warn("Cannot fetch {} \"{}\": {}", files.getPrefix(), key, e.toString());
            }
          }
        },
        task -> threads.newThread(task).start());
  }

  @Override
  public boolean isOnMajority(String key) {
    // A restore reuses a key, whose earlier value a stopped peer is still known to have.
    return sources.isEmpty()
        || sources.stream()
            .flatMap(source -> source.findValue(key).stream())
            .anyMatch(header -> !files.supersedes(header));
  }

  @Override
  public boolean isAbsentOnAllPeers(String key) {
    return sources.stream()
        .allMatch(
            source -> source.listed && source.isResponsive() && source.findValue(key).isEmpty());
  }

  @Override
  public void close() {
    resources.forEach(Cancellable::cancel);
  }

  /** One peer, and what it is known to have. */
  private final class Source {
    final String id;
    final PeerChannel channel;
    final Map<String, ValueHeader> headers = new ConcurrentHashMap<>();
    private final ValueChangesRequest.Builder cursor = ValueChangesRequest.newBuilder();
    private final Set<String> uncheckedKeys = new HashSet<>();
    private long knownDiscardCount;

    /** Whether {@link #headers} has all that the peer had at its last reply. */
    volatile boolean listed;

    private volatile long responsiveUntilNanos = System.nanoTime();

    Source(String id, PeerChannel channel) {
      this.id = id;
      this.channel = channel;
    }

    Optional<ValueHeader> findValue(String key) {
      return Optional.ofNullable(headers.get(key)).filter(header -> !header.getDeleted());
    }

    boolean isResponsive() {
      return System.nanoTime() - responsiveUntilNanos < 0;
    }

    boolean canSupply(String key) {
      return isResponsive() && findValue(key).filter(files::isNewer).isPresent();
    }

    void pollChanges() throws IOException {
      try {
        receiveChanges();
        copyChanges();
      } catch (IOException e) {
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
        throw e;
      }
    }

    private void receiveChanges() throws IOException {

      ValueChanges changes =
          callPeer(PeerRequest.newBuilder().setValueChanges(cursor)).getValueChanges();
      if (changes.getProcessId() != cursor.getProcessId()) {
        listed = false;
        headers.clear();
      }
      cursor.setProcessId(changes.getProcessId()).setKnownChangeCount(changes.getChangeCount());
      for (ValueHeader header : changes.getHeadersList()) {
        headers.put(header.getKey(), header);
        uncheckedKeys.add(header.getKey());
      }
      listed = true;
      if (knownDiscardCount < files.getDiscardCount()) {
        knownDiscardCount = files.getDiscardCount();
        uncheckedKeys.addAll(headers.keySet());
      }
    }

    /** Copies in version order. A key stays unchecked until a later call finds it current. */
    private void copyChanges() throws IOException {
      List<ValueHeader> newer = new ArrayList<>();
      for (String key : List.copyOf(uncheckedKeys)) {
        ValueHeader header = headers.get(key);
        if (header != null
            && files.isNewer(header)
            && (!header.getDeleted() || files.containsKey(key))) {
          newer.add(header);
        } else {
          uncheckedKeys.remove(key);
          headers.computeIfPresent(key, (_, known) -> known.getDeleted() ? null : known);
        }
      }
      newer.sort(Comparator.comparingLong(ValueHeader::getVersion));
      if (disk.isAlmostFull()) {
        // The deletions must not wait behind a download that needs their space.
        newer.sort(Comparator.comparing(header -> !header.getDeleted()));
      }
      for (int index = 0; index < newer.size() && shouldCopyFrom.test(id); ) {
        if (newer.get(index).getDeleted()) {
          files.deleteValue(newer.get(index++));
        } else {
          index +=
              downloadValues(
                  newer.subList(index, newer.size()).stream()
                      .limit(MAX_BATCH_KEYS)
                      .takeWhile(header -> !header.getDeleted())
                      .map(ValueHeader::getKey)
                      .toList());
        }
      }
    }

    /** Downloads the values of a prefix of {@code keys}, and returns its length. */
    int downloadValues(List<String> keys) throws IOException {
      List<ValueChunk> chunks = requestChunks(ValueChunkRequest.newBuilder().addAllKeys(keys));
      for (int index = 0; index < chunks.size(); index++) {
        ValueChunk first = chunks.get(index);
        if (!first.hasHeader()) {
          headers.remove(keys.get(index));
        } else if (files.isNewer(first.getHeader())) {
          var started = new AtomicBoolean();
          var next = ValueChunkRequest.newBuilder().setTransferId(first.getTransferId());
          files.writeValue(
              first.getHeader(),
              () ->
                  (started.getAndSet(true) ? requestChunks(next).getFirst() : first)
                      .getContent()
                      .toByteArray());
        }
      }
      return chunks.size();
    }

    private List<ValueChunk> requestChunks(ValueChunkRequest.Builder request) throws IOException {
      return callPeer(PeerRequest.newBuilder().setValueChunk(request))
          .getValueChunks()
          .getChunksList();
    }

    private PeerReply callPeer(PeerRequest.Builder request) throws IOException {
      PeerReply reply = channel.call(request);
      responsiveUntilNanos = System.nanoTime() + MAX_SILENCE.toNanos();
      return reply;
    }
  }
}
