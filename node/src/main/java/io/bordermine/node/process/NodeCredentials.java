package io.bordermine.node.process;

import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ProcessConfiguration;
import io.bordermine.runtime.security.CertificateAuthority;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.NodeIdentity;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the credentials of a process and follows changes to their files. */
final class NodeCredentials implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCredentials.class);
  private static final int RELOAD_SECONDS = 2;

  private final Credentials credentials;
  private String lastFailure = "";

  private NodeCredentials(Credentials credentials) {
    this.credentials = credentials;
  }

  static Credentials loadCredentials(
      Path directory, ProcessConfiguration process, List<String> sites) {
    try {
      var credentials = new Credentials(directory, process.id());
      NodeIdentity identity = NodeIdentity.fromCertificate(credentials.getCertificate());
      Validation.checkArgument(
          identity.role().equals(process.role().toString()) && identity.sites().containsAll(sites),
          "the certificate of %s has role %s and sites %s, expected %s and %s"
              .formatted(process.id(), identity.role(), identity.sites(), process.role(), sites));
      // A former host keeps its old key, and would otherwise pass for the node on the new host.
      Validation.checkArgument(
          CertificateAuthority.namesHost(credentials.getCertificate(), process.getHost()),
          "cluster.json has %s on host %s, but its certificate in %s is for another host"
              .formatted(process.id(), process.getHost(), directory));
      return credentials;
    } catch (IOException | GeneralSecurityException e) {
      throw Validation.createError("cannot load the credentials in " + directory + ": " + e);
    }
  }

  static Credentials loadAndWatch(
      Path directory, ProcessConfiguration process, List<String> sites, MeterRegistry metrics) {
    Credentials credentials = loadCredentials(directory, process, sites);
    metrics.gauge(
        "bordermine.certificate.expiry.timestamp.seconds",
        credentials,
        current -> current.getCertificate().getNotAfter().toInstant().getEpochSecond());
    metrics.gauge(
        "bordermine.revoked.credentials", credentials, current -> current.getRevocations().size());
    var _ =
        Executors.newScheduledThreadPool(
                1, Thread.ofPlatform().name("credentials").daemon().factory())
            .scheduleWithFixedDelay(
                new NodeCredentials(credentials), 0, RELOAD_SECONDS, TimeUnit.SECONDS);
    return credentials;
  }

  @Override
  public void run() {
    try {
      credentials.reloadFiles();
      lastFailure = "";
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      // A file may be only partly copied.
      if (!lastFailure.equals(e.toString())) {
        lastFailure = e.toString();
        LOGGER.warn("keeping the loaded credentials, because reloading failed: {}", lastFailure);
      }
    }
  }
}
