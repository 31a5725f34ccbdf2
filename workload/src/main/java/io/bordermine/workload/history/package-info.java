/**
 * Records what clients send and receive in a {@link io.bordermine.workload.history.History}, and
 * compares it with the promises in {@link io.bordermine.workload.history.HistoryChecker}. Times are
 * nanoseconds of one monotonic clock, real or simulated; events at the same time are concurrent.
 */
package io.bordermine.workload.history;
