package io.bordermine.runtime.security;

import io.bordermine.core.RevocationChecker;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CRLException;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The serial numbers of revoked certificates and tokens. Entries are never removed. An authority
 * that was restored from a backup signs lists that lack some, so this may be a union of several.
 *
 * @param signedLists the X.509 revocation lists, of which none includes another
 * @param hash the hash code of {@code serials}, which every connection compares at each tick
 */
public record RevocationList(Set<BigInteger> serials, List<X509CRL> signedLists, int hash) {
  /** Parses one or more lists in DER or PEM and verifies their signatures. */
  static RevocationList parse(byte[] bytes, PublicKey authorityKey)
      throws GeneralSecurityException {
    List<X509CRL> lists = RevocationChecker.parseLists(bytes);
    for (X509CRL list : lists) {
      list.verify(authorityKey);
    }
    return createUnion(lists);
  }

  RevocationList mergeWith(RevocationList other) {
    return createUnion(Stream.concat(signedLists.stream(), other.signedLists.stream()).toList());
  }

  private static RevocationList createUnion(List<X509CRL> lists) {
    Set<BigInteger> serials = new HashSet<>();
    List<X509CRL> needed = new ArrayList<>();
    for (X509CRL list :
        lists.stream()
            .sorted(Comparator.comparingInt(list -> -readSerials(list).size()))
            .toList()) {
      if (serials.addAll(readSerials(list)) || needed.isEmpty()) {
        needed.add(list);
      }
    }
    return new RevocationList(Set.copyOf(serials), List.copyOf(needed), serials.hashCode());
  }

  private static List<BigInteger> readSerials(X509CRL list) {
    Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
    return entries == null
        ? List.of()
        : entries.stream().map(X509CRLEntry::getSerialNumber).toList();
  }

  /** Returns the signed lists in PEM. */
  public String formatPem() {
    var text = new StringBuilder();
    try {
      for (X509CRL list : signedLists) {
        text.append(Pem.formatBlock(Pem.REVOCATION_LIST, list.getEncoded()));
      }
    } catch (CRLException | IOException e) {
      throw new IllegalStateException("a parsed revocation list has no encoding", e);
    }
    return text.toString();
  }

  public boolean contains(BigInteger serial) {
    return serials.contains(serial);
  }

  public int size() {
    return serials.size();
  }
}
