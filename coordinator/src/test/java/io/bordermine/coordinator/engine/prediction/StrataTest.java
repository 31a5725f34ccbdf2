package io.bordermine.coordinator.engine.prediction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.prediction.Strata.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StrataTest {
  @Test
  void strataPartitionTheSitesWithoutMixingRegions() {
    Random random = new Random(1);
    for (int noise : new int[] {1, 100}) {
      List<Member> members = new ArrayList<>();
      for (int site = 0; site < 300; site++) {
        long[] sketch =
            new Random(site % 7)
                .longs(64, 0, 1000)
                .map(cell -> cell + random.nextInt(noise))
                .toArray();
        members.add(new Member(site, random.nextInt(100, 2000), sketch));
      }
      List<List<Member>> strata = Strata.divideSites(members, 24);
      assertEquals(
          members,
          strata.stream()
              .flatMap(List::stream)
              .sorted(Comparator.comparingInt(Member::site))
              .toList());
      assertEquals(24, strata.size());
      for (List<Member> stratum : strata) {
        assertEquals(1, stratum.stream().map(member -> member.site() % 7).distinct().count());
        assertTrue(Strata.countBaskets(stratum) < Strata.countBaskets(members) / 10);
      }
    }
  }
}
