package io.bordermine.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a bearer token, whose text is {@code bm1.ROLE.SITES.SERIAL[.EXPIRY].SIGNATURE}.
 * Only the signature is secret.
 *
 * @param sites empty unless the role {@linkplain Role#hasSites has sites}
 * @param expiryTime the first instant at which the token is invalid, in whole seconds; null if it
 *     does not expire
 */
public record Token(Role role, Set<String> sites, BigInteger serial, @Nullable Instant expiryTime) {
  private static final String FORMAT_VERSION = "bm1";

  /** Valid in a bearer token (RFC 6750), and invalid in a site id. */
  private static final String SITE_SEPARATOR = "+";

  public Token {
    sites = Set.copyOf(sites);
  }

  /** Creates the claims of a token without sites and without expiry. */
  public Token(Role role, BigInteger serial) {
    this(role, Set.of(), serial, null);
  }

  public boolean isExpired(Instant now) {
    return expiryTime != null && !now.isBefore(expiryTime);
  }

  /** Returns these claims for {@code site} alone. They keep the serial number and the expiry. */
  public Token restrictToSite(String site) {
    return new Token(
        role == Role.ADMINISTRATOR ? Role.SITE_ADMINISTRATOR : role,
        Set.of(site),
        serial,
        expiryTime);
  }

  /** What the bearer may do. */
  public enum Role {
    MONITORING,
    ANALYST,
    /** An analyst whose counts are not masked. */
    TRUSTED,
    INGESTION,
    CATALOG,
    /** An administrator at the token's sites, without access to a coordinator. */
    SITE_ADMINISTRATOR,
    ADMINISTRATOR;

    public boolean hasSites() {
      return this == INGESTION || this == SITE_ADMINISTRATOR;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  String sign(PrivateKey key) throws GeneralSecurityException {
    String siteField = String.join(SITE_SEPARATOR, new TreeSet<>(sites));
    String claims =
        String.join(".", FORMAT_VERSION, role.toString(), siteField, serial.toString(16))
            + (expiryTime == null ? "" : "." + expiryTime.getEpochSecond());
    Signature signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
    signature.initSign(key);
    signature.update(claims.getBytes(UTF_8));
    return claims + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(signature.sign());
  }

  /** Returns the claims of {@code text} if the owner of {@code key} signed it. */
  static Optional<Token> verify(String text, PublicKey key) {
    String[] fields = text.split("\\.", -1);
    boolean hasExpiry = fields.length == 6;
    if ((fields.length != 5 && !hasExpiry) || !fields[0].equals(FORMAT_VERSION)) {
      return Optional.empty();
    }
    try {
      Signature signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
      signature.initVerify(key);
      signature.update(text.substring(0, text.lastIndexOf('.')).getBytes(UTF_8));
      if (!signature.verify(Base64.getUrlDecoder().decode(fields[fields.length - 1]))) {
        return Optional.empty();
      }
      Role role = Role.valueOf(fields[1].toUpperCase(Locale.ROOT).replace('-', '_'));
      Set<String> sites =
          fields[2].isEmpty()
              ? Set.of()
              : Set.of(fields[2].split(Pattern.quote(SITE_SEPARATOR), -1));
      Instant expiryTime = hasExpiry ? Instant.ofEpochSecond(Long.parseLong(fields[4])) : null;
      return Optional.of(new Token(role, sites, new BigInteger(fields[3], 16), expiryTime));
    } catch (GeneralSecurityException | IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }
}
