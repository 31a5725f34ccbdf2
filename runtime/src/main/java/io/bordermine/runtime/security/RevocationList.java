package io.bordermine.runtime.security;

import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The serial numbers of revoked certificates and tokens. Entries are never removed, so of two lists
 * the longer one is newer.
 *
 * @param encoded the signed X.509 revocation list, in DER
 */
public record RevocationList(Set<BigInteger> serials, byte[] encoded) {
  /** Parses a list in DER or PEM and verifies its signature. */
  static RevocationList parse(byte[] bytes, PublicKey authorityKey)
      throws GeneralSecurityException {
    var input = new ByteArrayInputStream(bytes);
    var list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(input);
    list.verify(authorityKey);
    Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
    return new RevocationList(
        entries == null
            ? Set.of()
            : entries.stream()
                .map(X509CRLEntry::getSerialNumber)
                .collect(Collectors.toUnmodifiableSet()),
        list.getEncoded());
  }

  public boolean contains(BigInteger serial) {
    return serials.contains(serial);
  }

  public int size() {
    return serials.size();
  }
}
