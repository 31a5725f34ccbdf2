package io.bordermine.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The unsent bulk messages of a connection, by priority and then oldest first. A message takes any
 * free lane with its first chunk, so priorities are not limited by the number of lanes, and can
 * change in transit. Thread-safe.
 */
final class BulkQueue {
  private static final int NO_LANE = -1;

  private final NavigableSet<Message> messages =
      new TreeSet<>(
          Comparator.comparingInt((Message message) -> message.priority)
              .thenComparingLong(message -> message.number));
  private final BitSet usedLanes = new BitSet();
  private long messageCount;

  /** {@code isContinued} says that the message has further chunks. */
  record Chunk(int frameType, ByteBuf payload, boolean isContinued) {}

  /** What the removed messages still held of the queue, and the frame types of the started ones. */
  record Removal(long byteCount, List<Integer> frameTypes) {}

  private static final class Message {
    final byte[] bytes;
    final @Nullable Long tag;
    final long number;
    int priority;
    int lane = NO_LANE;
    int offset;

    Message(byte[] bytes, int priority, @Nullable Long tag, long number) {
      this.bytes = bytes;
      this.priority = priority;
      this.tag = tag;
      this.number = number;
    }
  }

  synchronized void addMessage(byte[] bytes, int priority, @Nullable Long tag) {
    messages.add(new Message(bytes, priority, tag, messageCount++));
  }

  /** Returns whether a message has {@code tag}. No priority number rises. */
  synchronized boolean promoteMessages(Long tag, int priority) {
    List<Message> tagged = takeMessages(tag);
    tagged.forEach(message -> message.priority = Math.min(message.priority, priority));
    return messages.addAll(tagged);
  }

  synchronized Removal removeMessages(Long tag) {
    long byteCount = 0;
    List<Integer> frameTypes = new ArrayList<>();
    for (Message message : takeMessages(tag)) {
      byteCount += TcpConnection.getQueuedSize(message.bytes) - message.offset;
      if (message.lane != NO_LANE) {
        usedLanes.clear(message.lane);
        frameTypes.add(FrameType.BULK + message.lane);
      }
    }
    return new Removal(byteCount, frameTypes);
  }

  private List<Message> takeMessages(Long tag) {
    List<Message> tagged = messages.stream().filter(message -> tag.equals(message.tag)).toList();
    tagged.forEach(messages::remove);
    return tagged;
  }

  synchronized boolean hasChunk() {
    return !messages.isEmpty();
  }

  /** While all lanes are in use, the first started message continues. */
  synchronized Chunk takeChunk() {
    int freeLane = usedLanes.nextClearBit(0);
    Message message =
        freeLane < FrameType.BULK_LANE_COUNT
            ? messages.first()
            : messages.stream().filter(other -> other.lane != NO_LANE).findFirst().orElseThrow();
    if (message.lane == NO_LANE) {
      message.lane = freeLane;
    }
    int length = Math.min(message.bytes.length - message.offset, FrameType.MAX_PAYLOAD_BYTES);
    ByteBuf payload = Unpooled.wrappedBuffer(message.bytes, message.offset, length);
    message.offset += length;
    boolean isContinued = message.offset < message.bytes.length;
    usedLanes.set(message.lane, isContinued);
    if (!isContinued) {
      messages.remove(message);
    }
    return new Chunk(FrameType.BULK + message.lane, payload, isContinued);
  }

  synchronized void clear() {
    messages.clear();
    usedLanes.clear();
  }
}
