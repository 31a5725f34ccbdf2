package io.bordermine.site.border.resources;

import io.bordermine.protocol.ReplyOrder;
import io.bordermine.protocol.wire.Request;

/** The scheduling classes, most urgent first. Writes and probes run on threads of their own. */
public enum WorkClass {
  /** Refreshes and growth for warm queries. */
  WARM,
  /** Cold and scoped queries, samples and lookups. */
  COLD,
  BACKGROUND,
  /** The counts of a copy that has no requests. Growth ahead of the queries comes first. */
  STANDBY;

  public static WorkClass classifyRequest(Request request) {
    if (request.getBackground()) {
      return BACKGROUND;
    }
    return ReplyOrder.isCold(request) ? COLD : WARM;
  }
}
