/**
 * Retained results: packed outside the heap, shared between answers, and read block by block.
 *
 * <p>{@link io.bordermine.coordinator.results.ResultStore} keeps a result until a minute after its
 * last lease. Of a large one it only packs the counts, as a {@code PackedSnapshot}. A download then
 * takes one of two paths. {@link io.bordermine.coordinator.results.SharedTreeWriter} encodes the
 * snapshot in the order of its plan. Every other format needs the rows by descending count, which a
 * {@code SortedSnapshot} stores up to the requested page. Widening and masks apply when rows are
 * read, so all answers and tokens share both.
 */
package io.bordermine.coordinator.results;
