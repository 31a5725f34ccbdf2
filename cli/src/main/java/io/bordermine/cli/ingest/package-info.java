/**
 * The commands {@code ingest}, {@code expire} and {@code adopt}. Each builds one {@link
 * io.bordermine.cli.ingest.SiteTask} for each site, checks all of them, and then writes. The sites
 * decide every write from its keys, and hold all the state that a repeated run needs; see
 * journal/decisions/ingest-command.md.
 */
package io.bordermine.cli.ingest;
