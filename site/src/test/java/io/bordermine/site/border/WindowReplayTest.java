package io.bordermine.site.border;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.bordermine.core.SitePosition;
import io.bordermine.counting.ItemDictionary;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.CommittedLog.Operation;
import io.bordermine.site.border.baskets.Window;
import io.bordermine.site.border.resources.BorderMetrics;
import io.bordermine.site.border.resources.BorderTuning;
import io.bordermine.site.border.resources.RefusalException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batch 1 is revised by batch 2, expires at sequence 3, and is dropped during the first replay. */
class WindowReplayTest {
  private static final long REVISED_KEY = CommittedLog.createBatchKey(1, 1);

  private long baseSequence;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void batchThatIsDroppedDuringTheReplayLeavesTheWindow(long droppingSequence) {
    CommittedLog log =
        (CommittedLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CommittedLog.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getBaseSequence" -> baseSequence;
                      case "getOldestWindowSequence" -> baseSequence == 0 ? 0L : 3L;
                      case "getOperation" -> readOperation((long) arguments[0], droppingSequence);
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    var metrics = new BorderMetrics(new SimpleMeterRegistry(), "site");
    var window = new Window(log, new ItemDictionary(), BorderTuning.DEFAULT, metrics);
    window.observeSequence(4);
    try {
      window.evictExpired(false);
    } catch (RefusalException _) {
      // The next use of the window replays the log again.
    }
    assertArrayEquals(new long[] {2, 4}, window.listBatches(4).streamKeys().toArray());
  }

  /** The log drops batch 1 once it has returned the operation of {@code droppingSequence}. */
  private Operation readOperation(long sequence, long droppingSequence) {
    boolean knowsRevision = baseSequence == 0;
    baseSequence = sequence == droppingSequence ? 1 : baseSequence;
    return new Operation(
        new SitePosition(sequence, sequence, 0, 0),
        sequence != 3 ? sequence : knowsRevision ? REVISED_KEY : 1,
        1,
        0,
        sequence == 2 && knowsRevision
            ? List.of(new CommittedLog.Revision(1, REVISED_KEY))
            : List.of());
  }
}
