/**
 * Drives a running cluster with generated baskets and simulated analysts, times it, and checks the
 * answers afterwards. The entry point is {@link io.bordermine.workload.replay.Replay}.
 */
package io.bordermine.workload.replay;
