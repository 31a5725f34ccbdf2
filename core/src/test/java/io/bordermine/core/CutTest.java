package io.bordermine.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CutTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void cutAgreesWithASortedMapForLookupsInAnyOrder() {
    for (int trial = 0; trial < 2000; trial++) {
      Map<String, SitePosition> first = drawPositions();
      Map<String, SitePosition> second = drawPositions();
      Cut cut = new Cut(first);
      assertEquals(
          List.copyOf(new TreeMap<>(first).entrySet()), List.copyOf(cut.positions().entrySet()));
      for (int lookup = 0; lookup < 8; lookup++) {
        String site = drawSite();
        assertEquals(first.getOrDefault(site, SitePosition.ORIGIN), cut.getPosition(site));
      }
      Map<String, SitePosition> merged = new HashMap<>(first);
      second.forEach((site, position) -> merged.merge(site, position, SitePosition::max));
      assertEquals(merged, cut.merge(new Cut(second)).positions());
      assertEquals(merged.equals(first), cut.includes(new Cut(second)));
    }
  }

  private String drawSite() {
    return "site-" + random.nextInt(8, 13);
  }

  private Map<String, SitePosition> drawPositions() {
    Map<String, SitePosition> positions = new HashMap<>();
    for (int count = random.nextInt(9); count > 0; count--) {
      positions.put(drawSite(), new SitePosition(random.nextInt(1, 4), 0, 0, 0));
    }
    return positions;
  }
}
