/**
 * The catalog and the site groups, which are replicated documents, and the scopes that refer to
 * them.
 *
 * <p>A {@link io.bordermine.coordinator.api.documents.ScopeRequest} is a scope as the client wrote
 * it. {@link io.bordermine.coordinator.api.documents.ScopeResolver} looks up its site group and
 * level, and returns a {@link io.bordermine.coordinator.api.documents.ResolvedScope}: the engine's
 * scope with the versions of the documents that were read. A watch resolves its scope again when
 * one of those changes.
 */
package io.bordermine.coordinator.api.documents;
