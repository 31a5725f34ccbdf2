package io.bordermine.runtime.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** The PEM text of certificates, keys and revocation lists. */
final class Pem {
  static final String CERTIFICATE = "CERTIFICATE";
  static final String PRIVATE_KEY = "PRIVATE KEY";
  static final String REVOCATION_LIST = "X509 CRL";

  private Pem() {}

  static String formatBlock(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  static byte[] parseBlock(String text, String type) throws IOException {
    var reader = new PemReader(new StringReader(text));
    for (PemObject block = reader.readPemObject(); block != null; block = reader.readPemObject()) {
      if (block.getType().equals(type)) {
        return block.getContent();
      }
    }
    throw new IOException("no PEM block of type " + type);
  }

  static X509Certificate parseCertificate(String text)
      throws IOException, GeneralSecurityException {
    var input = new ByteArrayInputStream(parseBlock(text, CERTIFICATE));
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
  }

  static PrivateKey parsePrivateKey(String text) throws IOException, GeneralSecurityException {
    return KeyFactory.getInstance("EC")
        .generatePrivate(new PKCS8EncodedKeySpec(parseBlock(text, PRIVATE_KEY)));
  }
}
