/**
 * The commands {@code ingest} and {@code expire}. A <em>source</em> names the batches of one input.
 * The sites hold all the state that a repeated run needs; see
 * journal/decisions/receipt-identity.md.
 */
package io.bordermine.cli.ingest;
