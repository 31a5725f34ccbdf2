/**
 * The credentials of a cluster. One offline {@link
 * io.bordermine.runtime.security.CertificateAuthority} signs node certificates, client tokens and
 * the list of revoked ones. A node holds {@link io.bordermine.runtime.security.Credentials}, which
 * verify all three with the authority's certificate alone.
 */
package io.bordermine.runtime.security;
