package io.bordermine.runtime.security;

import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** Issues and revokes credentials. Its directory stays with the operator; no node needs it. */
public final class CertificateAuthority {
  static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  private static final String KEY_FILE = "ca-key.pem";
  private static final String BROWSER_FILE = "browser-ca.pem";
  private static final String ISSUED_FILE = "issued.tsv";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /** The longest validity that Apple's TLS clients accept. */
  private static final Duration NODE_VALIDITY = Duration.ofDays(825);

  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(2);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  /** A certificate or token that was issued under {@code name}. */
  public record Issued(BigInteger serial, String name) {}

  /** Opens an existing authority. */
  public CertificateAuthority(Path directory) throws IOException, GeneralSecurityException {
    this.directory = directory;
    certificate =
        Pem.parseCertificate(Files.readString(directory.resolve(Credentials.AUTHORITY_FILE)));
    key = Pem.parsePrivateKey(Files.readString(directory.resolve(KEY_FILE)));
  }

  /** Creates an authority in {@code directory}, which must not exist. */
  public static CertificateAuthority create(Path directory, String clusterId)
      throws IOException, GeneralSecurityException {
    Files.createDirectory(directory);
    KeyPair keys = generateKeyPair();
    var name = new X500Principal("CN=bordermine " + clusterId);
    byte[] encoded =
        startAuthority(name, keys.getPublic()).build(createSigner(keys.getPrivate())).getEncoded();
    FileDisk.replaceFile(
        directory.resolve(KEY_FILE),
        Pem.formatBlock(Pem.PRIVATE_KEY, keys.getPrivate().getEncoded()));
    FileDisk.replaceFile(
        directory.resolve(Credentials.AUTHORITY_FILE), Pem.formatBlock(Pem.CERTIFICATE, encoded));
    FileDisk.replaceFile(directory.resolve(ISSUED_FILE), "serial\tname\trole\ttime\n");
    var authority = new CertificateAuthority(directory);
    authority.writeRevocations(Set.of());
    return authority;
  }

  /**
   * Writes a certificate of this authority that is valid only for the servers of {@code hosts}. A
   * browser would trust the unconstrained one for every host name.
   */
  public void writeBrowserCertificate(Path targetDirectory, Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    byte[] encoded =
        startAuthority(certificate.getSubjectX500Principal(), certificate.getPublicKey())
            .addExtension(Extension.nameConstraints, true, createConstraints(hosts))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .build(createSigner(key))
            .getEncoded();
    FileDisk.replaceFile(
        targetDirectory.resolve(BROWSER_FILE),
        Pem.formatBlock(Pem.CERTIFICATE, encoded),
        Credentials.PUBLIC_PERMISSIONS);
  }

  private static NameConstraints createConstraints(Collection<String> hosts) {
    // A type of name without a permitted subtree is unconstrained. No server has these two.
    return new NameConstraints(
        Stream.concat(Stream.of("invalid", "0.0.0.0"), hosts.stream())
            .map(host -> IPAddress.isValidIPv4(host) ? host + "/32" : host)
            .map(host -> IPAddress.isValidIPv6(host) ? host + "/128" : host)
            .map(host ->
                host.contains("/")
                    ? new GeneralName(GeneralName.iPAddress, host)
                    : createHostName(host))
            .map(GeneralSubtree::new)
            .toArray(GeneralSubtree[]::new),
        null);
  }

  /** Writes a new key and certificate for {@code processId} into {@code credentialsDirectory}. */
  public void issueCertificate(
      Path credentialsDirectory, String processId, String host, NodeIdentity identity)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    List<GeneralName> names = new ArrayList<>(identity.toAlternativeNames());
    names.addFirst(createHostName(host));
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var issued =
        startCertificate(
                certificate.getSubjectX500Principal(),
                certificate.getPublicKey(),
                new X500Principal("OU=" + processId),
                keys.getPublic(),
                NODE_VALIDITY)
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(names.toArray(GeneralName[]::new)))
            .build(createSigner(key));
    recordIssued(issued.getSerialNumber(), processId, identity.role());
    FileDisk.replaceFile(
        Credentials.getKeyFile(credentialsDirectory, processId),
        Pem.formatBlock(Pem.CERTIFICATE, issued.getEncoded())
            + Pem.formatBlock(Pem.PRIVATE_KEY, keys.getPrivate().getEncoded()));
    copyPublicFiles(credentialsDirectory);
  }

  /** Returns whether {@link #issueCertificate} issued {@code issued} for {@code host}. */
  public static boolean namesHost(X509Certificate issued, String host)
      throws GeneralSecurityException {
    GeneralNames names =
        GeneralNames.fromExtensions(
            new JcaX509CertificateHolder(issued).getExtensions(), Extension.subjectAlternativeName);
    return List.of(names.getNames()).contains(createHostName(host));
  }

  private static GeneralName createHostName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
        host.toLowerCase(Locale.ROOT));
  }

  /** Copies the authority's certificate and its revocation list to {@code targetDirectory}. */
  public void copyPublicFiles(Path targetDirectory) throws IOException {
    for (String name : List.of(Credentials.AUTHORITY_FILE, Credentials.REVOCATIONS_FILE)) {
      FileDisk.replaceFile(
          targetDirectory.resolve(name),
          Files.readString(directory.resolve(name)),
          Credentials.PUBLIC_PERMISSIONS);
    }
  }

  /** Returns the text of a new token without sites and without expiry. */
  public String issueToken(String name, Token.Role role)
      throws IOException, GeneralSecurityException {
    return issueToken(name, role, Set.of(), null);
  }

  /** Returns the text of a new token. The parameters are those of {@link Token}. */
  public String issueToken(
      String name, Token.Role role, Set<String> sites, @Nullable Instant expiryTime)
      throws IOException, GeneralSecurityException {
    var token = new Token(role, sites, generateSerial(), expiryTime);
    recordIssued(token.serial(), name, role.toString());
    return token.sign(key);
  }

  /** Returns every credential, oldest first. */
  public List<Issued> listIssued() throws IOException {
    return Files.readAllLines(directory.resolve(ISSUED_FILE)).stream()
        .skip(1)
        .map(line -> line.split("\t", -1))
        .map(fields -> new Issued(new BigInteger(fields[0], 16), fields[1]))
        .toList();
  }

  /** Returns the claims of {@code text} if this authority signed it, whether revoked or not. */
  public Optional<Token> verifyToken(String text) {
    return Token.verify(text, certificate.getPublicKey());
  }

  public RevocationList readRevocations() throws IOException, GeneralSecurityException {
    return RevocationList.parse(
        Files.readAllBytes(directory.resolve(Credentials.REVOCATIONS_FILE)),
        certificate.getPublicKey());
  }

  /** Adds {@code serials} to the revocation list. */
  public void revokeSerials(Collection<BigInteger> serials)
      throws IOException, GeneralSecurityException {
    editRevocations(revoked -> revoked.addAll(serials));
  }

  /** Removes {@code serials} from the list. Nodes that have received them keep refusing them. */
  public void restoreSerials(Collection<BigInteger> serials)
      throws IOException, GeneralSecurityException {
    editRevocations(revoked -> serials.forEach(revoked::remove));
  }

  private void editRevocations(Consumer<Set<BigInteger>> edit)
      throws IOException, GeneralSecurityException {
    // Two concurrent commands would otherwise lose one's entries.
    try (var channel = FileChannel.open(directory.resolve(KEY_FILE), StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      Set<BigInteger> revoked = new TreeSet<>(readRevocations().serials());
      edit.accept(revoked);
      writeRevocations(revoked);
    }
  }

  private void writeRevocations(Set<BigInteger> serials)
      throws IOException, GeneralSecurityException {
    Date now = Date.from(Instant.now());
    var builder = new JcaX509v2CRLBuilder(certificate, now);
    serials.forEach(serial -> builder.addCRLEntry(serial, now, CRLReason.unspecified));
    FileDisk.replaceFile(
        directory.resolve(Credentials.REVOCATIONS_FILE),
        Pem.formatBlock(Pem.REVOCATION_LIST, builder.build(createSigner(key)).getEncoded()));
  }

  private void recordIssued(BigInteger serial, String name, String role) throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Files.writeString(
        directory.resolve(ISSUED_FILE),
        String.join("\t", serial.toString(16), name, role, now + "\n"),
        StandardOpenOption.APPEND,
        StandardOpenOption.DSYNC);
  }

  private static X509v3CertificateBuilder startAuthority(X500Principal name, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    return startCertificate(name, publicKey, name, publicKey, AUTHORITY_VALIDITY)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
        .addExtension(
            Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer,
      PublicKey issuerKey,
      X500Principal subject,
      PublicKey subjectKey,
      Duration validity)
      throws IOException, GeneralSecurityException {
    Instant start = Instant.now().minus(CLOCK_TOLERANCE);
    Date end = Date.from(start.plus(validity));
    var extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            issuer, generateSerial(), Date.from(start), end, subject, subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKey));
  }

  private static BigInteger generateSerial() {
    return new BigInteger(63, RANDOM).setBit(62);
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static ContentSigner createSigner(PrivateKey key) throws GeneralSecurityException {
    try {
      return new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
