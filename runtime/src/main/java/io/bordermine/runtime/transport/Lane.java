package io.bordermine.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * One ordered message stream of a connection: splits messages into chunks and joins them. The lanes
 * of bulk messages only join; see {@link BulkQueue}.
 */
final class Lane {
  final int frameType;
  private final Queue<byte[]> sendQueue = new ConcurrentLinkedQueue<>();
  private int sendOffset;
  private final List<byte[]> receivedChunks = new ArrayList<>();
  private int receivedBytes;

  Lane(int frameType) {
    this.frameType = frameType;
  }

  /** The only method that any thread may call. */
  void addMessage(byte[] message) {
    sendQueue.add(message);
  }

  boolean hasChunk() {
    return !sendQueue.isEmpty();
  }

  ByteBuf takeChunk() {
    byte[] message = sendQueue.element();
    int length = Math.min(message.length - sendOffset, FrameType.MAX_PAYLOAD_BYTES);
    ByteBuf chunk = Unpooled.wrappedBuffer(message, sendOffset, length);
    sendOffset += length;
    if (sendOffset == message.length) {
      sendQueue.remove();
      sendOffset = 0;
    }
    return chunk;
  }

  /** Returns whether the message of the last taken chunk has further chunks. */
  boolean isContinued() {
    return sendOffset > 0;
  }

  /** Returns the message that {@code chunk} completes, if any. */
  byte @Nullable [] receiveChunk(ByteBuf chunk, boolean continued) throws ProtocolException {
    byte[] bytes = ByteBufUtil.getBytes(chunk);
    if (!continued && receivedChunks.isEmpty()) {
      return bytes;
    }
    if (continued && bytes.length != FrameType.MAX_PAYLOAD_BYTES) {
      throw new ProtocolException("continued frame has only " + bytes.length + " bytes");
    }
    receivedBytes += bytes.length;
    if (receivedBytes > TcpNetwork.MAX_MESSAGE_BYTES) {
      throw new ProtocolException(
          "received message exceeds the limit of " + TcpNetwork.MAX_MESSAGE_BYTES + " bytes");
    }
    receivedChunks.add(bytes);
    if (continued) {
      return null;
    }
    byte[] message = new byte[receivedBytes];
    receivedChunks.forEach(ByteBuffer.wrap(message)::put);
    discardReceivedChunks();
    return message;
  }

  void discardReceivedChunks() {
    receivedChunks.clear();
    receivedBytes = 0;
  }

  void clear() {
    sendQueue.clear();
    sendOffset = 0;
    discardReceivedChunks();
  }
}
