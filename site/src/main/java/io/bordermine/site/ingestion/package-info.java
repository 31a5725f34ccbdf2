/** The HTTP API of the site copies in one process: inserts, expiries and the operation log. */
package io.bordermine.site.ingestion;
