/**
 * Chain replication between a site's two copies. {@link
 * io.bordermine.site.replication.ReplicatedLog} is the entry point.
 *
 * <p>The primary assigns a sequence, syncs, and forwards; the replica syncs and confirms; then the
 * primary acknowledges. The replica's log is therefore a prefix of the primary's, and all of it is
 * committed. {@link io.bordermine.site.epoch} decides which nodes have these roles. A pair serves
 * once both logs have been made equal, and both copies have persisted the epoch as their
 * generation. All other nodes follow the committed records. No role deletes a log.
 *
 * <p>State is confined to the site's event loop, and the log changes only in tasks of its disk
 * queue.
 */
package io.bordermine.site.replication;
