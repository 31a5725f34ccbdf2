package io.bordermine.coordinator;

import io.bordermine.protocol.wire.SiteAssignment;
import java.util.concurrent.CompletableFuture;

/** Fetches the counts of a site before it becomes a member. Methods are thread-safe. */
public interface SitePreparer {
  /**
   * Completes when queries would not have to wait for the site's counts, or when it cannot count.
   *
   * @param assignment what the site's nodes will be told once it is a member
   */
  CompletableFuture<Void> prepareSite(SiteAssignment assignment);

  /** Drops the counts of {@code site}, unless it has become a member. */
  void endPreparation(String site);
}
