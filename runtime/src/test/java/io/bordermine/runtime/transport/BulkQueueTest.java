package io.bordermine.runtime.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkQueueTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final BulkQueue queue = new BulkQueue();
  private final List<Lane> lanes =
      IntStream.range(0, FrameType.BULK_LANE_COUNT)
          .mapToObj(index -> new Lane(FrameType.BULK + index))
          .toList();
  private final Map<Long, byte[]> pendingMessages = new HashMap<>();
  private final List<Long> receivedTags = new ArrayList<>();

  @Test
  void messageWaitsForOneFreeLaneAtMost() throws ProtocolException {
    for (long tag = 9; tag >= 1; tag--) {
      addMessage(tag, (int) tag, 4);
      transferChunk();
    }
    while (queue.hasChunk()) {
      transferChunk();
    }
    assertEquals(List.of(2L, 1L, 3L, 4L, 5L, 6L, 7L, 8L, 9L), receivedTags);
  }

  @Test
  void messagesArriveWholeDespitePromotionsAndCancellations() throws ProtocolException {
    for (long tag = 0; tag < 2000; tag++) {
      addMessage(tag, random.nextInt(20) - (int) tag % 50, 1 + random.nextInt(6));
      long earlierTag = tag - random.nextInt(12);
      if (random.nextInt(4) == 0) {
        for (int frameType : queue.removeMessages(earlierTag).frameTypes()) {
          lanes.get(frameType - FrameType.BULK).discardReceivedChunks();
        }
        pendingMessages.remove(earlierTag);
      } else {
        assertEquals(
            pendingMessages.containsKey(earlierTag),
            queue.promoteMessages(earlierTag, random.nextInt(20) - 30));
      }
      for (int count = random.nextInt(6); count > 0 && queue.hasChunk(); count--) {
        transferChunk();
      }
    }
    while (queue.hasChunk()) {
      transferChunk();
    }
    assertTrue(pendingMessages.isEmpty());
    assertFalse(receivedTags.isEmpty());
  }

  private void addMessage(long tag, int priority, int chunkCount) {
    byte[] message = new byte[chunkCount * FrameType.MAX_PAYLOAD_BYTES - random.nextInt(2)];
    random.nextBytes(message);
    ByteBuffer.wrap(message).putLong(tag);
    pendingMessages.put(tag, message);
    queue.addMessage(message, priority, tag);
  }

  private void transferChunk() throws ProtocolException {
    BulkQueue.Chunk chunk = queue.takeChunk();
    byte[] message =
        lanes
            .get(chunk.frameType() - FrameType.BULK)
            .receiveChunk(chunk.payload(), chunk.isContinued());
    if (message != null) {
      long tag = ByteBuffer.wrap(message).getLong();
      assertArrayEquals(pendingMessages.remove(tag), message);
      receivedTags.add(tag);
    }
  }
}
