package io.bordermine.site.ingestion;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.server.ErrorResponses;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards the part of a body that {@code delegate} has not read. A client that sends everything
 * before it reads would otherwise see a reset instead of the reply, and would repeat the request.
 */
record DrainingHandler(Handler delegate) implements Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrainingHandler.class);
  private static final long MAX_DISCARDED_BYTES = 16L * BatchReader.MAX_BODY_BYTES;

  @Override
  public void handle(Context context) throws Exception {
    try {
      delegate.handle(context);
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      sendRefusal(context, e);
    } finally {
      discardBody(context);
    }
  }

  /** Replies at once, because the rest of an excessive body may take long to arrive. */
  private static void sendRefusal(Context context, BordermineException refusal) throws IOException {
    Map<String, ?> reply = Map.of("error", ErrorResponses.toErrorObject(refusal));
    byte[] bytes = context.jsonMapper().toJsonString(reply, Map.class).getBytes(UTF_8);
    context.status(refusal.getCode().getHttpStatus()).contentType("application/json");
    context.res().setContentLength(bytes.length);
    context.res().getOutputStream().write(bytes);
    context.res().flushBuffer();
  }

  private static void discardBody(Context context) {
    try {
      if (!context.req().getInputStream().isFinished()) {
        var _ = context.bodyInputStream().skip(MAX_DISCARDED_BYTES);
      }
    } catch (IOException e) {
      LOGGER.debug("the client stopped sending its body", e);
    }
  }
}
