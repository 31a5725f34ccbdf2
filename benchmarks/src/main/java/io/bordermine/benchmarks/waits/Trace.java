package io.bordermine.benchmarks.waits;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** The wait events of all processes of a run. Times are Unix times and durations, in seconds. */
final class Trace {
  /** The byte of a chunk's header that is 0 once the chunk is finished. */
  private static final int CHUNK_STATE_OFFSET = 64;

  final List<QueryPhase> queryPhases = new ArrayList<>();
  private final Map<ReplyKey, Reply> replies = new HashMap<>();

  /**
   * A query's wait for its sites' probes or counts. A share of the sites that it never had counts
   * as reached with the answer.
   */
  record QueryPhase(
      String name,
      double start,
      double half,
      double ninetyPercent,
      double all,
      double answer,
      int planSize,
      String lastSite,
      boolean lags) {}

  private record ReplyKey(long requestId, String site) {}

  /** One site's reply, joined from the site's and the leader's events. A missing time is 0. */
  static final class Reply {
    final long requestId;
    final String site;
    String task = "";
    int byteCount;
    int planSize;
    boolean isStep;
    double requested;
    double started;
    double running;
    double sent;
    double received;
    double applied;

    private Reply(ReplyKey key) {
      requestId = key.requestId();
      site = key.site();
    }

    boolean isRefresh() {
      return applied > 0 && !isStep;
    }

    /** A refresh is usually a long poll, which starts with the site's commit. */
    double getStart() {
      return started > 0 && (isRefresh() || started < requested) ? started : requested;
    }

    double getEnd() {
      return Math.max(received, applied);
    }

    double getDuration() {
      return getEnd() - getStart();
    }
  }

  Collection<Reply> listReceivedReplies() {
    return replies.values().stream().filter(reply -> reply.received > 0).toList();
  }

  /** Also reads a chunk of a killed process, which it first marks as finished in {@code file}. */
  void readRecording(Path file) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1), CHUNK_STATE_OFFSET);
    }
    try (var recording = new RecordingFile(file)) {
      while (recording.hasMoreEvents()) {
        addEvent(recording.readEvent());
      }
    }
  }

  static double toSeconds(Instant time) {
    return time.getEpochSecond() + time.getNano() / 1e9;
  }

  private void addEvent(RecordedEvent event) {
    double start = toSeconds(event.getStartTime());
    double end = toSeconds(event.getEndTime());
    switch (event.getEventType().getName()) {
      case "bordermine.QueryWait" -> addQueryPhase(event, start, end - start);
      case "bordermine.SiteTask" -> {
        Reply reply = getReply(event);
        // Of two copies that were asked, the leader takes the first reply.
        if (reply.sent == 0 || end < reply.sent) {
          reply.task = event.getString("task");
          reply.byteCount = event.getInt("byteCount");
          reply.started = start;
          reply.running = Math.min(end - start, readSeconds(event, "runningNanos"));
          reply.sent = end;
        }
      }
      case "bordermine.SiteReply" -> {
        Reply reply = getReply(event);
        reply.requested = end - readSeconds(event, "elapsedNanos");
        reply.received = end;
      }
      case "bordermine.ReplyApplied" -> {
        Reply reply = getReply(event);
        reply.planSize = event.getInt("planSize");
        reply.isStep = event.getBoolean("isStep");
        reply.applied = end;
      }
      default -> {}
    }
  }

  private void addQueryPhase(RecordedEvent event, double start, double answer) {
    queryPhases.add(
        new QueryPhase(
            event.getString("phase"),
            start,
            readSecondsOr(event, "halfNanos", answer),
            readSecondsOr(event, "ninetyPercentNanos", answer),
            readSecondsOr(event, "allNanos", answer),
            answer,
            event.getInt("planSize"),
            event.getString("lastSite"),
            event.getInt("laggingSiteCount") > 0));
  }

  private Reply getReply(RecordedEvent event) {
    return replies.computeIfAbsent(
        new ReplyKey(event.getLong("requestId"), event.getString("site")), Reply::new);
  }

  private static double readSeconds(RecordedEvent event, String field) {
    return event.getDuration(field).toNanos() / 1e9;
  }

  private static double readSecondsOr(RecordedEvent event, String field, double fallback) {
    double seconds = readSeconds(event, field);
    return seconds > 0 ? seconds : fallback;
  }
}
