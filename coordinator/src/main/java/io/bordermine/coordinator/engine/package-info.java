/**
 * The mining engine. Its packages depend on each other in this order: {@code context}, {@code
 * sites}, {@code counts}, {@code prediction}, {@code storage}, {@code policy}, {@code
 * contributions}, {@code growth}, {@code standby}, {@code persistence}, {@code tiers}, {@code
 * monitor} and {@code queries}. This package connects them.
 */
package io.bordermine.coordinator.engine;
