package io.bordermine.coordinator.engine.storage;

import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.protocol.wire.LogReply;
import io.bordermine.protocol.wire.LogRequest;
import io.bordermine.protocol.wire.LogSegment;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this copy of the reply log equal to the leader's. Raft may elect a coordinator whose copy
 * lags, so a new leader first fetches from the most current peer. Confined to the event loop.
 */
public final class LogReplicator {
  private static final Duration LEADER_CHECK_INTERVAL = Duration.ofMillis(200);

  /** Lets records accumulate, so that a busy leader answers about 100 requests a second. */
  private static final Duration FETCH_INTERVAL = Duration.ofMillis(10);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  /** A copy that equalled the leader's this recently lacks only that leader's last moments. */
  private static final Duration MAX_CURRENT_AGE = Duration.ofSeconds(5);

  /** A leader with a copy of up to this age fetches at most this much, about a second's worth. */
  private static final Duration MAX_USABLE_AGE = Duration.ofMinutes(1);

  private static final long MAX_TAKEOVER_BYTES = 64 << 20;

  private final Network network;
  private final EventLoop loop;
  private final ReplyLog log;
  private final LogServer server;
  private final String localId;
  private final List<LogPeer> peers;
  private final Supplier<Optional<String>> leaderId;
  private @Nullable Listener listener;

  /** Changes with the source, so that the replies of an earlier one are dropped. */
  private long generation;

  private String followedId = "";
  private boolean leading;
  private boolean current;
  private long lastCurrentNanos;
  private int mergeCount;
  private volatile boolean caughtUp;

  /** The source's earlier segments. What they lack is deleted once they have been copied. */
  private Segments deletionBasis = new Segments(List.of());

  /** Receives the changes of a follower's copy. */
  public interface Listener {
    /** The copy has reached the leader's end before, and has new records. */
    void onRecords();

    /** The copy has changed otherwise than at its end. */
    void onRewind();
  }

  public LogReplicator(
      NodeRuntime runtime,
      ReplyLog log,
      String localId,
      List<NodeEndpoint> peers,
      Supplier<Optional<String>> leaderId) {
    this.network = runtime.network();
    this.loop = runtime.loop();
    this.log = log;
    this.localId = localId;
    this.peers = peers.stream().map(peer -> new LogPeer(runtime, peer)).toList();
    this.leaderId = leaderId;
    server = new LogServer(runtime, log);
    caughtUp = peers.isEmpty();
  }

  public ReplyLog getLog() {
    return log;
  }

  public void start(Listener changeListener) {
    listener = changeListener;
    if (!peers.isEmpty()) {
      log.setListeners(server::answerWaitingCalls, this::repairRecord);
      network.listen(LogPeer.SERVICE, loop, server::acceptConnection);
      checkLeader();
    }
  }

  /** Returns why this copy has not been complete since the start. Any thread may call it. */
  public Optional<String> findProblem() {
    return caughtUp
        ? Optional.empty()
        : Optional.of("copying the sites' counts from the other coordinators");
  }

  CompletableFuture<Void> flushRecords() {
    return server.flushRecords();
  }

  CompletableFuture<Void> awaitFollowers() {
    return server.awaitFollowers();
  }

  List<LogPeer> listResponsiveFollowers() {
    return peers.stream().filter(peer -> server.isResponsive(peer.getId())).toList();
  }

  /**
   * The followers take turns, because a deep tier's vector costs a second and 500 MB of garbage.
   */
  CompletableFuture<MergedPrefix> mergePrefix(SiteVector vector) {
    Supplier<CompletableFuture<MergedPrefix>> mergeLocally =
        () -> log.mergeVector(vector).thenApply(sum -> new MergedPrefix(vector, sum));
    List<LogPeer> followers = listResponsiveFollowers();
    if (followers.isEmpty() || vector.chunks().size() == 1) {
      return mergeLocally.get();
    }
    return followers
        .get(Math.floorMod(mergeCount++, followers.size()))
        .sendRequest(
            createRequest(LogRequest.Kind.MERGE)
                .addAllSegments(log.files.getSegments().list())
                .setVector(vector.encode()),
            FETCH_TIMEOUT)
        .exceptionally(_ -> LogReply.getDefaultInstance())
        .thenCompose(reply ->
            reply.getMergedCount() < 2
                ? mergeLocally.get()
                : CompletableFuture.completedFuture(
                    new MergedPrefix(
                        SiteVector.of(vector.chunks().subList(0, reply.getMergedCount())),
                        reply.getSum())));
  }

  private void checkLeader() {
    loop.schedule(LEADER_CHECK_INTERVAL, this::checkLeader);
    String id = leaderId.get().orElse(followedId);
    if (!leading && !id.equals(followedId)) {
      followedId = id;
      long started = ++generation;
      peers.stream()
          .filter(peer -> peer.getId().equals(id))
          .forEach(peer ->
              loop.whenComplete(
                  log.syncWrites(),
                  _ -> followPeer(new Fetcher(peer, LogRequest.Kind.FOLLOW, started)),
                  _ -> {}));
    }
  }

  private void followPeer(Fetcher fetcher) {
    long started = fetcher.started;
    if (started != generation) {
      return;
    }
    loop.whenComplete(
        fetcher.fetchRecords(),
        isComplete -> {
          if (started != generation) {
            return;
          }
          if (isComplete) {
            current = true;
            lastCurrentNanos = loop.nanoTime();
            if (!caughtUp) {
              var _ = log.syncWrites().thenRun(() -> caughtUp = true);
            }
          }
          if (current && listener != null) {
            listener.onRecords();
          }
          loop.schedule(isComplete ? FETCH_INTERVAL : Duration.ZERO, () -> followPeer(fetcher));
        },
        _ -> loop.schedule(LEADER_CHECK_INTERVAL, () -> followPeer(fetcher)));
  }

  private LogRequest.Builder createRequest(LogRequest.Kind kind) {
    return LogRequest.newBuilder().setKind(kind).setSender(localId);
  }

  /**
   * Fetches from one peer. While it lags, the next request overlaps the write of the last reply.
   */
  private final class Fetcher {
    final long started;
    private final LogPeer peer;
    private final LogRequest.Kind kind;
    private @Nullable CompletableFuture<LogReply> nextReply;

    Fetcher(LogPeer peer, LogRequest.Kind kind, long started) {
      this.peer = peer;
      this.kind = kind;
      this.started = started;
    }

    private CompletableFuture<LogReply> sendRequest(Segments copied) {
      return peer.sendRequest(createRequest(kind).addAllSegments(copied.list()), FETCH_TIMEOUT);
    }

    /** Copies the next bytes, and returns whether this copy then has all that the peer had. */
    CompletableFuture<Boolean> fetchRecords() {
      CompletableFuture<LogReply> received =
          nextReply == null ? sendRequest(log.files.getSegments()) : nextReply;
      nextReply = null;
      return received
          .thenCompose(reply -> {
            if (started != generation) {
              return CompletableFuture.completedFuture(false);
            }
            Segments source = new Segments(reply.getSegmentsList());
            long end = reply.getOffset() + reply.getContent().size();
            if (!reply.getContent().isEmpty()
                && reply.getOffset() >= log.files.getSegments().getEnd()
                && end < source.getEnd()) {
              nextReply = sendRequest(source.limitTo(end));
            }
            return storeReply(reply);
          })
          .whenComplete((_, failure) -> nextReply = failure == null ? nextReply : null);
    }
  }

  private CompletableFuture<Boolean> storeReply(LogReply reply) {
    Segments source = new Segments(reply.getSegmentsList());
    Segments own = log.files.getSegments();
    if (own.equals(source)) {
      return CompletableFuture.completedFuture(true);
    }
    List<LogSegment> divergent = listDivergentSegments(own, source);
    boolean rewinds =
        !divergent.isEmpty()
            || (!reply.getContent().isEmpty() && reply.getOffset() != own.getEnd());
    if (rewinds) {
      current = false;
      deletionBasis = source;
      Optional.ofNullable(listener).ifPresent(Listener::onRewind);
    }
    // The records that replace those of a deleted segment must be here before it is deleted.
    Segments basis = deletionBasis;
    if (own.getEnd() >= deletionBasis.getEnd()) {
      deletionBasis = source;
    }
    return log.submitWrite(
            () -> {
              for (LogSegment segment : divergent.reversed()) {
                log.files.truncateSegment(segment, source.getCopiedEnd(segment));
              }
              Predicate<LogSegment> isDeleted =
                  segment ->
                      segment.getEnd() <= basis.getEnd()
                          && !basis.contains(segment)
                          && !source.contains(segment);
              if (own.getEnd() >= basis.getEnd() && own.list().stream().anyMatch(isDeleted)) {
                log.files.syncFiles();
                log.files.deleteSegments(isDeleted);
              }
              writeContent(source, reply);
            })
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                log.recordWriteFailure(failure);
                throw new IllegalStateException("cannot copy the reply log", failure);
              }
              return source.findMissingRange(log.files.getSegments()).isEmpty();
            },
            loop);
  }

  /**
   * Returns the segments with bytes that {@code source} lacks, except those that it has deleted.
   */
  private static List<LogSegment> listDivergentSegments(Segments own, Segments source) {
    // Two copies have the same history up to a segment of both, or one that continues this copy.
    long commonOffset =
        source.list().stream()
            .filter(segment ->
                own.contains(segment)
                    || (own.getEnd() == segment.getStart()
                        && own.getLastEpoch() == segment.getEpoch()))
            .mapToLong(LogSegment::getStart)
            .max()
            .orElse(0);
    return own.list().stream()
        .filter(segment -> segment.getStart() >= commonOffset || source.contains(segment))
        .filter(segment -> source.getCopiedEnd(segment) < segment.getEnd())
        .toList();
  }

  private void writeContent(Segments source, LogReply reply) throws IOException {
    if (!reply.getContent().isEmpty()) {
      log.files.requireFreeSpace();
      log.files.writeBytes(
          source.findNext(reply.getOffset()).orElseThrow(),
          reply.getOffset(),
          reply.getContent().asReadOnlyByteBuffer());
    }
  }

  /** Completes on the event loop when the log accepts appends, and never if the term ends first. */
  public CompletableFuture<Void> startLeading(long term) {
    leading = true;
    long started = ++generation;
    CompletableFuture<Void> result = new CompletableFuture<>();
    var _ =
        log.syncWrites()
            .thenComposeAsync(_ -> fetchFromBestPeer(started), loop)
            .handle((_, _) -> true)
            .thenCompose(_ -> log.syncWrites())
            .thenRunAsync(
                () -> {
                  if (started == generation) {
                    log.startEpoch(term);
                    server.setLeading(true);
                    caughtUp = true;
                    result.complete(null);
                  }
                },
                loop);
    return result;
  }

  /** A current copy waits for one peer only, because the other one is often the frozen leader. */
  private CompletableFuture<Void> fetchFromBestPeer(long started) {
    boolean isCurrent = current && loop.nanoTime() - lastCurrentNanos < MAX_CURRENT_AGE.toNanos();
    List<Map.Entry<LogPeer, Segments>> copies = new ArrayList<>();
    CompletableFuture<Void> described = new CompletableFuture<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (LogPeer peer : peers) {
      calls.add(
          peer.sendRequest(createRequest(LogRequest.Kind.DESCRIBE), SHORT_TIMEOUT)
              .thenAccept(reply -> {
                copies.add(Map.entry(peer, new Segments(reply.getSegmentsList())));
                if (isCurrent) {
                  described.complete(null);
                }
              }));
    }
    var _ = Futures.collectAll(calls).whenComplete((_, _) -> described.complete(null));
    return described.thenCompose(_ ->
        copies.stream()
            .max(Map.Entry.comparingByValue(Segments.AGE_ORDER))
            .filter(
                best -> Segments.AGE_ORDER.compare(best.getValue(), log.files.getSegments()) > 0)
            .filter(best -> !isCheaperToAskSites(best.getValue()))
            .map(best -> fetchAllRecords(best.getKey(), started))
            .orElseGet(() -> CompletableFuture.completedFuture(null)));
  }

  /** A burst, such as the replies of a new tier, must not delay the tiers that this copy has. */
  private boolean isCheaperToAskSites(Segments best) {
    return current
        && loop.nanoTime() - lastCurrentNanos < MAX_USABLE_AGE.toNanos()
        && best.getEnd() - log.files.getSegments().getEnd() > MAX_TAKEOVER_BYTES;
  }

  private CompletableFuture<Void> fetchAllRecords(LogPeer peer, long started) {
    Fetcher fetcher = new Fetcher(peer, LogRequest.Kind.FETCH, started);
    long failureCount = log.getWriteFailureCount();
    CompletableFuture<Void> result = new CompletableFuture<>();
    new Runnable() {
      @Override
      public void run() {
        loop.whenComplete(
            fetcher.fetchRecords(),
            isComplete -> {
              if (isComplete || started != generation) {
                result.complete(null);
              } else {
                run();
              }
            },
            _ -> {
              if (started != generation || log.getWriteFailureCount() > failureCount) {
                result.complete(null);
              } else {
                // A partial copy would replace the complete ones of the peers.
                loop.schedule(
                    LEADER_CHECK_INTERVAL,
                    () -> {
                      var _ =
                          fetchFromBestPeer(started).whenComplete((_, _) -> result.complete(null));
                    });
              }
            });
      }
    }.run();
    return result;
  }

  public void stopLeading() {
    leading = false;
    current = false;
    followedId = "";
    deletionBasis = new Segments(List.of());
    generation++;
    server.setLeading(false);
  }

  /** Overwrites a corrupt record with each peer's copy in turn, until it is intact. Never fails. */
  private CompletableFuture<Void> repairRecord(Chunk chunk) {
    return Futures.runForEach(
        peers,
        1,
        peer ->
            log.findPayload(chunk)
                .thenComposeAsync(
                    payload ->
                        payload.isPresent()
                            ? CompletableFuture.<Void>completedFuture(null)
                            : copyRecord(peer, chunk),
                    loop)
                .exceptionally(_ -> null));
  }

  private CompletableFuture<Void> copyRecord(LogPeer peer, Chunk chunk) {
    LogSegment segment = log.files.getSegments().findContaining(chunk).orElseThrow();
    LogSegment range = segment.toBuilder().setStart(chunk.offset()).setEnd(chunk.getEnd()).build();
    return peer.sendRequest(createRequest(LogRequest.Kind.REPAIR).addSegments(range), SHORT_TIMEOUT)
        .thenCompose(reply ->
            log.submitWrite(() -> {
              if (log.files.getSegments().getCopiedEnd(segment) >= chunk.getEnd()) {
                log.files.writeBytes(
                    segment, chunk.offset(), reply.getContent().asReadOnlyByteBuffer());
              }
            }));
  }
}
