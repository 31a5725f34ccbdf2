package io.bordermine.benchmarks.waits;

import io.bordermine.benchmarks.waits.Trace.Reply;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Stream;

/** The parts of a reply's duration. Without the site's event, its time counts as {@link #LINK}. */
enum ReplyStage {
  /** The request's way to the site, with its plan. */
  REQUEST,
  /** Waiting at the site for a thread, for the plan's counts, or for their scan. */
  SITE_WAITING,
  SITE_RUNNING,
  /** The uplink's queue, the transmission, and the leader's network threads and event loop. */
  LINK,
  /** The leader's queue, decoding and adding. */
  LEADER;

  double getSeconds(Reply reply) {
    boolean hasSiteEvent = reply.sent > 0;
    return switch (this) {
      case REQUEST -> hasSiteEvent ? reply.started - reply.getStart() : 0;
      case SITE_WAITING -> reply.sent - reply.started - reply.running;
      case SITE_RUNNING -> reply.running;
      case LINK -> reply.received - (hasSiteEvent ? reply.sent : reply.requested);
      case LEADER -> reply.getEnd() - reply.received;
    };
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  static ReplyStage findLongestStage(Reply reply) {
    return Stream.of(values())
        .max(Comparator.comparingDouble(stage -> stage.getSeconds(reply)))
        .orElseThrow();
  }
}
