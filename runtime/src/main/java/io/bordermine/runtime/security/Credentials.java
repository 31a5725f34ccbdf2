package io.bordermine.runtime.security;

import io.bordermine.core.RevocationChecker;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRLException;
import java.security.cert.CertificateParsingException;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The key of one process, and what it needs to verify peers and tokens. Thread-safe. */
public final class Credentials {
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String REVOCATIONS_FILE = "revoked.pem";
  public static final String CLOCK_REMEDY = "correct the clock or renew the certificate";

  /** Clients of other users read the authority's certificate and the revocation list. */
  static final String PUBLIC_PERMISSIONS = "rw-r--r--";

  private static final int RELOADS_BEFORE_REPAIR = 15;
  private static final int MAX_CACHED_TOKEN_COUNT = 1000;
  private static final Logger LOGGER = LoggerFactory.getLogger(Credentials.class);

  private final String processId;
  private final Path keyFile;
  private final Path revocationsFile;

  /** The list that this process has last had. Only it writes the file, so no copy truncates it. */
  private final Path loadedListFile;

  private final X509Certificate authority;
  private final ReplaceableKeyManager keyManager = new ReplaceableKeyManager();

  /** Saves a signature check for each request. */
  private final Map<String, VerifiedToken> verifiedTokens = new ConcurrentHashMap<>();

  private volatile RevocationList revocations;
  private volatile SSLContext acceptingSslContext;
  private volatile SSLContext sslContext;
  private int storedRevocationCount = -1;
  private byte[] lastFileContent = new byte[0];
  private long unchangedReloadCount = -1;

  public Credentials(Path directory, String processId)
      throws IOException, GeneralSecurityException {
    this.processId = processId;
    keyFile = getKeyFile(directory, processId);
    revocationsFile = directory.resolve(REVOCATIONS_FILE);
    loadedListFile = directory.resolve(processId + ".loaded-revocations");
    authority = Pem.parseCertificate(Files.readString(directory.resolve(AUTHORITY_FILE)));
    revocations = readRevocations();
    installKey(Files.readString(keyFile));
    sslContext = createSslContext(true);
    acceptingSslContext = createSslContext(false);
  }

  private RevocationList readRevocations() throws IOException, GeneralSecurityException {
    try {
      return RevocationList.parse(Files.readAllBytes(revocationsFile), authority.getPublicKey());
    } catch (GeneralSecurityException e) {
      // An interrupted copy is malformed. The list of another authority is not.
      if (e instanceof CRLException && Files.exists(loadedListFile)) {
        LOGGER.warn(
            "{} is malformed, so using {}; repeat its copy", revocationsFile, loadedListFile);
        return RevocationList.parse(Files.readAllBytes(loadedListFile), authority.getPublicKey());
      }
      throw new GeneralSecurityException(
          "%s is invalid, so copy that of a coordinator: %s"
              .formatted(revocationsFile, e.getMessage()),
          e);
    }
  }

  /** Returns the file that holds both the key and the certificate, so one rename replaces them. */
  public static Path getKeyFile(Path directory, String processId) {
    return directory.resolve(processId + ".pem");
  }

  public static X509Certificate readCertificate(Path file)
      throws IOException, GeneralSecurityException {
    return Pem.parseCertificate(Files.readString(file));
  }

  /** Adopts a replaced key or revocation file, and stores a newer list that a peer has sent. */
  public void reloadFiles() throws IOException, GeneralSecurityException {
    try {
      reloadKey();
    } finally {
      // A partly copied key file must not delay a revocation.
      try {
        reloadRevocations();
      } finally {
        storeLoadedList();
      }
    }
  }

  private void storeLoadedList() throws IOException {
    RevocationList current = revocations;
    if (current.size() != storedRevocationCount) {
      FileDisk.replaceFile(loadedListFile, current.formatPem(), PUBLIC_PERMISSIONS);
      storedRevocationCount = current.size();
    }
  }

  private void reloadRevocations() throws IOException, GeneralSecurityException {
    byte[] content = Files.readAllBytes(revocationsFile);
    unchangedReloadCount = Arrays.equals(content, lastFileContent) ? unchangedReloadCount + 1 : 0;
    lastFileContent = content;
    try {
      if (offerRevocations(content).size() == revocations.size()) {
        return;
      }
    } catch (CRLException malformed) {
      // Replacing the file during a copy would lose the new list.
      if (unchangedReloadCount < RELOADS_BEFORE_REPAIR) {
        throw malformed;
      }
      LOGGER.warn(
          "replacing the malformed {} by the loaded list; repeat its copy", revocationsFile);
    }
    FileDisk.replaceFile(revocationsFile, revocations.formatPem(), PUBLIC_PERMISSIONS);
  }

  private void reloadKey() throws IOException, GeneralSecurityException {
    String keyText = Files.readString(keyFile);
    if (!Pem.parseCertificate(keyText).equals(getCertificate())) {
      installKey(keyText);
      sslContext = createSslContext(true);
      acceptingSslContext = createSslContext(false);
      LOGGER.info("loaded certificate {}", getCertificate().getSerialNumber().toString(16));
    }
  }

  /** Verifies a revocation list, adds its entries to those of this process, and returns it. */
  public synchronized RevocationList offerRevocations(byte[] encoded)
      throws GeneralSecurityException {
    RevocationList offered = RevocationList.parse(encoded, authority.getPublicKey());
    if (!revocations.serials().containsAll(offered.serials())) {
      revocations = revocations.mergeWith(offered);
      sslContext = createSslContext(true);
      LOGGER.info("loaded a revocation list with {} entries", revocations.size());
    }
    return offered;
  }

  public RevocationList getRevocations() {
    return revocations;
  }

  /**
   * Returns the claims of {@code text} unless it is malformed, foreign or revoked. The caller
   * checks the expiry.
   */
  public Optional<Token> verifyToken(String text) {
    Optional<VerifiedToken> token = Optional.ofNullable(verifiedTokens.get(text));
    if (token.isEmpty()) {
      token = VerifiedToken.parseText(text, authority);
      token.ifPresent(verified -> cacheToken(text, verified));
    }
    return token
        .filter(verified -> verified.isTrusted(revocations, Instant.now()))
        .map(VerifiedToken::claims);
  }

  /** Each command of an administrator brings a new site token. */
  private void cacheToken(String text, VerifiedToken token) {
    if (verifiedTokens.size() >= MAX_CACHED_TOKEN_COUNT) {
      verifiedTokens.clear();
    }
    verifiedTokens.put(text, token);
  }

  /** Returns the text of a site token. Nodes accept it only if this process is a coordinator. */
  public String signSiteToken(Token claims) throws GeneralSecurityException {
    return keyManager.signSiteToken(claims);
  }

  /** Returns the sites that the own certificate names. */
  public Set<String> getSites() throws CertificateParsingException {
    return NodeIdentity.fromCertificate(getCertificate()).sites();
  }

  /**
   * Returns a context that always presents the newest key. Every change of credentials creates a
   * new one, because a session resumed from an older context would skip the certificate checks.
   */
  public SSLContext getSslContext() {
    return sslContext;
  }

  /**
   * Returns a context whose handshake also accepts a revoked client, which may need the revocation
   * list. The caller must check the client's certificate against {@link #getRevocations}.
   */
  public SSLContext getAcceptingSslContext() {
    return acceptingSslContext;
  }

  public X509Certificate getCertificate() {
    return keyManager.getCertificate();
  }

  public String getProcessId() {
    return processId;
  }

  /** Returns a description if the own certificate is not valid by the clock of this host. */
  public Optional<String> findClockProblem() {
    Instant now = Instant.now();
    Instant start = getCertificate().getNotBefore().toInstant();
    Instant end = getCertificate().getNotAfter().toInstant();
    return now.isBefore(start) || now.isAfter(end)
        ? Optional.of(
            "the clock shows %s, but the certificate is valid from %s to %s; %s"
                .formatted(now.truncatedTo(ChronoUnit.SECONDS), start, end, CLOCK_REMEDY))
        : Optional.empty();
  }

  private TrustManager createTrustManager(boolean refuseRevoked) throws GeneralSecurityException {
    return RevocationChecker.createTrustManager(
        Set.of(new TrustAnchor(authority, null)),
        certificate -> refuseRevoked && revocations.contains(certificate.getSerialNumber()));
  }

  private void installKey(String keyText) throws IOException, GeneralSecurityException {
    X509Certificate certificate = Pem.parseCertificate(keyText);
    if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
      throw new GeneralSecurityException(keyFile + " belongs to another cluster");
    }
    keyManager.replaceKey(Pem.parsePrivateKey(keyText), certificate);
  }

  private SSLContext createSslContext(boolean refuseRevoked) throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        new KeyManager[] {keyManager},
        new TrustManager[] {createTrustManager(refuseRevoked)},
        null);
    return context;
  }
}
