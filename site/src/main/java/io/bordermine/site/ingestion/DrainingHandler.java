package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.server.JsonExchange;
import java.io.IOException;
import java.io.InputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards the part of a body that {@code delegate} has not read. A client that sends everything
 * before it reads would otherwise see a reset instead of the reply, and would repeat the request.
 */
record DrainingHandler(JsonExchange.Handler delegate) implements JsonExchange.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrainingHandler.class);
  private static final long MAX_DISCARDED_BYTES = 16L * BatchReader.MAX_BODY_BYTES;

  @Override
  public void handleRequest(JsonExchange exchange) throws Exception {
    try {
      delegate.handleRequest(exchange);
    } catch (BordermineException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      // The rest of an excessive body may take long to arrive.
      exchange.setError(e);
      exchange.sendReply();
    } finally {
      discardBody(exchange.getBody());
    }
  }

  private static void discardBody(InputStream body) {
    try {
      if (body.read() >= 0) {
        var _ = body.skip(MAX_DISCARDED_BYTES);
      }
    } catch (IOException e) {
      LOGGER.debug("the client stopped sending its body", e);
    }
  }
}
