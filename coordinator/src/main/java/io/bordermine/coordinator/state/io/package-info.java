/** Checksummed frames, calls between coordinators, and blocking tasks as futures. */
package io.bordermine.coordinator.state.io;
