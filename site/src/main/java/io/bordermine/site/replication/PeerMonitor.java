package io.bordermine.site.replication;

import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;

/** Reports the other copy's silence in this copy's health. Confined to the event loop. */
final class PeerMonitor implements Cancellable {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SILENT_TIMEOUT = Duration.ofMillis(2500);
  private static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final CopyState state;
  private Cancellable timer = () -> {};
  private long contactNanos;
  private boolean silent;

  PeerMonitor(Copy copy) {
    loop = copy.runtime().loop();
    state = copy.state();
    contactNanos = loop.nanoTime();
    checkSilence();
  }

  void recordContact() {
    contactNanos = loop.nanoTime();
    if (silent) {
      timer.cancel();
      checkSilence();
    }
  }

  boolean isSilent() {
    return silent;
  }

  @Override
  public void cancel() {
    timer.cancel();
    silent = false;
    state.setPeerSilence(null);
  }

  private void checkSilence() {
    Duration silence = Duration.ofNanos(loop.nanoTime() - contactNanos);
    silent = silence.compareTo(SILENT_TIMEOUT) >= 0;
    Duration remaining = (silent ? UNREACHABLE_TIMEOUT : SILENT_TIMEOUT).minus(silence);
    if (remaining.isPositive()) {
      timer = loop.schedule(remaining, this::checkSilence);
      state.setPeerSilence(silent ? CopyHealth.PEER_SILENT : null);
    } else {
      state.setPeerSilence(CopyHealth.PEER_UNREACHABLE);
    }
  }
}
