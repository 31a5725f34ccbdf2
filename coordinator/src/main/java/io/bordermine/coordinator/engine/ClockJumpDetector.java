package io.bordermine.coordinator.engine;

import io.bordermine.protocol.wire.ActivePlans;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;

/** Finds jumps of the wall clock, which a site that has rebooted would take for its shutdown. */
final class ClockJumpDetector {
  private static final long MAX_JUMP_MILLIS = Duration.ofDays(1).toMillis();

  private final EventLoop loop;

  /** The last reading minus the monotonic clock. */
  private long offsetMillis;

  private long timeBeforeJumpMillis;

  ClockJumpDetector(EventLoop loop) {
    this.loop = loop;
    offsetMillis = loop.currentTimeMillis() - loop.getUptimeMillis();
  }

  ActivePlans.Builder describeClock(ActivePlans.Builder plans) {
    long nowMillis = loop.currentTimeMillis();
    long jumpMillis = nowMillis - loop.getUptimeMillis() - offsetMillis;
    offsetMillis += jumpMillis;
    if (Math.abs(jumpMillis) > MAX_JUMP_MILLIS) {
      timeBeforeJumpMillis = jumpMillis > 0 ? nowMillis - jumpMillis : 0;
    }
    return plans.setTimeMillis(nowMillis).setTimeBeforeJumpMillis(timeBeforeJumpMillis);
  }
}
