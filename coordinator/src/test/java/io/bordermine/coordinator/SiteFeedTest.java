package io.bordermine.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteFeedTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          71  | 2026-03-08 | 2026-03-10 | ''
          360 | 2026-03-10 | 2026-03-10 | no new basket for 15 days
          1   | 2026-03-07 | 2026-03-10 | no basket after 2026-03-07, but other sites have 2026-03-10
          1   |            | 2026-03-10 | no dated basket, but other sites have 2026-03-10
          -99 |            |            | ''
          """)
  void describesAStoppedFeed(
      int idleHours, @Nullable LocalDate lastDate, @Nullable LocalDate usualDate, String expected) {
    Instant now = Instant.parse("2026-03-11T00:00:00Z");
    var feed =
        new SiteFeed(
            Optional.of(now.minus(Duration.ofHours(idleHours))), Optional.ofNullable(lastDate));
    assertEquals(expected, feed.describeProblem(now, Optional.ofNullable(usualDate)));
  }
}
