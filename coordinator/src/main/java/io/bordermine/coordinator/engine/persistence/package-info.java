/**
 * Keeps the leader's tiers in the reply log, and keeps that log small.
 *
 * <p>{@code TierStorage} is the entry point. It restores the tiers at the start of a term, and then
 * runs {@code CheckpointWriter}, {@code LogCleaner} and {@code VectorRepair}. Confined to the event
 * loop.
 */
package io.bordermine.coordinator.engine.persistence;
