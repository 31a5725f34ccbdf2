package io.bordermine.protocol;

import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;

/** The order in which the replies of a site or an aggregator share its uplink. */
public final class ReplyOrder {
  /** A shorter reply delays a probe by at most 30 ms on the slowest link. */
  private static final int MIN_BULK_BYTES = 8 << 10;

  private static final int SHORT_BYTES = 32 << 10;

  /** From this size on, a reply takes the slowest link over a second. */
  private static final int LONG_BYTES = 256 << 10;

  private ReplyOrder() {}

  /** Sends {@code reply}, the answer to {@code request}, in its turn. */
  public static void sendReply(Uplink.Link link, Request request, UpstreamMessage reply) {
    int byteCount = reply.getSerializedSize();
    if (byteCount >= MIN_BULK_BYTES || (request.getBackground() && !request.hasProbe())) {
      link.sendBulk(request.getId(), reply, selectPriority(request, byteCount));
    } else {
      link.send(reply);
    }
  }

  /** Gives a queued reply of {@code byteCount} bytes the class of the repeated {@code request}. */
  public static void promoteReply(Uplink.Link link, Request request, int byteCount) {
    link.promoteBulk(request.getId(), selectPriority(request, byteCount));
  }

  /** Orders by class, and within it a reply overtakes those of at least twice its size. */
  static int selectPriority(Request request, int byteCount) {
    return selectRank(request, byteCount) * Integer.SIZE
        + Integer.SIZE
        - Integer.numberOfLeadingZeros(byteCount);
  }

  /**
   * A cold reply precedes the long warm ones if it is short or does not recur, because no answer
   * can do without a site's step.
   */
  private static int selectRank(Request request, int byteCount) {
    if (request.getBackground()) {
      return 4;
    }
    if (!isCold(request)) {
      return byteCount < LONG_BYTES ? 0 : 2;
    }
    boolean isRefresh =
        request.hasAdvance()
            && request.getAdvance().getBaseVersion() == request.getAdvance().getPlanVersion();
    return byteCount < (isRefresh ? SHORT_BYTES : LONG_BYTES) ? 1 : 3;
  }

  /** Returns whether a foreground {@code request} yields to the work of warm queries. */
  public static boolean isCold(Request request) {
    return request.getCold() || request.hasLookup() || request.hasSample();
  }
}
