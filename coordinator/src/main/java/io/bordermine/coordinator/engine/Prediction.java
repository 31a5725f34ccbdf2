package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.PlanDelta;

/**
 * A guess at a complete plan. Nothing depends on its accuracy but speed: the sites count it, and
 * the caps reveal what it misses.
 *
 * @param supports the estimated support of each plan index
 */
record Prediction(PlanDelta delta, SharedPlan plan, float[] supports) {}
