/**
 * Predicts a plan from samples, so that the sites scan their windows once instead of once a level.
 */
package io.bordermine.coordinator.engine.prediction;
