package io.bordermine.cli.cluster;

import static io.bordermine.core.Validation.checkArgument;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Token;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change credentials. Each prints the files it wrote, and never a secret. */
abstract class CredentialCommands implements Callable<Integer> {
  @Option(
      names = "--deployment-dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory that 'cluster init' wrote.")
  private Path deploymentDirectory;

  abstract void updateDeployment(Deployment deployment)
      throws IOException, GeneralSecurityException;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    // A wrong path is refused before the lock creates it.
    var _ = new Deployment(deploymentDirectory);
    try (var _ = ConfigurationLock.acquireLock(deploymentDirectory)) {
      updateDeployment(new Deployment(deploymentDirectory));
    }
    return 0;
  }

  @Command(name = "issue-token", description = "Issues a token, which is valid at once.")
  static final class IssueToken extends CredentialCommands {
    /** Half of the limit of a request's URL and headers. */
    private static final int MAX_SITE_LIST_LENGTH = 16_384;

    private static final Pattern LIFETIME_PATTERN = Pattern.compile("([1-9][0-9]{0,7})([smhd])");

    @Parameters(paramLabel = "NAME", description = "The holder, by which it can be revoked.")
    private String name;

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        required = true,
        description = "${COMPLETION-CANDIDATES}.")
    private Token.Role role;

    @Option(
        names = "--site",
        paramLabel = "SITE",
        split = ",",
        description = "The sites of an ingestion or site-administrator token. Repeatable.")
    private Set<String> sites = new LinkedHashSet<>();

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "Such as 90d, 12h, 30m or 45s. Default: valid until it is revoked.")
    private @Nullable String lifetime;

    @Override
    void updateDeployment(Deployment deployment) throws IOException, GeneralSecurityException {
      Validation.checkIdentifier("NAME", name);
      checkArgument(
          deployment.getCluster().processes().stream().noneMatch(other -> other.id().equals(name)),
          "NAME is " + name + ", which is the id of a process");
      checkSites(deployment.getCluster());
      Instant expiryTime = lifetime == null ? null : computeExpiryTime(lifetime);
      System.out.println(deployment.issueToken(name, role, sites, expiryTime));
      if (expiryTime != null) {
        System.err.println("The token expires at " + expiryTime + ".");
      }
    }

    private void checkSites(ClusterConfiguration cluster) {
      checkArgument(
          role.hasSites() != sites.isEmpty(),
          "--role ingestion needs --site, as does site-administrator, and the other roles take none");
      List<String> siteIds = cluster.sites().stream().map(SiteConfiguration::id).toList();
      for (String site : sites) {
        checkArgument(siteIds.contains(site), "--site is '" + site + "', which is no site id");
      }
      int length = String.join(",", sites).length();
      checkArgument(
          length <= MAX_SITE_LIST_LENGTH,
          "the ids of --site have %d characters, expected at most %d; issue several tokens"
              .formatted(length, MAX_SITE_LIST_LENGTH));
    }

    /** Rounds up to a whole second, so that the token is valid for at least {@code lifetime}. */
    private static Instant computeExpiryTime(String lifetime) {
      Matcher matcher = LIFETIME_PATTERN.matcher(lifetime);
      checkArgument(
          matcher.matches(),
          "--expires-in is '" + lifetime + "', expected a positive integer with s, m, h or d");
      ChronoUnit unit =
          switch (matcher.group(2)) {
            case "s" -> ChronoUnit.SECONDS;
            case "m" -> ChronoUnit.MINUTES;
            case "h" -> ChronoUnit.HOURS;
            default -> ChronoUnit.DAYS;
          };
      Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
      return start.plus(Long.parseLong(matcher.group(1)), unit);
    }
  }

  @Command(
      name = "renew-certificate",
      description = "Writes new keys and certificates into the bundles of the given processes.")
  static final class RenewCertificate extends CredentialCommands {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "Process ids.")
    private List<String> processIds;

    @Override
    void updateDeployment(Deployment deployment) throws IOException, GeneralSecurityException {
      for (ProcessConfiguration process :
          processIds.stream().map(deployment.getCluster()::getProcess).toList()) {
        System.out.println(deployment.issueCertificate(process));
      }
    }
  }

  @Command(name = "revoke", description = "Adds tokens or certificates to the revocation list.")
  static final class Revoke extends CredentialCommands {
    @Parameters(
        paramLabel = "NAME",
        arity = "1..*",
        description = "Token names, process ids or serial numbers, as in authority/issued.tsv.")
    private List<String> names;

    @Option(names = "--keep-newest", description = "Keep the newest credential of each name.")
    private boolean keepNewest;

    @Option(
        names = "--unlisted",
        description = "Also accept serial numbers that a restored authority/issued.tsv lacks.")
    private boolean acceptUnlisted;

    @Override
    void updateDeployment(Deployment deployment) throws IOException, GeneralSecurityException {
      List<CertificateAuthority.Issued> issued = deployment.getAuthority().listIssued();
      List<BigInteger> serials = new ArrayList<>();
      for (String name : names) {
        List<BigInteger> matches =
            issued.stream()
                .filter(entry -> List.of(entry.name(), entry.serial().toString(16)).contains(name))
                .map(CertificateAuthority.Issued::serial)
                .toList();
        // Without the option, a mistyped serial number would pass for a revocation.
        if (matches.isEmpty() && acceptUnlisted && name.matches("[0-9a-fA-F]{16}")) {
          serials.add(new BigInteger(name, 16));
          continue;
        }
        checkArgument(
            !matches.isEmpty(),
            "no credential has the name or serial number "
                + name
                + "; if the directory was restored from an earlier backup, pass the serial number and --unlisted");
        boolean isSerialNumber = matches.getLast().toString(16).equals(name);
        serials.addAll(
            matches.subList(0, matches.size() - (keepNewest && !isSerialNumber ? 1 : 0)));
      }
      deployment.revokeSerials(serials);
      System.out.println(deployment.publishRevocations());
      System.err.printf(
          "Listed %d credentials as revoked. To apply the list, copy it into credentials/ on a"
              + " coordinator, which forwards it to all nodes.%n",
          serials.size());
    }
  }
}
