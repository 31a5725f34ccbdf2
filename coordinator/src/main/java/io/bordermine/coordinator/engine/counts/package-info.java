/**
 * The arithmetic of a tier: sums over sites at different plan versions, the bounds that follow from
 * them, and the choice of the next plan. Nothing here sends a message or reads a clock.
 */
package io.bordermine.coordinator.engine.counts;
