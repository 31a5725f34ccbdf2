package io.bordermine.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;

/**
 * The claims of a bearer token, whose text is {@code bm1.ROLE.SITE.SERIAL.SIGNATURE}. Only the
 * signature is secret.
 *
 * @param site the site of an ingestion token; otherwise empty
 */
public record Token(Role role, String site, BigInteger serial) {
  private static final String FORMAT_VERSION = "bm1";

  /** What the bearer may do. */
  public enum Role {
    MONITORING,
    ANALYST,
    INGESTION,
    ADMINISTRATOR;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  String sign(PrivateKey authorityKey) throws GeneralSecurityException {
    String claims = String.join(".", FORMAT_VERSION, role.toString(), site, serial.toString(16));
    Signature signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
    signature.initSign(authorityKey);
    signature.update(claims.getBytes(UTF_8));
    return claims + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(signature.sign());
  }

  /** Returns the claims of {@code text} if the authority signed it. */
  static Optional<Token> verify(String text, PublicKey authorityKey) {
    String[] fields = text.split("\\.", -1);
    if (fields.length != 5 || !fields[0].equals(FORMAT_VERSION)) {
      return Optional.empty();
    }
    try {
      Signature signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
      signature.initVerify(authorityKey);
      signature.update(text.substring(0, text.lastIndexOf('.')).getBytes(UTF_8));
      if (!signature.verify(Base64.getUrlDecoder().decode(fields[4]))) {
        return Optional.empty();
      }
      Role role = Role.valueOf(fields[1].toUpperCase(Locale.ROOT));
      return Optional.of(new Token(role, fields[2], new BigInteger(fields[3], 16)));
    } catch (GeneralSecurityException | IllegalArgumentException malformed) {
      return Optional.empty();
    }
  }
}
