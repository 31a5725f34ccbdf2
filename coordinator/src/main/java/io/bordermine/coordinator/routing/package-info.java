/** The downward side of a coordinator or an aggregator: connected children and their replies. */
package io.bordermine.coordinator.routing;
