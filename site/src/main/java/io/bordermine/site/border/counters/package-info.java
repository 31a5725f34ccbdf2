/**
 * The data structures of one plan's counts, of which {@link
 * io.bordermine.site.border.counters.BorderCounts} is the whole. They read no basket and start no
 * task.
 */
package io.bordermine.site.border.counters;
