/** The settings, tuning and metrics that all parts of the engine share. */
package io.bordermine.coordinator.engine.context;
