/** Validates changes of the membership, and plans the replacement of a site's copies. */
package io.bordermine.coordinator.state.membership;
