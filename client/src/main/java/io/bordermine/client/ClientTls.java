package io.bordermine.client;

import io.bordermine.core.RevocationChecker;
import io.bordermine.core.Validation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** TLS for clients of a cluster. */
public final class ClientTls {
  private static final String REVOCATIONS_FILE = "revoked.pem";

  private ClientTls() {}

  /**
   * Returns a context that trusts only the PEM certificates in {@code caFile}, and no server that a
   * {@code revoked.pem} beside it lists.
   */
  public static SSLContext createContext(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      Set<TrustAnchor> authorities =
          factory.generateCertificates(input).stream()
              .map(certificate -> new TrustAnchor((X509Certificate) certificate, null))
              .collect(Collectors.toSet());
      List<X509CRL> lists = readRevocations(caFile.resolveSibling(REVOCATIONS_FILE));
      TrustManager trustManager =
          RevocationChecker.createTrustManager(
              authorities,
              certificate -> lists.stream().anyMatch(list -> list.isRevoked(certificate)));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trustManager}, null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw Validation.createError("cannot read the CA certificate " + caFile + ": " + e);
    }
  }

  private static List<X509CRL> readRevocations(Path file) {
    try {
      return RevocationChecker.parseLists(Files.readAllBytes(file));
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (IOException | GeneralSecurityException e) {
      throw Validation.createError("cannot read the revocation list " + file + ": " + e);
    }
  }
}
