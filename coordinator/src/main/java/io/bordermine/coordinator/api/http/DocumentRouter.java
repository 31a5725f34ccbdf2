package io.bordermine.coordinator.api.http;

import io.bordermine.coordinator.DocumentStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.javalin.http.Handler;
import java.util.concurrent.ExecutionException;

/**
 * Routes requests whose replies depend on documents. A coordinator that was paused may take itself
 * for the leader, and lack what its successor has confirmed as saved.
 */
public record DocumentRouter(LeaderRouter router, DocumentStore store) {
  /** Returns a handler that runs {@code handler} on a leader that has every document. */
  public Handler requireCurrentLeader(Handler handler) {
    return router.requireLeader(context -> {
      confirmLeadership();
      handler.handle(context);
    });
  }

  /**
   * Does the same for a handler whose answers confirm leadership by publishing their cuts. Only its
   * refusal of a name, such as that of a site group or a level, still needs a confirmation.
   */
  public Handler requireLeader(Handler handler) {
    return router.requireLeader(context -> {
      try {
        handler.handle(context);
      } catch (BordermineException e) {
        if (e.getCode() == ErrorCode.INVALID_ARGUMENT || e.getCode() == ErrorCode.NOT_FOUND) {
          confirmLeadership();
        }
        throw e;
      }
    });
  }

  private void confirmLeadership() throws InterruptedException, ExecutionException {
    // ClientConnection would read from the socket, whose request body the handler still needs.
    store.confirmLeadership().get();
  }
}
