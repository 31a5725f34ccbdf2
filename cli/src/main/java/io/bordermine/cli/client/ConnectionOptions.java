package io.bordermine.cli.client;

import io.bordermine.client.ApiRequest;
import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.client.ClusterFile;
import io.bordermine.core.Validation;
import io.bordermine.node.configuration.ClusterConfiguration;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The options that locate a cluster. A token is never an argument: process lists show those. */
public final class ConnectionOptions {
  @Option(
      names = "--cluster",
      paramLabel = "PATH",
      defaultValue = "${env:BORDERMINE_CLUSTER}",
      description = "cluster.json or its directory. Default: BORDERMINE_CLUSTER.")
  private @Nullable Path clusterPath;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "Coordinator URLs, or the site's URL for a write, in place of --cluster.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "File with the access token. Default: the value of BORDERMINE_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:BORDERMINE_CA_FILE}",
      description = "PEM certificate to trust. Default: BORDERMINE_CA_FILE, or the cluster's.")
  private @Nullable Path caFile;

  @Option(
      names = "--retry-seconds",
      paramLabel = "N",
      description = "How long to repeat a failing request. Default: ${DEFAULT-VALUE}.")
  private int retrySeconds = ClientSettings.DEFAULT_RETRY_SECONDS;

  public BordermineClient createClient() {
    return new BordermineClient(getSettings());
  }

  /** Creates a client for writes to {@code site}, or to any site if it is null. */
  public BordermineClient createSiteClient(@Nullable String site) {
    ClientSettings settings = getSettings();
    if (!urls.isEmpty()) {
      if (site == null) {
        throw Validation.createError(
            "a write needs --cluster, or --site and the --url of that site");
      }
      settings = settings.withSiteUrls(Map.of(site, urls));
    } else if (site != null && settings.token() != null && settings.siteUrls().containsKey(site)) {
      // A site's token is not presented to other sites.
      settings = settings.withSiteUrls(Map.of(site, settings.siteUrls().get(site)));
    }
    return new BordermineClient(settings);
  }

  /** Sends one request to the leading coordinator and returns its JSON reply. */
  public JsonNode callCoordinator(ApiRequest request) {
    try (BordermineClient client = createClient()) {
      return client.callCoordinator(request);
    }
  }

  public ClientSettings getSettings() {
    for (URI url : urls) {
      if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
        throw Validation.createError("--url must have the form http(s)://HOST:PORT, but is " + url);
      }
    }
    ClientSettings base =
        ClientSettings.fromClusterFile(
            urls.isEmpty() ? readClusterFile() : new ClusterFile(urls, List.of(), List.of(), null));
    return new ClientSettings(
        base.queryUrls(),
        base.siteUrls(),
        readToken(),
        caFile == null ? base.caFile() : caFile,
        getRetryTimeout());
  }

  public Duration getRetryTimeout() {
    return Duration.ofSeconds(retrySeconds);
  }

  /** Returns the path of {@code cluster.json}. */
  public Path getClusterPath() {
    if (clusterPath == null) {
      throw Validation.createError("pass --cluster DIR/cluster.json or set BORDERMINE_CLUSTER");
    }
    return ClusterConfiguration.resolveFile(clusterPath);
  }

  public ClusterFile readClusterFile() {
    return ClusterFile.read(getClusterPath());
  }

  private @Nullable String readToken() {
    String token;
    try {
      token = tokenFile == null ? System.getenv("BORDERMINE_TOKEN") : Files.readString(tokenFile);
    } catch (IOException e) {
      throw Validation.createError("cannot read --token-file: " + e);
    }
    if (token == null || token.isBlank()) {
      return null;
    }
    // The JDK's error for an invalid header value would print the token.
    if (!token.strip().matches("\\p{Graph}+")) {
      throw Validation.createError("--token-file or BORDERMINE_TOKEN must hold exactly one token");
    }
    return token.strip();
  }
}
