package io.bordermine.runtime.security;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Date;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Stands in for a wrong clock, which a test cannot give to one network of its process. */
public final class CertificateDates {
  private CertificateDates() {}

  /** Signs the certificate of {@code processId} again, with both dates moved by {@code offset}. */
  public static void shiftValidity(
      Path authorityDirectory, Path directory, String processId, Duration offset) throws Exception {
    Path file = Credentials.getKeyFile(directory, processId);
    var original = new JcaX509CertificateHolder(Credentials.readCertificate(file));
    var builder =
        new X509v3CertificateBuilder(
            original.getIssuer(),
            original.getSerialNumber(),
            Date.from(original.getNotBefore().toInstant().plus(offset)),
            Date.from(original.getNotAfter().toInstant().plus(offset)),
            original.getSubject(),
            original.getSubjectPublicKeyInfo());
    for (ASN1ObjectIdentifier id : original.getExtensions().getExtensionOIDs()) {
      builder.addExtension(original.getExtension(id));
    }
    var signer =
        new JcaContentSignerBuilder(CertificateAuthority.SIGNATURE_ALGORITHM)
            .build(Pem.parsePrivateKey(Files.readString(authorityDirectory.resolve("ca-key.pem"))));
    byte[] key = Pem.parsePrivateKey(Files.readString(file)).getEncoded();
    Files.writeString(
        file,
        Pem.formatBlock(Pem.CERTIFICATE, builder.build(signer).getEncoded())
            + Pem.formatBlock(Pem.PRIVATE_KEY, key));
  }
}
