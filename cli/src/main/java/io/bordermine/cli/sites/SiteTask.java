package io.bordermine.cli.sites;

/** What one command does at one site. Its requests are idempotent. */
public interface SiteTask {
  /**
   * Throws the refusal that {@link #sendWrites} would get, and changes nothing. May be repeated.
   */
  void checkWrites(SiteRequests requests);

  /** Requires that {@link #checkWrites} has returned. */
  void sendWrites(SiteRequests requests);
}
