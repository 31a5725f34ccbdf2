package io.bordermine.client;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Addresses and credentials of a cluster.
 *
 * @param siteUrls the URLs of each site's nodes, its configured primary first
 * @param caFile PEM certificates to trust in place of the JDK's
 * @param retryTimeout how long a failing request is repeated
 */
public record ClientSettings(
    List<URI> queryUrls,
    Map<String, List<URI>> siteUrls,
    @Nullable String token,
    @Nullable Path caFile,
    Duration retryTimeout) {
  public static final int DEFAULT_RETRY_SECONDS = 60;

  public static ClientSettings fromClusterFile(ClusterFile cluster) {
    return new ClientSettings(
        cluster.queryUrls(),
        cluster.getSiteUrls(),
        null,
        cluster.caFile() == null ? null : Path.of(cluster.caFile()),
        Duration.ofSeconds(DEFAULT_RETRY_SECONDS));
  }

  public ClientSettings withRetryTimeout(Duration timeout) {
    return new ClientSettings(queryUrls, siteUrls, token, caFile, timeout);
  }

  public ClientSettings withSiteUrls(Map<String, List<URI>> urls) {
    return new ClientSettings(queryUrls, urls, token, caFile, retryTimeout);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientSettings" + queryUrls;
  }
}
