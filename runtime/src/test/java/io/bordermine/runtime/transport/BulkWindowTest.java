package io.bordermine.runtime.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the window against a link model in virtual time. */
final class BulkWindowTest {
  @ParameterizedTest
  @CsvSource({"120, 2", "60, 10", "30, 50", "200, 100", "0.2, 10000"})
  void fillsLinkWithShortQueue(double roundTripMillis, double megabitsPerSecond) {
    int chunkCount = 2000;
    long roundTripNanos = (long) (roundTripMillis * 1e6);
    long chunkNanos = (long) (FrameType.MAX_PAYLOAD_BYTES * 8e3 / megabitsPerSecond);
    var window = new BulkWindow();
    var acknowledgementTimes = new ArrayDeque<Long>();
    long nowNanos = 0;
    long linkIdleNanos = 0;
    for (int index = 0; index < chunkCount; index++) {
      while (!window.isOpen()) {
        nowNanos = acknowledgementTimes.remove();
        window.recordAcknowledgement(nowNanos);
      }
      window.recordSend(FrameType.MAX_PAYLOAD_BYTES, nowNanos);
      linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + chunkNanos;
      acknowledgementTimes.add(linkIdleNanos + roundTripNanos);
      assertTrue(linkIdleNanos - nowNanos < 350_000_000, "queueing delay at chunk " + index);
    }
    long unusedNanos = linkIdleNanos - chunkCount * chunkNanos;
    assertTrue(unusedNanos < 6 * roundTripNanos, "unused link time: " + unusedNanos + " ns");
    assertEquals(megabitsPerSecond < 5, window.isSlow());
  }

  /** O351. A window of two chunks could not grow, and used two thirds of the slowest link. */
  @ParameterizedTest
  @CsvSource({"120, 2", "120, 2.5", "200, 1.5", "60, 10", "30, 50"})
  void fillsLinkAgainAfterARetransmission(double roundTripMillis, double megabitsPerSecond) {
    int chunkCount = 2000;
    long roundTripNanos = (long) (roundTripMillis * 1e6);
    long chunkNanos = (long) (FrameType.MAX_PAYLOAD_BYTES * 8e3 / megabitsPerSecond);
    long retransmissionNanos = roundTripNanos + 200_000_000;
    var window = new BulkWindow();
    // Only a short message reveals the round trip without a chunk's transfer time.
    window.recordSend(1, -roundTripNanos);
    window.recordAcknowledgement(0);
    var acknowledgementTimes = new ArrayDeque<Long>();
    long nowNanos = 0;
    long linkIdleNanos = 0;
    for (int index = 0; index < chunkCount; index++) {
      while (!window.isOpen()) {
        nowNanos = Math.max(nowNanos, acknowledgementTimes.remove());
        window.recordAcknowledgement(nowNanos);
      }
      window.recordSend(FrameType.MAX_PAYLOAD_BYTES, nowNanos);
      linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + chunkNanos;
      acknowledgementTimes.add(
          linkIdleNanos + roundTripNanos + (index == 100 ? retransmissionNanos : 0));
    }
    long unusedNanos = linkIdleNanos - chunkCount * chunkNanos;
    assertTrue(
        unusedNanos < retransmissionNanos + 12 * roundTripNanos,
        "unused link time: " + unusedNanos + " ns");
  }

  @ParameterizedTest
  @CsvSource({"120, 2, 3", "120, 2, 20", "60, 10, 3", "60, 10, 20", "30, 50, 1", "30, 50, 7"})
  void linkThatIsIdleBetweenMessagesIsSlowOnlyByItsRate(
      double roundTripMillis, double megabitsPerSecond, int chunkCount) {
    long chunkNanos = (long) (FrameType.MAX_PAYLOAD_BYTES * 8e3 / megabitsPerSecond);
    var window = new BulkWindow();
    var acknowledgementTimes = new ArrayDeque<Long>();
    for (int message = 0; message < 30; message++) {
      long nowNanos = message * 4_000_000_000L;
      long linkIdleNanos = nowNanos;
      for (int index = 0; index < chunkCount; index++) {
        while (!window.isOpen()) {
          nowNanos = acknowledgementTimes.remove();
          window.recordAcknowledgement(nowNanos);
        }
        window.recordSend(FrameType.MAX_PAYLOAD_BYTES, nowNanos);
        linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + chunkNanos;
        acknowledgementTimes.add(linkIdleNanos + (long) (roundTripMillis * 1e6));
      }
      acknowledgementTimes.forEach(window::recordAcknowledgement);
      acknowledgementTimes.clear();
    }
    assertEquals(chunkCount > 1, window.hasRateEstimate());
    assertEquals(megabitsPerSecond < 5, window.isSlow());
  }
}
