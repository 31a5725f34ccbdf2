package io.bordermine.cli.cluster;

import static io.bordermine.core.Validation.checkArgument;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Token;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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
        defaultValue = "",
        description = "The site of an ingestion token.")
    private String site;

    @Override
    void updateDeployment(Deployment deployment) throws IOException, GeneralSecurityException {
      Validation.checkIdentifier("NAME", name);
      checkArgument(
          deployment.getCluster().processes().stream().noneMatch(other -> other.id().equals(name)),
          "NAME is " + name + ", which is the id of a process");
      checkArgument(
          role == Token.Role.INGESTION
              ? deployment.getCluster().sites().stream().anyMatch(other -> other.id().equals(site))
              : site.isEmpty(),
          "--site is '" + site + "', expected a site id with --role ingestion and none otherwise");
      System.out.println(deployment.issueToken(name, role, site));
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
      deployment.getAuthority().revokeSerials(serials);
      System.out.println(deployment.publishRevocations());
      System.err.printf(
          "Listed %d credentials as revoked. To apply the list, copy it into credentials/ on a"
              + " coordinator, which forwards it to all nodes.%n",
          serials.size());
    }
  }
}
