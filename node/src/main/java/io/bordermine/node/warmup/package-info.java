/**
 * Runs a leader's code once in a follower, so that the JVM has loaded and compiled it before an
 * election. {@link io.bordermine.node.warmup.LeaderWarmUp} queries a {@link
 * io.bordermine.node.warmup.ScratchCluster} of synthetic sites, which opens no socket and shares no
 * state with the real cluster.
 */
package io.bordermine.node.warmup;
