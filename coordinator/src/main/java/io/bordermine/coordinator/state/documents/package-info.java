/** Documents in the state log, and their attachments in replicated files beside it. */
package io.bordermine.coordinator.state.documents;
