/** Retained results: packed outside the heap, shared between answers, and read block by block. */
package io.bordermine.coordinator.results;
