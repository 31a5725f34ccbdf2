package io.bordermine.runtime.security;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * What a node certificate permits. It is stored in subject alternative names, as the URIs {@code
 * role:ROLE} and {@code site:SITE}.
 */
public record NodeIdentity(String role, Set<String> sites) {
  private static final String ROLE_SCHEME = "role:";
  private static final String SITE_SCHEME = "site:";

  public static NodeIdentity fromCertificate(X509Certificate certificate)
      throws CertificateParsingException {
    String role = "";
    Set<String> sites = new HashSet<>();
    for (List<?> name :
        Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
      if (name.get(0).equals(GeneralName.uniformResourceIdentifier)
          && name.get(1) instanceof String uri) {
        if (uri.startsWith(ROLE_SCHEME)) {
          role = uri.substring(ROLE_SCHEME.length());
        } else if (uri.startsWith(SITE_SCHEME)) {
          sites.add(uri.substring(SITE_SCHEME.length()));
        }
      }
    }
    return new NodeIdentity(role, Set.copyOf(sites));
  }

  List<GeneralName> toAlternativeNames() {
    List<String> uris = new ArrayList<>(List.of(ROLE_SCHEME + role));
    sites.stream().sorted().forEach(site -> uris.add(SITE_SCHEME + site));
    return uris.stream()
        .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri))
        .toList();
  }
}
