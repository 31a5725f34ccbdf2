package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import java.util.List;

/**
 * The lowest cut that an answer from a snapshot may name.
 *
 * @param timeMillis when all its positions were last known to be current
 * @param isCounted whether every site has counted, and up to this cut
 */
record AnswerCut(Cut cut, long timeMillis, boolean isCounted) {
  static AnswerCut select(Cut countedCut, List<Site> sites, Cut minimumCut) {
    boolean isCounted = sites.size() == countedCut.positions().size();
    long timeMillis = sites.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Site site : sites) {
      SitePosition counted = countedCut.getPosition(site.getName());
      SitePosition position = site.selectAnswerPosition(counted, minimumCut);
      timeMillis = site.limitToConfirmedMillis(position, timeMillis);
      isCounted &= counted.sequence() > 0 && position.equals(counted);
    }
    Cut cut =
        isCounted
            ? countedCut
            : SiteDirectory.createCut(
                sites,
                site ->
                    site.selectAnswerPosition(countedCut.getPosition(site.getName()), minimumCut));
    return new AnswerCut(cut, timeMillis, isCounted);
  }
}
