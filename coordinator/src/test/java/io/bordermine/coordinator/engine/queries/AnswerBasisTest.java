package io.bordermine.coordinator.engine.queries;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.CountInterval;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AnswerBasisTest {
  @Test
  void deferredExcessesDelayOnlyAnAnswerWithoutLateSites() {
    var snapshot =
        new TierSnapshot(
            new CountSums(1), TierSnapshot.createEmpty(SearchSpace.DEFAULT).getLayout(), 50);
    var basis =
        new AnswerBasis(
            snapshot,
            Cut.EMPTY,
            0,
            CutChanges.NONE,
            CutChanges.NONE,
            0,
            CountInterval.ofCount(0),
            new Threshold.MinCount(40),
            Set.of());
    List<String> sites = List.of("north");

    assertTrue(basis.needsGrowth());
    assertTrue(basis.hasConverged(new Lag(sites, List.of(), false, false)));
    assertFalse(basis.hasConverged(new Lag(sites, sites, false, false)));
  }

  @Test
  void emptyAnswerIsPartialAtASiteWhoseItemCountsBoundIt() {
    var position = new SitePosition(1, 0, 20, 0);
    var basis =
        new AnswerBasis(
            TierSnapshot.createEmpty(SearchSpace.DEFAULT),
            new Cut(Map.of("north", position, "south", position)),
            0,
            CutChanges.NONE,
            CutChanges.NONE,
            40,
            CountInterval.ofCount(40),
            new Threshold.MinCount(5),
            Set.of("south"));
    assertEquals(Set.of("south"), basis.listPartialSites(null));
  }
}
