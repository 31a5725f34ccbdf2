package io.bordermine.coordinator.api.admission;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.server.ErrorResponses;
import io.bordermine.server.Requests;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * The client of one request. Detects that it has stalled, or has disconnected while nothing is
 * being written to it. Jetty does not read from an HTTP/1.1 connection while a handler runs, so it
 * would notice only on a write.
 */
public final class ClientConnection {
  public static final long POLL_INTERVAL_MILLIS = 200;

  private static final String ATTRIBUTE = ClientConnection.class.getName();

  private final EndPoint endPoint;
  private final String clientId;
  private RequestMemory memory = RequestMemory.createUnlimited();
  private volatile @Nullable Long blockedSinceNanos;

  private ClientConnection(Context context) {
    endPoint = Requests.getEndPoint(context);
    clientId =
        Requests.findToken(context).map(token -> token.serial() + "@").orElse("")
            + context.req().getRemoteAddr();
  }

  public static ClientConnection of(Context context) {
    return Objects.requireNonNull(context.attributeOrCompute(ATTRIBUTE, ClientConnection::new));
  }

  /** Returns the token and address, by which clients take turns. */
  public String getClientId() {
    return clientId;
  }

  public RequestMemory getMemory() {
    return memory;
  }

  void setMemory(RequestMemory limited) {
    memory = limited;
  }

  /** Returns for how long the current read or write has been waiting for the client. */
  Duration getStallTime() {
    Long sinceNanos = blockedSinceNanos;
    return sinceNanos == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - sinceNanos);
  }

  /** Fails the current read or write, and leaves the response visibly incomplete. */
  void abortRequest() {
    endPoint.close(new IOException("the client stalled while others waited"));
  }

  public byte[] readBytes(InputStream input, int maxBytes) throws IOException {
    blockedSinceNanos = System.nanoTime();
    try {
      return input.readNBytes(maxBytes);
    } finally {
      blockedSinceNanos = null;
    }
  }

  /** Returns a stream whose writes to {@code response} count toward {@link #getStallTime}. */
  public OutputStream monitorOutput(OutputStream response) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        blockedSinceNanos = System.nanoTime();
        try {
          response.write(bytes, offset, length);
        } finally {
          blockedSinceNanos = null;
        }
      }

      @Override
      public void flush() throws IOException {
        blockedSinceNanos = System.nanoTime();
        try {
          response.flush();
        } finally {
          blockedSinceNanos = null;
        }
      }
    };
  }

  /** Ends a request whose client is gone. */
  public static final class DisconnectedException extends BordermineException {
    public DisconnectedException() {
      super(ErrorCode.UNAVAILABLE, "the client closed the connection or pipelined a request");
    }
  }

  /** The request body must already be consumed. */
  public void checkConnected() {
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
  public <T> T awaitResult(CompletableFuture<T> future)
      throws InterruptedException, ExecutionException {
    return awaitResult(future, this::checkConnected);
  }

  /** Calls {@code onIdle} at each poll interval, and cancels {@code future} if that throws. */
  <T> T awaitResult(CompletableFuture<T> future, Runnable onIdle)
      throws InterruptedException, ExecutionException {
    try {
      while (true) {
        try {
          return future.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          onIdle.run();
        }
      }
    } finally {
      future.cancel(false);
    }
  }

  /** Does the same, and throws the failure of {@code future} in the form that clients get. */
  public <T> T awaitEngine(CompletableFuture<T> future, Runnable onIdle) {
    try {
      return awaitResult(future, onIdle);
    } catch (ExecutionException e) {
      throw ErrorResponses.toPublicError(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BordermineException(ErrorCode.UNAVAILABLE, "the coordinator is stopping");
    }
  }
}
