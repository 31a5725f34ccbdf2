package io.bordermine.core.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.BordermineException;
import io.bordermine.core.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BasketPredicateTest {
  private static final LocalDate MONDAY = LocalDate.of(2027, 1, 4);
  private static final BasketPredicate WEEK = BasketPredicate.ofDates(MONDAY, MONDAY.plusDays(6));
  private static final BasketPredicate SUNDAY = WEEK.withWeekdays(Set.of(DayOfWeek.SUNDAY));

  @Test
  void fieldsCombineByIntersection() {
    assertEquals(
        List.of(MONDAY.plusDays(6)),
        MONDAY.minusDays(20).datesUntil(MONDAY.plusDays(20)).filter(SUNDAY::includesDate).toList());
    assertTrue(BasketPredicate.ALL.withWeekdays(Set.of(DayOfWeek.values())).selectsAll());
  }

  @Test
  void containsOnlyNarrowerPredicates() {
    List<BasketPredicate> narrowing =
        List.of(
            BasketPredicate.ALL,
            WEEK,
            SUNDAY,
            SUNDAY.withTags(Map.of("a", List.of("x", "y"))),
            SUNDAY.withTags(Map.of("a", List.of("x"))),
            SUNDAY.withTags(Map.of("a", List.of("x"), "b", List.of("x"))));
    for (int first = 0; first < narrowing.size(); first++) {
      for (int second = 0; second < narrowing.size(); second++) {
        assertEquals(first <= second, narrowing.get(first).contains(narrowing.get(second)));
      }
    }
  }

  @Test
  void eachFieldChangesTheDigest() {
    List<BasketPredicate> predicates =
        List.of(
            BasketPredicate.ALL,
            BasketPredicate.ofDates(MONDAY, null),
            WEEK,
            SUNDAY,
            WEEK.withWeekdays(Set.of(DayOfWeek.MONDAY)),
            WEEK.withTags(Map.of("a", List.of("b", "c", "d"))),
            WEEK.withTags(Map.of("a", List.of("b"), "c", List.of("d"))));
    assertEquals(
        predicates.size(),
        predicates.stream().map(BasketPredicateTest::computeDigest).distinct().count());
  }

  @Test
  void rangeOfHoursMayPassMidnight() {
    assertEquals(
        List.of("22", "23", "0", "6", "7"), TagRules.parseHours("--hours", "22-0, 06-7,7"));
    for (String text : List.of("24", "6-", "", "6:00-8:00")) {
      assertThrows(BordermineException.class, () -> TagRules.parseHours("--hours", text));
    }
  }

  private static ByteBuffer computeDigest(BasketPredicate predicate) {
    MessageDigest digest = Digests.createSha256();
    predicate.addToDigest(digest);
    return ByteBuffer.wrap(digest.digest());
  }
}
