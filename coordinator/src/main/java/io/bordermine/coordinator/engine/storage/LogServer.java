package io.bordermine.coordinator.engine.storage;

import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.protocol.wire.LogRange;
import io.bordermine.protocol.wire.LogReply;
import io.bordermine.protocol.wire.LogRequest;
import io.bordermine.protocol.wire.LogSegment;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.NodeRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Serves this copy of the reply log to the other coordinators. Confined to the event loop. */
final class LogServer {
  /** How long a follower's request waits for a new record. */
  private static final Duration MAX_WAIT = Duration.ofMillis(500);

  private static final Duration MAX_SILENCE = Duration.ofMillis(1500);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_PACING_DELAY = Duration.ofSeconds(30);
  private static final int MAX_LAG_BYTES = 2 * FetchLimit.MAX_BYTES;

  /** More than the cleaner's merges and a checkpoint add at once. */
  private static final int OVERLOAD_LAG_BYTES = 256 << 20;

  final KeptSums keptSums;
  private final EventLoop loop;
  private final Executor diskExecutor;
  private final ReplyLog log;
  private final Map<String, Follower> followers = new HashMap<>();
  private final List<Call> waitingCalls = new ArrayList<>();

  /** Where this leader has stored the sums that a follower keeps. */
  private final Map<Long, Chunk> chunksBySumId = new HashMap<>();

  private boolean leading;

  /** {@code missingBytes} is the lag at the last request. */
  private record Follower(
      Segments segments, long missingBytes, long lastRequestNanos, long lastProgressNanos) {}

  private record Call(Connection connection, LogRequest request, int maxBytes) {}

  LogServer(NodeRuntime runtime, ReplyLog log) {
    this.loop = runtime.loop();
    this.diskExecutor = runtime.diskExecutor();
    this.log = log;
    keptSums = new KeptSums(loop);
  }

  void setLeading(boolean isLeading) {
    leading = isLeading;
    chunksBySumId.clear();
    answerWaitingCalls();
  }

  void recordSum(long sumId, Chunk chunk) {
    chunksBySumId.put(sumId, chunk);
    loop.schedule(KeptSums.LIFETIME, () -> chunksBySumId.remove(sumId));
  }

  Connection.Handler acceptConnection(Connection connection) {
    FetchLimit fetchLimit = new FetchLimit();
    return new Connection.Handler() {
      @Override
      public void onMessage(byte[] message) {
        LogPeer.decodeMessage(connection, LogRequest.parser(), message)
            .ifPresent(request ->
                receiveCall(
                    new Call(
                        connection,
                        request,
                        fetchLimit.recordRequest(request.getKind(), loop.nanoTime()))));
      }

      @Override
      public void onClose(String reason) {}
    };
  }

  private void receiveCall(Call call) {
    if (call.request().getKind() == LogRequest.Kind.MERGE) {
      mergeVector(call);
      return;
    }
    if (call.request().getKind() == LogRequest.Kind.FOLLOW) {
      Segments copy = new Segments(call.request().getSegmentsList());
      followers.compute(
          call.request().getSender(),
          (_, old) ->
              new Follower(
                  copy,
                  log.files.getSegments().countMissingBytes(copy),
                  loop.nanoTime(),
                  old != null && old.segments().equals(copy)
                      ? old.lastProgressNanos()
                      : loop.nanoTime()));
      // The wait also covers a leader that is still fetching a peer's records.
      if (!leading || copy.equals(log.files.getSegments())) {
        waitingCalls.add(call);
        loop.schedule(
            MAX_WAIT,
            () -> {
              if (waitingCalls.remove(call)) {
                answerCall(call);
              }
            });
        return;
      }
    }
    answerCall(call);
  }

  private void mergeVector(Call call) {
    List<Chunk> copied = listCopiedChunks(call.request());
    LogReply.Builder reply = LogReply.newBuilder().setCallId(call.request().getCallId());
    var _ =
        log.mergeVector(SiteVector.of(copied))
            .thenApply(sum -> {
              if (call.request().getSumId() != 0) {
                keptSums.addSum(call.request().getSumId(), sum);
              }
              // Another leader may have replaced the records meanwhile.
              return reply
                  .setSum(sum)
                  .setMergedCount(copied.size())
                  .setRefused(listCopiedChunks(call.request()).size() < copied.size());
            })
            .exceptionally(_ -> reply.setRefused(true))
            .thenAccept(result -> call.connection().sendBulk(result.build().toByteArray()));
  }

  private List<Chunk> listCopiedChunks(LogRequest request) {
    Segments own = log.files.getSegments();
    Segments source = new Segments(request.getSegmentsList());
    return SiteVector.decode(request.getVector()).chunks().stream()
        .takeWhile(chunk ->
            source
                .findContaining(chunk)
                .filter(segment -> own.getCopiedEnd(segment) >= chunk.getEnd())
                .isPresent())
        .toList();
  }

  boolean isResponsive(String followerId) {
    Follower follower = followers.get(followerId);
    return follower != null
        && loop.nanoTime() - follower.lastRequestNanos() <= MAX_SILENCE.toNanos();
  }

  void answerWaitingCalls() {
    waitingCalls.forEach(this::answerCall);
    waitingCalls.clear();
  }

  private void answerCall(Call call) {
    LogRequest request = call.request();
    Segments own = log.files.getSegments();
    boolean refused = request.getKind() == LogRequest.Kind.FOLLOW && !leading;
    LogReply.Builder reply =
        LogReply.newBuilder()
            .setCallId(request.getCallId())
            .setRefused(refused)
            .addAllSegments(own.list())
            .setDeletionEnd(log.files.getDeletionEnd());
    Optional<LogSegment> segment = refused ? Optional.empty() : selectSegment(request, own);
    if (segment.isEmpty()) {
      call.connection().send(reply.build().toByteArray());
      return;
    }
    reply.setSegmentStart(segment.get().getStart());
    Map<Long, Chunk> kept = new HashMap<>(chunksBySumId);
    kept.keySet().retainAll(request.getKeptSumIdsList());
    var _ =
        Tasks.supplyAsync(
                diskExecutor,
                () ->
                    reply
                        .addAllRanges(readRanges(request, segment.get(), call.maxBytes(), kept))
                        .build()
                        .toByteArray())
            .exceptionally(_ -> reply.setRefused(true).build().toByteArray())
            .thenAccept(call.connection()::sendBulk);
  }

  private static Optional<LogSegment> selectSegment(LogRequest request, Segments own) {
    return switch (request.getKind()) {
      case DESCRIBE, MERGE, UNRECOGNIZED -> Optional.empty();
      case REPAIR -> request.getSegmentsList().stream().findFirst();
      case FETCH, FOLLOW ->
          own.findIncomplete(new Segments(request.getSegmentsList()), request.getMinOffset());
    };
  }

  private List<LogRange> readRanges(
      LogRequest request, LogSegment segment, int maxBytes, Map<Long, Chunk> kept)
      throws IOException {
    return request.getKind() == LogRequest.Kind.REPAIR
        ? log.files.readRecord(segment, SiteVector.decode(request.getVector()).chunks().getFirst())
        : log.files.readMissingRanges(
            segment, new Segments(request.getSegmentsList()).getCopy(segment), maxBytes, kept);
  }

  /** Completes when each responsive follower has all records, or 1 s after the local disk. */
  CompletableFuture<Void> flushRecords() {
    return log.syncWrites()
        .thenCompose(_ -> {
          Segments own = log.files.getSegments();
          return Tasks.waitUntil(loop, () -> haveFollowersCopied(own), FLUSH_TIMEOUT);
        })
        .thenAccept(_ -> {});
  }

  /** Returns whether records arrive faster than a working follower copies them. */
  boolean hasLaggingFollower() {
    return followers.values().stream()
        .anyMatch(
            follower -> follower.missingBytes() > OVERLOAD_LAG_BYTES && makesProgress(follower));
  }

  private boolean makesProgress(Follower follower) {
    return loop.nanoTime() - follower.lastProgressNanos() <= MAX_SILENCE.toNanos();
  }

  /** A follower that makes no progress, as with a full disk, is not waited for. */
  CompletableFuture<Void> awaitFollowers(BooleanSupplier isUrgent) {
    return Tasks.waitUntil(
            loop,
            () ->
                isUrgent.getAsBoolean()
                    || followers.values().stream().noneMatch(this::isCatchingUp),
            MAX_PACING_DELAY)
        .thenAccept(_ -> {});
  }

  private boolean isCatchingUp(Follower follower) {
    long lagBytes =
        log.getUnwrittenBytes() + log.files.getSegments().countMissingBytes(follower.segments());
    return lagBytes > MAX_LAG_BYTES && makesProgress(follower);
  }

  /** Returns the least end among the responsive followers that lack at most {@code maxLagBytes}. */
  long getCopiedOffset(long maxLagBytes) {
    return followers.entrySet().stream()
        .filter(entry -> isResponsive(entry.getKey()))
        .map(entry -> entry.getValue().segments())
        .filter(copy -> log.files.getSegments().countMissingBytes(copy) <= maxLagBytes)
        .mapToLong(Segments::getEnd)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean haveFollowersCopied(Segments own) {
    return followers.entrySet().stream()
        .filter(entry -> isResponsive(entry.getKey()))
        .allMatch(entry -> Segments.AGE_ORDER.compare(entry.getValue().segments(), own) >= 0);
  }
}
