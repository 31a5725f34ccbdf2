package io.bordermine.coordinator.engine.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchLimitTest extends LaggingFollowerTest {
  /** At the two lower rates, a fetch of the largest size outlasts its timeout. */
  @ParameterizedTest
  @ValueSource(ints = {100 << 10, 500 << 10, 30 << 20})
  void followerCopiesTheLogAtAboutTheRateOfItsLink(int bytesPerSecond) throws IOException {
    LogReplicator leader = startLaggingFollower(bytesPerSecond);
    simulation.runFor(
        Duration.ofSeconds(1)
            .multipliedBy(RECORD_COUNT * (5L << 20) / 4)
            .dividedBy(bytesPerSecond));
    assertEquals(leader.getLog().getWrittenEnd(), requireNonNull(followerLog).getWrittenEnd());
  }
}
