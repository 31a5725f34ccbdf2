package io.bordermine.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the TCP payload of a connection, which includes framing and TLS. */
final class SentByteCounter extends ChannelOutboundHandlerAdapter {
  private final AtomicLong count = new AtomicLong();

  long getCount() {
    return count.get();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    // Queued tasks can write between the close of the socket and the channelInactive event.
    if (context.channel().isOpen()) {
      count.addAndGet(((ByteBuf) message).readableBytes());
    }
    super.write(context, message, promise);
  }
}
