package io.bordermine.runtime.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SiteTokenTest {
  private static final Token ADMINISTRATOR =
      new Token(Token.Role.ADMINISTRATOR, Set.of(), BigInteger.TEN, Instant.ofEpochSecond(1 << 30));
  private static final Token RESTRICTED = ADMINISTRATOR.restrictToSite("north");

  private final Path directory;
  private final CertificateAuthority authority;
  private final Credentials coordinator;
  private final Credentials site;

  SiteTokenTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    authority = CertificateAuthority.create(directory.resolve("authority"), "cluster");
    coordinator = createCredentials(authority, "leader", "coordinator");
    site = createCredentials(authority, "node", "site");
  }

  private Credentials createCredentials(CertificateAuthority issuer, String id, String role)
      throws Exception {
    issuer.issueCertificate(
        directory.resolve(id), id, "localhost", new NodeIdentity(role, Set.of()));
    return new Credentials(directory.resolve(id), id);
  }

  @Test
  void keepsTheSerialNumberAndTheExpiry() throws Exception {
    var expected =
        new Token(
            Token.Role.SITE_ADMINISTRATOR,
            Set.of("north"),
            BigInteger.TEN,
            ADMINISTRATOR.expiryTime());
    assertEquals(Optional.of(expected), site.verifyToken(coordinator.signSiteToken(RESTRICTED)));
  }

  @Test
  void onlyACoordinatorOfTheClusterSignsAndOnlyForOneSite() throws Exception {
    var otherAuthority = CertificateAuthority.create(directory.resolve("other"), "cluster");
    String valid = coordinator.signSiteToken(RESTRICTED);
    String ofSite = site.signSiteToken(RESTRICTED);
    for (String text :
        List.of(
            ofSite,
            ofSite.substring(0, ofSite.indexOf('~')) + valid.substring(valid.indexOf('~')),
            createCredentials(otherAuthority, "foreign", "coordinator").signSiteToken(RESTRICTED),
            coordinator.signSiteToken(ADMINISTRATOR),
            coordinator.signSiteToken(
                new Token(Token.Role.ADMINISTRATOR, Set.of("north"), BigInteger.TEN, null)),
            coordinator.signSiteToken(
                new Token(Token.Role.INGESTION, Set.of("north", "south"), BigInteger.TEN, null)),
            valid.replace(".north.", ".south."),
            valid.substring(0, valid.indexOf('~')),
            valid.substring(0, valid.indexOf('~') + 1),
            valid.substring(0, valid.length() - 40))) {
      assertEquals(Optional.empty(), site.verifyToken(text), text);
    }
  }
}
