package io.bordermine.coordinator.api.administration;

import io.bordermine.coordinator.api.http.LeaderRouter;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.InputStream;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Serves the files of the web console, which contain no basket data and need no token. */
public record ConsoleEndpoints(LeaderRouter router) {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|js|css|svg)");

  /** Lets the page find the leader: a browser drops the token on a redirect to another origin. */
  private record CoordinatorJson(String id, String leaderId, Map<String, URI> coordinatorUrls) {}

  public void handlePage(Context context) {
    sendFile(context, "index.html");
  }

  public void handleFile(Context context) {
    String name = context.pathParam("file");
    if (name.equals("coordinator.json")) {
      String leaderId = router.leaderId().get().orElse("");
      context
          .header(Header.CACHE_CONTROL, "no-store")
          .json(new CoordinatorJson(router.localId(), leaderId, router.urlsById()));
    } else {
      sendFile(context, name);
    }
  }

  private void sendFile(Context context, String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    InputStream content =
        matcher.matches() ? ConsoleEndpoints.class.getResourceAsStream("/console/" + name) : null;
    if (content == null) {
      throw new BordermineException(ErrorCode.NOT_FOUND, "the console has no file '" + name + "'");
    }
    String coordinators =
        router.urlsById().values().stream()
            .map(ConsoleEndpoints::toPolicySource)
            .collect(Collectors.joining(" "));
    context
        .contentType(Objects.requireNonNull(ContentType.mimeTypeByExtension(matcher.group(1))))
        .header(
            Header.CONTENT_SECURITY_POLICY,
            "default-src 'self'; frame-ancestors 'none'; connect-src 'self' " + coordinators)
        .header(Header.CACHE_CONTROL, "no-cache")
        .header("Service-Worker-Allowed", "/")
        .result(content);
  }

  /** The grammar of a content security policy has no IPv6 literals. */
  private static String toPolicySource(URI url) {
    return url.toString().replaceFirst("\\[.*]", "*");
  }
}
