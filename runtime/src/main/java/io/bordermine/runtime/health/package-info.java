/** Tells whether a node's disk works, from the outcome of every call and from a periodic probe. */
package io.bordermine.runtime.health;
