/**
 * The operators' requests: status, membership, settings and backups of documents, and the files of
 * the web console.
 *
 * <p>{@link io.bordermine.coordinator.api.administration.MembershipApi} and {@link
 * io.bordermine.coordinator.api.administration.SettingsApi} register their own routes, because they
 * need the replicated state and not the engine's answers.
 */
package io.bordermine.coordinator.api.administration;
