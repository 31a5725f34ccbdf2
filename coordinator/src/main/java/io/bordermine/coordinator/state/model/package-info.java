/** The immutable result of the state log: membership, published cut and documents. */
package io.bordermine.coordinator.state.model;
