package io.bordermine.core;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CRLException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** Refuses revoked certificates. The JDK's checker needs lists that expire, and ours do not. */
public final class RevocationChecker extends PKIXCertPathChecker {
  private final Predicate<X509Certificate> isRevoked;

  private RevocationChecker(Predicate<X509Certificate> isRevoked) {
    this.isRevoked = isRevoked;
  }

  /** Parses one or more lists in DER or PEM. The JDK accepts no list, and a truncated last one. */
  public static List<X509CRL> parseLists(byte[] bytes) throws GeneralSecurityException {
    var lists =
        CertificateFactory.getInstance("X.509").generateCRLs(new ByteArrayInputStream(bytes));
    String text = new String(bytes, StandardCharsets.ISO_8859_1).strip();
    if (lists.isEmpty() || (text.startsWith("-----") && !text.endsWith("-----END X509 CRL-----"))) {
      throw new CRLException(
          "expected whole revocation lists, got " + bytes.length + " other bytes");
    }
    return lists.stream().map(X509CRL.class::cast).toList();
  }

  /** Returns a manager that trusts what {@code authorities} have issued, unless it is revoked. */
  public static TrustManager createTrustManager(
      Set<TrustAnchor> authorities, Predicate<X509Certificate> isRevoked)
      throws GeneralSecurityException {
    var parameters = new PKIXBuilderParameters(authorities, null);
    parameters.setRevocationEnabled(false);
    parameters.addCertPathChecker(new RevocationChecker(isRevoked));
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory.getTrustManagers()[0];
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolvedExtensions)
      throws CertPathValidatorException {
    var checked = (X509Certificate) certificate;
    if (isRevoked.test(checked)) {
      throw new CertPathValidatorException(
          "certificate " + checked.getSerialNumber().toString(16) + " is revoked",
          null,
          null,
          -1,
          CertPathValidatorException.BasicReason.REVOKED);
    }
  }

  @Override
  public void init(boolean forward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return true;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }
}
