package io.bordermine.counting;

import static io.bordermine.counting.SpareArray.MIN_LENGTH;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SpareArrayTest {
  @Test
  void passesReleasedArrayToOneLargeScanThatFits() {
    SpareArray spare = new SpareArray();
    short[] array = spare.acquireArray(MIN_LENGTH);
    spare.releaseArray(array);
    short[] small = spare.acquireArray(10);
    assertNotSame(array, small);
    spare.releaseArray(small);

    assertSame(array, spare.acquireArray(MIN_LENGTH + 1));
    assertNotSame(array, spare.acquireArray(MIN_LENGTH));
    spare.releaseArray(array);
    assertTrue(spare.acquireArray(array.length + 1).length > array.length);
  }
}
