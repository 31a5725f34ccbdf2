package io.bordermine.runtime.security;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;

/**
 * A token with a valid signature. The authority signs any token. A coordinator signs only <i>site
 * tokens</i>, which name one site and end with {@code ~CERTIFICATE}. See
 * journal/decisions/site-tokens.md.
 *
 * @param signer the certificate of the authority or of that coordinator
 */
record VerifiedToken(Token claims, X509Certificate signer) {
  private static final String SEPARATOR = "~";
  private static final String SIGNER_ROLE = "coordinator";

  static String signSiteToken(Token claims, PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    return claims.sign(key)
        + SEPARATOR
        + Base64.getUrlEncoder().withoutPadding().encodeToString(certificate.getEncoded());
  }

  static Optional<VerifiedToken> parseText(String text, X509Certificate authority) {
    String[] parts = text.split(SEPARATOR, 2);
    boolean isSiteToken = parts.length == 2;
    return (isSiteToken ? parseCoordinator(parts[1], authority) : Optional.of(authority))
        .flatMap(signer ->
            Token.verify(parts[0], signer.getPublicKey())
                .filter(claims ->
                    !isSiteToken || (claims.role().hasSites() && claims.sites().size() == 1))
                .map(claims -> new VerifiedToken(claims, signer)));
  }

  private static Optional<X509Certificate> parseCoordinator(
      String encoded, X509Certificate authority) {
    try {
      var input = new ByteArrayInputStream(Base64.getUrlDecoder().decode(encoded));
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      certificate.verify(authority.getPublicKey());
      return NodeIdentity.fromCertificate(certificate).role().equals(SIGNER_ROLE)
          ? Optional.of(certificate)
          : Optional.empty();
    } catch (GeneralSecurityException | IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }

  /** Returns false if the token is revoked, or its signer is revoked or expired. */
  boolean isTrusted(RevocationList revocations, Instant now) {
    return !revocations.contains(claims.serial())
        && !revocations.contains(signer.getSerialNumber())
        && now.isBefore(signer.getNotAfter().toInstant());
  }
}
