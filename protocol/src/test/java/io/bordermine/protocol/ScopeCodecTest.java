package io.bordermine.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.BasketPredicate;
import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScopeCodecTest {
  private static PlanScope createScope(Map<String, String> valuesByItem) {
    return new PlanScope(LocalDate.MIN, LocalDate.MAX, new ItemMapping(valuesByItem), List.of());
  }

  @Test
  void keepsMappingsAndGroups() {
    // The codes share prefixes that end inside a character, and one is a prefix of another.
    PlanScope mapped = createScope(Map.of("é", "a", "è", "b", "èè", "a", "🍎", "c", "🍏", "c"));
    var groups = List.of(new ItemGroup(Set.of("a", "b"), ""), new ItemGroup(Set.of(), "tea"));
    for (PlanScope scope :
        List.of(
            mapped,
            createScope(Map.of()),
            new PlanScope(BasketPredicate.ALL, new ItemMapping(Map.of("a", "b"), true)),
            mapped.withRequiredGroups(groups),
            PlanScope.ALL.withRequiredGroups(groups))) {
      assertEquals(scope, ScopeCodec.decode(ScopeCodec.encode(scope)));
    }
  }

  @Test
  void keepsPredicates() {
    BasketPredicate week =
        BasketPredicate.ofDates(LocalDate.of(2027, 1, 4), LocalDate.of(2027, 1, 10));
    Set<DayOfWeek> weekend = Set.of(DayOfWeek.SATURDAY, DayOfWeek.SUNDAY);
    for (BasketPredicate predicate :
        List.of(
            week,
            week.withWeekdays(weekend),
            BasketPredicate.ALL.withWeekdays(weekend),
            BasketPredicate.ALL.withTags(
                Map.of("segment", List.of("new", "é"), "hour", List.of("7"))))) {
      PlanScope scope = new PlanScope(predicate, null).withRequiredItems(List.of("tea"));
      assertEquals(scope, ScopeCodec.decode(ScopeCodec.encode(scope)));
    }
  }

  @Test
  void dateRangeHasTheEncodingOfStoredPlans() {
    var scope =
        new PlanScope(
            BasketPredicate.ofDates(LocalDate.ofEpochDay(1), LocalDate.ofEpochDay(2)), null);
    assertEquals(ByteString.copyFrom(new byte[] {2, 4, 0}), ScopeCodec.encode(scope));
  }

  @Test
  void rejectsUnknownCondition() {
    ByteString message =
        VectorCodec.writeBytes(output -> {
          output.writeUInt32(3, 1);
          output.writeUInt32(99, 1);
        });
    ByteString scope =
        VectorCodec.writeBytes(output -> {
          output.writeSInt64NoTag(Long.MIN_VALUE);
          output.writeBytesNoTag(message);
          output.writeUInt32NoTag(0);
        });
    var error = assertThrows(IllegalArgumentException.class, () -> ScopeCodec.decode(scope));
    assertTrue(String.valueOf(error.getCause()).contains("does not know"));
  }

  @Test
  void catalogOfConsecutiveCodesTakesUnderTwoBytesForEach() {
    Random random = new Random(1);
    Map<String, String> categories = new HashMap<>();
    for (int code = 0; code < 40_000; code++) {
      categories.put(String.valueOf(4_000_000 + code), "category " + random.nextInt(300));
    }
    assertTrue(ScopeCodec.encode(createScope(categories)).size() < 2 * categories.size());
  }
}
