package io.bordermine.runtime.transport;

import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Delivers a connection's events on its event loop, and pauses reading while that loop lags. */
final class Inbox {
  private static final long MAX_PENDING_BYTES = 16 << 20;

  private final Channel channel;
  private final EventLoop loop;
  private final AtomicLong pendingBytes = new AtomicLong();
  private Connection.@Nullable Handler handler;
  private volatile boolean discarding;

  Inbox(Channel channel, EventLoop loop) {
    this.channel = channel;
    this.loop = loop;
  }

  /** Must precede every delivery. {@code factory} runs on the event loop. */
  void attachHandler(Supplier<Connection.Handler> factory) {
    loop.execute(() -> handler = factory.get());
  }

  void deliverMessage(byte[] message) {
    long cost = TcpConnection.getQueuedSize(message);
    if (pendingBytes.addAndGet(cost) > MAX_PENDING_BYTES) {
      updateAutoRead();
    }
    loop.execute(() -> {
      if (pendingBytes.getAndAdd(-cost) > MAX_PENDING_BYTES && channel.isOpen()) {
        channel.eventLoop().execute(this::updateAutoRead);
      }
      if (handler != null && !discarding) {
        handler.onMessage(message);
      }
    });
  }

  void deliverProgress() {
    loop.execute(() -> {
      if (handler != null && !discarding) {
        handler.onBulkProgress();
      }
    });
  }

  void deliverClose(String reason) {
    loop.execute(() -> {
      if (handler != null) {
        handler.onClose(reason);
      }
    });
  }

  void discardMessages() {
    discarding = true;
  }

  private void updateAutoRead() {
    channel.config().setAutoRead(pendingBytes.get() <= MAX_PENDING_BYTES);
  }
}
