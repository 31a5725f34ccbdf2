package io.bordermine.coordinator.engine.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class SiteVectorTest {
  private static final int MAX_CHUNK_COUNT = 256;
  private static final int BASE_BYTES = 9_000_000;
  private static final int REPLY_BYTES = 1500;

  private long nextOffset;

  private SiteVector createChunk(long byteCount) {
    return SiteVector.of(List.of(new Chunk(nextOffset++, (int) byteCount, LogParts.MAIN, 0)));
  }

  /** Merging the whole vector each time would read 33 bytes for each byte of a reply. */
  @Test
  void mergingTailsCostsAThirdOfMergingWholeVectors() {
    SiteVector vector = createChunk(BASE_BYTES);
    int replyCount = 5000;
    long mergedBytes = 0;
    for (int reply = 0; reply < replyCount; reply++) {
      vector = vector.append(createChunk(REPLY_BYTES));
      if (vector.chunks().size() > MAX_CHUNK_COUNT) {
        SiteVector tail = vector.selectTail();
        mergedBytes += tail.countBytes();
        vector = vector.replaceRange(tail, createChunk(tail.countBytes()));
        assertTrue(vector.chunks().size() <= 2);
      }
    }
    assertEquals(BASE_BYTES + replyCount * REPLY_BYTES, vector.countBytes());
    assertTrue(mergedBytes < 10L * replyCount * REPLY_BYTES, "mergedBytes " + mergedBytes);
  }

  @Test
  void replacementKeepsTheChunksOnBothSides() {
    SiteVector first = createChunk(1);
    SiteVector range = createChunk(2).append(createChunk(3));
    SiteVector last = createChunk(4);
    SiteVector replacement = createChunk(5);
    SiteVector vector = first.append(range).append(last);
    assertEquals(first.append(replacement).append(last), vector.replaceRange(range, replacement));
    assertEquals(vector, vector.replaceRange(replacement, range));
  }
}
