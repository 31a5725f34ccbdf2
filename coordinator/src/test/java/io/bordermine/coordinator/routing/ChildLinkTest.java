package io.bordermine.coordinator.routing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.runtime.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChildLinkTest {
  private final List<Integer> priorities = new ArrayList<>();
  private long nowNanos;
  private final ChildLink link = new ChildLink(new RecordingConnection(), () -> nowNanos);

  @Test
  void largeChainIsRepeatedOnlyAfterItsTransitTime() {
    for (int seconds : new int[] {0, 1, 3, 7, 15, 23, 31}) {
      nowNanos = Duration.ofSeconds(seconds).toNanos();
      link.sendBulk(new byte[3_000_000]);
    }
    assertEquals(2, priorities.size());
  }

  @Test
  void shortTaskOvertakesALongOneButNoRequestItsTask() {
    link.sendWithSharedTask(1, new byte[3_000_000], new byte[50]);
    link.sendWithSharedTask(2, new byte[40_000], new byte[50]);
    link.sendWithSharedTask(1, new byte[3_000_000], new byte[50]);
    assertEquals(List.of(4, 4, 1, 1, 4), priorities);
  }

  private final class RecordingConnection implements Connection {
    @Override
    public void sendBulk(byte[] message, int priority) {
      priorities.add(priority);
    }

    @Override
    public void sendBulk(byte[] message) {
      sendBulk(message, DEFAULT_PRIORITY);
    }

    @Override
    public void send(byte[] message) {}

    @Override
    public Peer getPeer() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getSentBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
