package io.bordermine.coordinator.api;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.InputStream;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the static files of the web console, which contain no data and need no token. */
record ConsoleEndpoints(LeaderRouter router) {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|js|css|svg)");

  /** The page must come from the leader, because it calls the API on its own origin. */
  void handlePage(Context context) {
    if (router.leaderId().get().isEmpty() || !router.redirectToLeader(context)) {
      sendFile(context, "index.html");
    }
  }

  void handleFile(Context context) {
    sendFile(context, context.pathParam("file"));
  }

  private static void sendFile(Context context, String name) {
    Matcher matcher = FILE_NAME.matcher(name);
    InputStream content =
        matcher.matches() ? ConsoleEndpoints.class.getResourceAsStream("/console/" + name) : null;
    if (content == null) {
      throw new BordermineException(ErrorCode.NOT_FOUND, "the console has no file '" + name + "'");
    }
    context
        .contentType(Objects.requireNonNull(ContentType.mimeTypeByExtension(matcher.group(1))))
        .header(Header.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .header(Header.CACHE_CONTROL, "no-cache")
        .result(content);
  }
}
