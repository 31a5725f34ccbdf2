package io.bordermine.server;

/**
 * The token that an endpoint requires. An administrator token satisfies every level, and a trusted
 * token those that an analyst token does.
 */
public enum Access {
  PUBLIC,
  /** A monitoring or analyst token, or that of an administrator of a site of this process. */
  MONITORING,
  ANALYST,
  ANALYST_OR_CATALOG,
  CATALOG,
  /** Any token that names the site in the path parameter {@code {site}}. */
  INGESTION,
  /** A site administrator's token that names that site. */
  SITE_ADMINISTRATOR,
  ADMINISTRATOR
}
