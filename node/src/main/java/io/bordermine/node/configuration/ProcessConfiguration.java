package io.bordermine.node.configuration;

import io.bordermine.core.Validation;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One process. Relative paths are resolved against the directory of {@code cluster.json}.
 *
 * @param url the HTTP API; other nodes connect to its host at {@code nodePort}
 * @param listenHost the local address of both ports, if it is not the host of {@code url}
 */
public record ProcessConfiguration(
    String id,
    Role role,
    URI url,
    int nodePort,
    @Nullable String listenHost,
    String dataDirectory,
    String pidFile) {
  /** The HTTP port and the node port. */
  public static final int PORT_COUNT = 2;

  public ProcessConfiguration {
    Validation.checkIdentifier("process id", id);
    Validation.checkArgument(
        url.toString().equals(url.getScheme() + "://" + url.getHost() + ":" + url.getPort()),
        "url of " + id + " is " + url + ", expected SCHEME://HOST:PORT");
    Validation.checkRange("the port in url of " + id, url.getPort(), 1, 65535);
    Validation.checkRange("nodePort of " + id, nodePort, 1, 65535);
  }

  /** Returns the host of {@code url}, without the brackets of an IPv6 address. */
  public String getHost() {
    return url.getHost().replace("[", "").replace("]", "");
  }

  public String getBindHost() {
    return listenHost == null ? getHost() : listenHost;
  }

  /** Returns this process with the paths that it has in the local cluster in {@code directory}. */
  public ProcessConfiguration withLocalPaths(Path directory) {
    return new ProcessConfiguration(
        id,
        role,
        url,
        nodePort,
        listenHost,
        directory.resolve("data", id).toString(),
        directory.resolve("run", id + ".pid").toString());
  }
}
