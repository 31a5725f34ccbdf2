package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.ByteString;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this copy of the reply log equal to the leader's. Raft may elect a coordinator whose copy
 * lags, so a new leader first fetches from the most current peer. Confined to the event loop.
 */
public final class LogReplicator {
  private static final Duration LEADER_CHECK_INTERVAL = Duration.ofMillis(200);

  /** Lets records accumulate, so that a busy leader answers about 100 requests a second. */
  private static final Duration FETCH_INTERVAL = Duration.ofMillis(10);

  private static final Duration CONNECTION_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

  /** A copy that has followed the leader this recently is about as long as the other follower's. */
  private static final Duration MAX_CURRENT_AGE = Duration.ofSeconds(5);

  /** A leader with a copy of up to this age fetches at most this much, about a second's worth. */
  private static final Duration MAX_USABLE_AGE = Duration.ofMinutes(1);

  private static final long MAX_TAKEOVER_BYTES = 64 << 20;

  /** No record is deleted that a follower lacks, unless it lags by more than this. */
  private static final int MAX_PROTECTED_SEGMENT_COUNT = 8;

  private final Network network;
  private final EventLoop loop;
  private final RandomGenerator random;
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

  /** The listener follows this copy, which it may do from the start, before any leader is known. */
  private boolean replaying;

  private long lastFetchNanos;
  private int mergeCount;
  private volatile boolean caughtUp;

  /** The source's earlier segments. What they lack is deleted once they have been copied. */
  private Segments deletionBasis = new Segments(List.of());

  /** Receives the changes of a follower's copy. */
  public interface Listener {
    /** The copy has records that the listener has not seen, and no gap before them. */
    void onRecords();

    /** The copy has changed otherwise than at its end. */
    void onRewind();

    /** Returns the offset before which records cause only reads of {@link #listUnreadRecords}. */
    long getAppliedOffset();

    List<SiteVector> listUnreadRecords();
  }

  public LogReplicator(
      NodeRuntime runtime,
      ReplyLog log,
      String localId,
      List<NodeEndpoint> peers,
      Supplier<Optional<String>> leaderId) {
    this.network = runtime.network();
    this.loop = runtime.loop();
    this.random = runtime.random();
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
      connectPeers();
    }
    // After a restart of all coordinators, the tiers load while a leader is elected.
    if (log.getWrittenEnd() > 0) {
      replaying = true;
      changeListener.onRecords();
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

  boolean hasLaggingFollower() {
    return server.hasLaggingFollower();
  }

  CompletableFuture<Void> awaitFollowers(BooleanSupplier isUrgent) {
    return server.awaitFollowers(isUrgent);
  }

  /** A follower that misses a deleted record has to add up all vectors again. */
  long getDeletionLimit() {
    return server.getCopiedOffset(MAX_PROTECTED_SEGMENT_COUNT * log.computeSegmentBytes());
  }

  List<LogPeer> listResponsiveFollowers() {
    return peers.stream().filter(peer -> server.isResponsive(peer.getId())).toList();
  }

  /**
   * The followers take turns, because a deep tier's vector costs a second and 500 MB of garbage.
   */
  CompletableFuture<MergedPrefix> mergePrefix(SiteVector vector) {
    Supplier<CompletableFuture<MergedPrefix>> mergeLocally =
        () -> log.mergeVector(vector).thenApply(sum -> new MergedPrefix(vector, sum, 0));
    List<LogPeer> followers = listResponsiveFollowers();
    if (followers.isEmpty() || vector.chunks().size() == 1) {
      return mergeLocally.get();
    }
    long sumId = log.usesParts() ? random.nextLong() | 1 : 0;
    return followers
        .get(Math.floorMod(mergeCount++, followers.size()))
        .sendRequest(
            createRequest(LogRequest.Kind.MERGE)
                .setSumId(sumId)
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
                        reply.getSum(),
                        sumId)));
  }

  /** Records that {@code chunk} has the sum of {@code merged}, which a follower may keep. */
  void recordSum(MergedPrefix merged, Chunk chunk) {
    if (merged.sumId() != 0) {
      server.recordSum(merged.sumId(), chunk);
    }
  }

  /** A new leader asks the other follower before it serves. */
  private void connectPeers() {
    loop.schedule(CONNECTION_INTERVAL, this::connectPeers);
    peers.forEach(LogPeer::connect);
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
          lastFetchNanos = loop.nanoTime();
          if (isComplete) {
            rewindIfUnrepaired();
            current = true;
            replaying = true;

            if (!caughtUp) {
              var _ = log.syncWrites().thenRun(() -> caughtUp = true);
            }
          }
          if (replaying && listener != null) {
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

    /** An overlapping request names bytes before they are stored, and so looks like progress. */
    private boolean hasFailed;

    Fetcher(LogPeer peer, LogRequest.Kind kind, long started) {
      this.peer = peer;
      this.kind = kind;
      this.started = started;
    }

    private CompletableFuture<LogReply> sendRequest(Segments copied) {
      Map<Long, ByteString> frames = server.keptSums.copyFrames();
      return peer.sendRequest(
              createRequest(kind)
                  .addAllSegments(copied.list())
                  .setMinOffset(getMinOffset(copied))
                  .addAllKeptSumIds(frames.keySet()),
              FETCH_TIMEOUT)
          .thenApply(reply -> server.keptSums.insertFrames(reply, frames));
    }

    /** What a current copy lacks before its end is obsolete, and must not delay a new leader. */
    private long getMinOffset(Segments copied) {
      return kind == LogRequest.Kind.FETCH && current ? copied.getEnd() : 0;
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
            Segments own = log.files.getSegments();
            if (own.equals(source)) {
              return CompletableFuture.completedFuture(true);
            }
            List<LogSegment> divergent = listDivergentSegments(own, source);
            if (divergent.isEmpty() && reply.getRangesCount() > 0) {
              Segments extended =
                  own.withSegment(
                      Segments.withRanges(own.getCopy(getSegment(reply)), reply.getRangesList()));
              if (!hasFailed && !isComplete(extended, source)) {
                nextReply = sendRequest(extended);
              }
            }
            return storeReply(reply, divergent)
                .thenApply(_ -> isComplete(log.files.getSegments(), source));
          })
          .whenComplete((_, failure) -> {
            hasFailed = failure != null;
            nextReply = hasFailed ? null : nextReply;
          });
    }

    private boolean isComplete(Segments copied, Segments source) {
      return source.findIncomplete(copied, getMinOffset(copied)).isEmpty();
    }
  }

  private static LogSegment getSegment(LogReply reply) {
    return new Segments(reply.getSegmentsList()).findNext(reply.getSegmentStart()).orElseThrow();
  }

  private CompletableFuture<Void> storeReply(LogReply reply, List<LogSegment> divergent) {
    Segments source = new Segments(reply.getSegmentsList());
    Segments own = log.files.getSegments();
    if (!divergent.isEmpty() || (replaying && breaksReplay(reply, own))) {
      deletionBasis = source;
      rewindListener();
    }
    BiPredicate<LogSegment, Integer> isDeleted = selectDeletions(own, source);
    return log.submitWrite(
            () -> {
              for (LogSegment segment : divergent.reversed()) {
                log.files.truncateSegment(intersectCopies(segment, source.getCopy(segment)));
              }
              if (divergent.isEmpty()) {
                trimLastSegment(source);
              }
              if (log.files.getSegments().hasPart(isDeleted)) {
                log.files.syncFiles();
                log.files.deleteParts(isDeleted);
              }
              if (reply.getRangesCount() > 0) {
                log.files.requireFreeSpace();
                log.files.writeRanges(getSegment(reply), reply.getRangesList());
              }
            })
        .whenCompleteAsync(
            (_, failure) -> Optional.ofNullable(failure).ifPresent(log::recordWriteFailure), loop);
  }

  /**
   * Returns whether the source has deleted records after this copy's end, or sends ones that the
   * listener has passed. A current copy lacks only obsolete ones of those.
   */
  private boolean breaksReplay(LogReply reply, Segments own) {
    return Math.max(reply.getDeletionEnd(), reply.getSegmentStart()) > own.getEnd()
        || (!current
            && reply.getRangesCount() > 0
            && own.findNext(reply.getSegmentStart())
                .filter(segment -> segment.getEnd() < own.getEnd())
                .isPresent());
  }

  /** A replay from the start may have met corrupt records before any peer could repair them. */
  private void rewindIfUnrepaired() {
    if (replaying && !current && log.forgetCorruptRecords()) {
      rewindListener();
    }
  }

  private void rewindListener() {
    current = false;
    replaying = false;
    Optional.ofNullable(listener).ifPresent(Listener::onRewind);
  }

  /** On a full disk, the replacements fit only after all that the source has deleted is gone. */
  private BiPredicate<LogSegment, Integer> selectDeletions(Segments own, Segments source) {
    BiPredicate<LogSegment, Integer> isReplaced = takeDeletions(own, source);
    BiPredicate<LogSegment, Integer> isObsolete =
        (segment, part) ->
            segment.getEnd() < own.getEnd() && Segments.getSize(source.getCopy(segment), part) == 0;
    if (log.files.getSpareBytes() >= 0 || own.hasPart(isReplaced) || !own.hasPart(isObsolete)) {
      return isReplaced;
    }
    rewindListener();
    return isObsolete;
  }

  /** A file is deleted when the records that replace it are here, and nothing reads it any more. */
  private BiPredicate<LogSegment, Integer> takeDeletions(Segments own, Segments source) {
    Segments basis = deletionBasis;
    if (own.getEnd() < basis.getEnd()
        || (replaying && listener != null && listener.getAppliedOffset() < basis.getEnd())) {
      return (_, _) -> false;
    }
    deletionBasis = source;
    // An expiry's replies take many seconds to add, while the cleaner goes on writing.
    Set<PartId> unread = own.findParts(listener == null ? List.of() : listener.listUnreadRecords());
    return (segment, part) ->
        segment.getEnd() <= basis.getEnd()
            && !unread.contains(new PartId(segment.getStart(), part))
            && Segments.getSize(basis.getCopy(segment), part) == 0
            && Segments.getSize(source.getCopy(segment), part) == 0;
  }

  /** Drops the payloads whose headers an earlier leader did not send any more. */
  private void trimLastSegment(Segments source) throws IOException {
    Segments own = log.files.getSegments();
    LogSegment last = own.findNext(own.getEnd() - 1).filter(source::contains).orElse(null);
    if (last != null) {
      LogSegment common = intersectCopies(last, source.getCopy(last));
      if (!common.equals(last)) {
        log.files.truncateSegment(common);
      }
    }
  }

  /** Keeps the parts that {@code other} has deleted, until their replacements are here. */
  private static LogSegment intersectCopies(LogSegment own, LogSegment other) {
    LogSegment common = own;
    for (int part : Segments.listParts(own)) {
      long size = Segments.getSize(other, part);
      if (size < Segments.getSize(own, part) && (size > 0 || part == LogParts.MAIN)) {
        common = Segments.withSize(common, part, size);
      }
    }
    return common;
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

  /** Completes on the event loop when the log accepts appends, and never if the term ends first. */
  public CompletableFuture<Void> startLeading(long term) {
    leading = true;
    long started = ++generation;
    CompletableFuture<Void> result = new CompletableFuture<>();
    var _ =
        log.awaitWrites()
            .thenComposeAsync(_ -> fetchFromBestPeer(started), loop)
            .handle((_, _) -> true)
            .thenCompose(_ -> log.awaitWrites())
            .thenRunAsync(
                () -> {
                  if (started == generation) {
                    rewindIfUnrepaired();
                    log.startEpoch(term);
                    server.setLeading(true);
                    var _ = log.syncWrites().thenRun(() -> caughtUp = true);
                    result.complete(null);
                  }
                },
                loop);
    return result;
  }

  /** A current copy waits for one peer only, because the other one is often the frozen leader. */
  private CompletableFuture<Void> fetchFromBestPeer(long started) {
    boolean isCurrent = current && loop.nanoTime() - lastFetchNanos < MAX_CURRENT_AGE.toNanos();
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
        && loop.nanoTime() - lastFetchNanos < MAX_USABLE_AGE.toNanos()
        && best.countMissingBytes(log.files.getSegments()) > MAX_TAKEOVER_BYTES;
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
                if (replaying && listener != null) {
                  listener.onRecords();
                }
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
    replaying = false;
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
    return peer.sendRequest(
            createRequest(LogRequest.Kind.REPAIR)
                .addSegments(segment)
                .setVector(SiteVector.of(List.of(chunk)).encode()),
            SHORT_TIMEOUT)
        .thenCompose(reply ->
            log.submitWrite(() -> {
              LogSegment own = log.files.getSegments().getCopy(segment);
              if (Segments.withRanges(own, reply.getRangesList()).equals(own)) {
                log.files.writeRanges(own, reply.getRangesList());
              }
            }));
  }
}
