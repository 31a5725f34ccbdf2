package io.bordermine.server;

/**
 * The token that an endpoint requires. An administrator token satisfies every level, and a trusted
 * token those that an analyst token does.
 */
public enum Access {
  PUBLIC,
  /** A monitoring or analyst token. */
  MONITORING,
  ANALYST,
  ANALYST_OR_CATALOG,
  CATALOG,
  /** An ingestion token for the site in the path parameter {@code {site}}. */
  INGESTION,
  ADMINISTRATOR
}
