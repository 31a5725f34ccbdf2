/** The aggregator, which relays requests to sites and adds up their replies. It stores nothing. */
package io.bordermine.coordinator.aggregation;
