package io.bordermine.systemtests.upgrade;

import io.bordermine.systemtests.Commands;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Unpacks the output of {@code system-tests/upgrade/write-fixtures}. */
public final class ReleaseArchive {
  private static final String CERTIFICATE_END = "-----END CERTIFICATE-----";

  private ReleaseArchive() {}

  public static void extractArchive(String name, Path directory) throws IOException {
    Path file = Commands.ROOT.resolve("system-tests/upgrade").resolve(name);
    try (FileSystem archive = FileSystems.newFileSystem(file);
        Stream<Path> paths = Files.walk(archive.getPath(""))) {
      for (Path source : paths.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(source.toString());
        Files.createDirectories(target.getParent());
        Files.copy(source, target);
      }
    }
  }

  /** Makes every certificate of a deployment valid today, and changes none of its other fields. */
  static void renewValidity(Path deployment) throws Exception {
    var key =
        (PrivateKeyInfo) parsePem(Files.readString(deployment.resolve("authority/ca-key.pem")));
    ContentSigner signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(new JcaPEMKeyConverter().getPrivateKey(key));
    try (Stream<Path> paths = Files.walk(deployment)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".pem")).toList()) {
        String text = Files.readString(file);
        int endIndex = text.indexOf(CERTIFICATE_END);
        if (endIndex >= 0) {
          Files.writeString(
              file,
              signForToday((X509CertificateHolder) parsePem(text), signer)
                  + text.substring(endIndex + CERTIFICATE_END.length()));
        }
      }
    }
  }

  private static Object parsePem(String text) throws IOException {
    return new PEMParser(new StringReader(text)).readObject();
  }

  private static String signForToday(X509CertificateHolder stored, ContentSigner signer)
      throws IOException {
    Instant start = Instant.now().minus(Duration.ofDays(1));
    var builder =
        new X509v3CertificateBuilder(
            stored.getIssuer(),
            stored.getSerialNumber(),
            Date.from(start),
            Date.from(start.plus(Duration.ofDays(2))),
            stored.getSubject(),
            stored.getSubjectPublicKeyInfo());
    for (var identifier : stored.getExtensions().getExtensionOIDs()) {
      builder.addExtension(stored.getExtension(identifier));
    }
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(builder.build(signer));
    }
    return text.toString();
  }
}
