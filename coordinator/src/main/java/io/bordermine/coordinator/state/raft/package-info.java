/** The state log of three coordinators: Apache Ratis behind a recovery gate. */
package io.bordermine.coordinator.state.raft;
