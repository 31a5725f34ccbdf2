package io.bordermine.coordinator.api;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;

/**
 * Detects that a client has disconnected while nothing is being written to it. Jetty does not read
 * from an HTTP/1.1 connection while a handler runs, so it would notice only on a write.
 */
final class ClientConnection {
  static final long POLL_INTERVAL_MILLIS = 200;

  private final EndPoint endPoint;

  /** The request body must already be consumed. */
  ClientConnection(Context context) {
    endPoint = Requests.getEndPoint(context);
  }

  /** Ends a request whose client is gone. */
  static final class DisconnectedException extends BordermineException {
    DisconnectedException() {
      super(ErrorCode.UNAVAILABLE, "the client closed the connection or pipelined a request");
    }
  }

  void checkConnected() {
    try {
      if (endPoint.fill(BufferUtil.allocate(1)) == 0) {
        return;
      }
      // The read may have consumed a byte of a pipelined request, which the client must repeat.
      endPoint.close();
    } catch (IOException e) {
      endPoint.close(e);
    }
    throw new DisconnectedException();
  }

  /** Waits for {@code future}, and cancels it if the client disconnects. */
  <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException, ExecutionException {
    try {
      while (true) {
        try {
          return future.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          checkConnected();
        }
      }
    } finally {
      future.cancel(false);
    }
  }
}
