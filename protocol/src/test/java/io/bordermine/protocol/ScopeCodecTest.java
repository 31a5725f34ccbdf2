package io.bordermine.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.plan.ItemGroup;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.PlanScope;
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
            mapped.withRequiredGroups(groups),
            PlanScope.ALL.withRequiredGroups(groups))) {
      assertEquals(scope, ScopeCodec.decode(ScopeCodec.encode(scope)));
    }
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
