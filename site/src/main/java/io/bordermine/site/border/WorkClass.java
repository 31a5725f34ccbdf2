package io.bordermine.site.border;

import io.bordermine.protocol.wire.Request;

/** The scheduling classes, most urgent first. Writes and probes run on threads of their own. */
enum WorkClass {
  /** Refreshes and growth for warm queries. */
  WARM,
  /** Cold and scoped queries, samples and lookups. */
  COLD,
  BACKGROUND,
  /** The counts of a copy that has no requests. Growth ahead of the queries comes first. */
  STANDBY;

  static WorkClass classifyRequest(Request request) {
    if (request.getBackground()) {
      return BACKGROUND;
    }
    return request.getCold() || request.hasLookup() || request.hasSample() ? COLD : WARM;
  }

  /** Returns the priority of a bulk reply: by class, and within it shorter replies first. */
  int getUplinkPriority(int byteCount) {
    int sizeClass =
        byteCount < 32 << 10 ? 0 : byteCount < 256 << 10 ? 1 : byteCount < 1 << 20 ? 2 : 3;
    return switch (this) {
      case WARM -> sizeClass;
      case COLD -> 4 + sizeClass / 2;
      case BACKGROUND, STANDBY -> 6 + sizeClass / 2;
    };
  }
}
