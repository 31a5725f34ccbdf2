package io.bordermine.coordinator.engine.counts;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.core.SitePosition;
import org.junit.jupiter.api.Test;

class CutChangesTest {
  @Test
  void insertsAndExpiriesChangeRolesAtAnEarlierCut() {
    SitePosition first = new SitePosition(2, 7, 100, 10);
    SitePosition second = new SitePosition(5, 9, 130, 14);
    assertEquals(new CutChanges(30, 4, 26), CutChanges.between(first, second));
    assertEquals(new CutChanges(4, 30, -26), CutChanges.between(second, first));
  }
}
