package io.bordermine.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Delays the bytes of the connections that share one link, as a first-in first-out queue with a
 * fixed rate would. It emulates neither loss nor TCP's handshake and slow start.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results go to the caller's promise.
final class EmulatedLink {
  private static final int MAX_READ_BYTES = 16384;

  private final LinkLimit limit;
  private final AtomicLong uploadIdleNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong downloadIdleNanos = new AtomicLong(System.nanoTime());

  EmulatedLink(LinkLimit limit) {
    this.limit = limit;
  }

  /** Returns the first handler for the pipeline of one connection. */
  ChannelHandler createHandler() {
    var upload = new DelayQueue(uploadIdleNanos);
    var download = new DelayQueue(downloadIdleNanos);
    return new ChannelDuplexHandler() {
      @Override
      public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        int byteCount = ((ByteBuf) message).readableBytes();
        upload.addEvent(context, byteCount, () -> context.writeAndFlush(message, promise));
      }

      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        while (bytes.isReadable()) {
          ByteBuf part = bytes.readRetainedSlice(Math.min(bytes.readableBytes(), MAX_READ_BYTES));
          download.addEvent(
              context,
              part.readableBytes(),
              () -> context.fireChannelRead(part).fireChannelReadComplete());
        }
        bytes.release();
      }
    };
  }

  /** One direction of one connection. Events keep their order even if timers do not. */
  private final class DelayQueue {
    private final AtomicLong idleNanos;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();

    DelayQueue(AtomicLong idleNanos) {
      this.idleNanos = idleNanos;
    }

    void addEvent(ChannelHandlerContext context, int byteCount, Runnable event) {
      long now = System.nanoTime();
      long transmitNanos = (long) (byteCount * 8e3 / limit.megabitsPerSecond());
      long endNanos = idleNanos.updateAndGet(idle -> Math.max(idle, now) + transmitNanos);
      long delayNanos = endNanos - now + (long) (limit.roundTripMillis() * 1e6 / 2);
      events.add(event);
      context.executor().schedule(() -> events.remove().run(), delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}
