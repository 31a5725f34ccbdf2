package io.bordermine.coordinator;

import io.bordermine.core.SitePosition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The size of one site's window.
 *
 * @param dates the latest that is known; null if the site has never been asked, or never answered
 * @param current whether the site has confirmed this for the request
 */
public record SiteWindow(long basketCount, @Nullable DateCounts dates, boolean current) {
  /** The baskets at {@code position} of each epoch day that has any. */
  public record DateCounts(SitePosition position, Map<Integer, Long> countsByDay) {}
}
