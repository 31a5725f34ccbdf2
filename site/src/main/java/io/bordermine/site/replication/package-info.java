/**
 * Chain replication between a site's two copies. {@link
 * io.bordermine.site.replication.ReplicatedLog} is the entry point.
 *
 * <p>The primary assigns a sequence, syncs, and forwards; the replica syncs and confirms; then the
 * primary acknowledges. The replica's log is therefore a prefix of the primary's, and all of it is
 * committed. A restarted copy cannot tell whether its disk is old, so it serves only after a
 * coordinator or all other nodes have confirmed its assignment, both logs have been made equal, and
 * both copies have persisted a new generation. Spares follow the committed records, and return
 * those that both copies have lost. No role deletes a log.
 *
 * <p>State is confined to the site's event loop, and the log changes only in tasks of its disk
 * queue.
 */
package io.bordermine.site.replication;
