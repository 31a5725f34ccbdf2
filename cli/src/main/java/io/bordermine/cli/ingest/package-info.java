/**
 * The commands {@code ingest} and {@code adopt}. An input is read into a spool, divided into one
 * {@code SiteLoad} for each site, checked at all sites, and then written. The sites decide every
 * write from its keys, and hold all the state that a repeated run needs; see
 * journal/decisions/ingest-command.md.
 */
package io.bordermine.cli.ingest;
