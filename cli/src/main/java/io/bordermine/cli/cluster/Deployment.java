package io.bordermine.cli.cluster;

import io.bordermine.cli.cluster.AutomaticRevocations.Holder;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.node.configuration.Role;
import io.bordermine.node.configuration.SiteConfiguration;
import io.bordermine.node.configuration.StrictJson;
import io.bordermine.node.process.JvmOptions;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.bordermine.runtime.security.RevocationList;
import io.bordermine.runtime.security.Token;
import io.bordermine.runtime.system.FileDisk;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory that {@code cluster init} writes: the authority, the tokens and the bundles. */
final class Deployment {
  static final String CREDENTIALS_DIRECTORY = "credentials";
  private static final String AUTHORITY_DIRECTORY = "authority";
  private static final String SYSTEMD_UNIT = "bordermine@.service";

  private final Path directory;
  private final ClusterConfiguration cluster;
  private final CertificateAuthority authority;

  /** Opens an existing deployment. */
  Deployment(Path directory) throws IOException, GeneralSecurityException {
    this.directory = directory;
    cluster = ClusterConfiguration.readFile(directory.resolve(ClusterConfiguration.FILE_NAME));
    authority = new CertificateAuthority(directory.resolve(AUTHORITY_DIRECTORY));
  }

  /** Creates or updates a deployment. What stays in the host list keeps its credentials. */
  static void writeDirectory(Path directory, ClusterConfiguration cluster)
      throws IOException, GeneralSecurityException {
    Path file = directory.resolve(ClusterConfiguration.FILE_NAME);
    if (Files.exists(file)) {
      // This fails in a directory of another kind, and leaves its file unchanged.
      new Deployment(directory).prepareUpdate(cluster);
    } else {
      Path authorityDirectory = Files.createDirectories(directory).resolve(AUTHORITY_DIRECTORY);
      Validation.checkArgument(
          !Files.exists(authorityDirectory),
          ("%s exists without %s. If the first 'cluster init' was interrupted, delete it and repeat"
                  + " the command. Otherwise copy that file back from a coordinator's bundle")
              .formatted(authorityDirectory, file));
      CertificateAuthority.create(authorityDirectory, cluster.clusterId());
    }
    StrictJson.writeFile(file, cluster);
    new Deployment(directory).writeDerivedFiles();
  }

  /**
   * Deletes the keys of the processes that return to a host with {@code next}, and the revoked
   * tokens of the sites that return, so that they get new ones. An old key may be revoked, now or
   * by {@code --keep-newest}. What stayed and was revoked on purpose gets no replacement.
   */
  private void prepareUpdate(ClusterConfiguration next)
      throws IOException, GeneralSecurityException {
    FormerSites.recordRemovals(directory, cluster, next);
    RevocationList revocations = authority.readRevocations();
    for (ProcessConfiguration process : next.processes()) {
      if (!cluster.processes().contains(process)) {
        Path credentials = getBundle(process.getHost()).resolve(CREDENTIALS_DIRECTORY);
        Files.deleteIfExists(Credentials.getKeyFile(credentials, process.id()));
      }
    }
    List<String> siteIds = cluster.sites().stream().map(SiteConfiguration::id).toList();
    for (SiteConfiguration site : next.sites()) {
      Path file = getTokenFile("ingestion-" + site.id());
      if (!siteIds.contains(site.id())
          && Files.exists(file)
          && authority
              .verifyToken(Files.readString(file).strip())
              .filter(token -> !revocations.contains(token.serial()))
              .isEmpty()) {
        Files.delete(file);
      }
    }
    revokeDepartures(next);
  }

  private void revokeDepartures(ClusterConfiguration next)
      throws IOException, GeneralSecurityException {
    Set<Holder> listed = collectHolders(next);
    Set<Holder> departed = collectHolders(cluster);
    departed.removeAll(listed);
    AutomaticRevocations revocations = readAutomaticRevocations();
    revocations.revokeHolders(departed);
    List<String> returned = revocations.restoreHolders(listed);
    if (!departed.isEmpty()) {
      System.err.printf(
          "These have left the host list, and lose their access once any bundle is copied: %s. If that is a mistake, first run this command with the correct list.%n",
          departed);
    }
    if (!returned.isEmpty()) {
      System.err.printf(
          "These have returned to the host list: %s. If a bundle was copied in between, they need their new bundles and tokens.%n",
          returned);
    }
  }

  private static Set<Holder> collectHolders(ClusterConfiguration cluster) {
    return Stream.concat(
            cluster.processes().stream()
                .map(process -> new Holder(process.id(), process.getHost())),
            cluster.sites().stream().map(site -> new Holder("ingestion-" + site.id(), "")))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private AutomaticRevocations readAutomaticRevocations() {
    return new AutomaticRevocations(authority, directory.resolve(AUTHORITY_DIRECTORY));
  }

  /** Adds {@code serials} to the revocation list for good. */
  void revokeSerials(List<BigInteger> serials) throws IOException, GeneralSecurityException {
    readAutomaticRevocations().forgetSerials(serials);
    authority.revokeSerials(serials);
  }

  ClusterConfiguration getCluster() {
    return cluster;
  }

  CertificateAuthority getAuthority() {
    return authority;
  }

  /** Writes a new token to {@code tokens/NAME.token} and returns that file. */
  Path issueToken(String name, Token.Role role, Set<String> sites, @Nullable Instant expiryTime)
      throws IOException, GeneralSecurityException {
    Path file = getTokenFile(name);
    FileDisk.replaceFile(file, authority.issueToken(name, role, sites, expiryTime) + "\n");
    return file;
  }

  /** Writes a new key and certificate into the bundle of {@code process} and returns that file. */
  Path issueCertificate(ProcessConfiguration process) throws IOException, GeneralSecurityException {
    String host = process.getHost();
    Path credentials = getBundle(host).resolve(CREDENTIALS_DIRECTORY);
    authority.issueCertificate(credentials, process.id(), host, createIdentity(cluster, process));
    return Credentials.getKeyFile(credentials, process.id());
  }

  /** Copies the revocation list into every bundle and returns one copy. */
  Path publishRevocations() throws IOException {
    for (String host : groupProcessesByHost().keySet()) {
      authority.copyPublicFiles(getBundle(host).resolve(CREDENTIALS_DIRECTORY));
    }
    authority.copyPublicFiles(directory.resolve(CREDENTIALS_DIRECTORY));
    return directory.resolve(CREDENTIALS_DIRECTORY, Credentials.REVOCATIONS_FILE);
  }

  private void writeDerivedFiles() throws IOException, GeneralSecurityException {
    for (var host : groupProcessesByHost().entrySet()) {
      writeBundle(getBundle(host.getKey()), host.getValue());
    }
    var _ = publishRevocations();
    authority.writeBrowserCertificate(
        directory.resolve(CREDENTIALS_DIRECTORY),
        cluster.listProcesses(Role.COORDINATOR).stream()
            .map(ProcessConfiguration::getHost)
            .distinct()
            .toList());
    for (Token.Role role :
        List.of(Token.Role.ADMINISTRATOR, Token.Role.ANALYST, Token.Role.MONITORING)) {
      issueTokenIfAbsent(role.toString(), role, Set.of());
    }
    for (SiteConfiguration site : cluster.sites()) {
      issueTokenIfAbsent("ingestion-" + site.id(), Token.Role.INGESTION, Set.of(site.id()));
    }
    StrictJson.writeFile(
        directory.resolve("prometheus-targets.json"),
        cluster.processes().stream().map(Deployment::createScrapeTarget).toList());
  }

  private static Map<String, Object> createScrapeTarget(ProcessConfiguration process) {
    return Map.of(
        "targets", List.of(process.url().getAuthority()),
        "labels", Map.of("process", process.id(), "role", process.role()));
  }

  private void writeBundle(Path bundle, List<ProcessConfiguration> hostProcesses)
      throws IOException, GeneralSecurityException {
    ClusterConfiguration view = selectView(hostProcesses);
    StrictJson.writeFile(bundle.resolve(ClusterConfiguration.FILE_NAME), view);
    JvmOptions.writeForHost(bundle, view, hostProcesses);
    try (InputStream unit = Deployment.class.getResourceAsStream(SYSTEMD_UNIT)) {
      Files.write(bundle.resolve(SYSTEMD_UNIT), unit.readAllBytes());
    }
    for (ProcessConfiguration process : hostProcesses) {
      if (!hasCertificate(bundle, process.id(), createIdentity(view, process))) {
        issueCertificate(process);
      }
    }
  }

  private static boolean hasCertificate(Path bundle, String processId, NodeIdentity expected)
      throws IOException, GeneralSecurityException {
    Path file = Credentials.getKeyFile(bundle.resolve(CREDENTIALS_DIRECTORY), processId);
    return Files.exists(file)
        && NodeIdentity.fromCertificate(Credentials.readCertificate(file)).equals(expected);
  }

  /** Only coordinators list all sites, so a new site does not change the other sites' bundles. */
  private ClusterConfiguration selectView(List<ProcessConfiguration> hostProcesses) {
    if (hostProcesses.stream().anyMatch(process -> process.role() == Role.COORDINATOR)) {
      return cluster;
    }
    Set<String> localIds =
        hostProcesses.stream().map(ProcessConfiguration::id).collect(Collectors.toSet());
    List<SiteConfiguration> sites =
        cluster.sites().stream()
            .filter(site -> !Collections.disjoint(localIds, site.getProcessIds()))
            .toList();
    Set<String> peerIds =
        sites.stream().flatMap(site -> site.getProcessIds().stream()).collect(Collectors.toSet());
    return cluster.withTopology(
        cluster.processes().stream()
            .filter(process -> process.role() != Role.SITE || peerIds.contains(process.id()))
            .toList(),
        sites);
  }

  private static NodeIdentity createIdentity(
      ClusterConfiguration cluster, ProcessConfiguration process) {
    return new NodeIdentity(
        process.role().toString(), Set.copyOf(cluster.listHostedSiteIds(process.id())));
  }

  private void issueTokenIfAbsent(String name, Token.Role role, Set<String> sites)
      throws IOException, GeneralSecurityException {
    if (!Files.exists(getTokenFile(name))) {
      issueToken(name, role, sites, null);
    }
  }

  private Map<String, List<ProcessConfiguration>> groupProcessesByHost() {
    return cluster.processes().stream()
        .collect(Collectors.groupingBy(ProcessConfiguration::getHost));
  }

  private Path getBundle(String host) {
    return directory.resolve("hosts", host);
  }

  private Path getTokenFile(String name) {
    return directory.resolve("tokens", name + ".token");
  }
}
