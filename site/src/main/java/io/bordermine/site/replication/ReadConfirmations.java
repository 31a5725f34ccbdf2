package io.bordermine.site.replication;

import io.bordermine.runtime.Connection;
import io.bordermine.site.epoch.EpochState;
import io.bordermine.site.epoch.wire.Confirmation;
import io.bordermine.site.epoch.wire.PeerMessage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Shows that no other pair has acknowledged a write: it would need both other voters to have left
 * the epoch. A copy whose epoch has no spare needs no message for that.
 */
final class ReadConfirmations {
  private static final long TIMEOUT_MILLIS = 3000;

  private final EpochState epochs;
  private final Consumer<byte[]> sender;
  private final Queue<Read> pending = new ArrayDeque<>();
  private long lastNumber;
  private long requestedEpochId;
  private long elapsedMillis;

  private record Read(long number, long deadlineMillis, Consumer<Boolean> callback) {}

  ReadConfirmations(EpochState epochs, Consumer<byte[]> sender) {
    this.epochs = epochs;
    this.sender = sender;
  }

  void confirmRead(Consumer<Boolean> callback) {
    pending.add(new Read(++lastNumber, elapsedMillis + TIMEOUT_MILLIS, callback));
    requestedEpochId = 0;
    continueReads();
  }

  /** Call it after each change of {@link EpochState}. */
  void continueReads() {
    if (pending.isEmpty()) {
      return;
    }
    if (!epochs.isServing() || !epochs.canConfirmReads()) {
      refuseReads();
    } else if (!epochs.needsConfirmation()) {
      completeReads(lastNumber, true);
    } else if (requestedEpochId != epochs.getVotedEpochId()) {
      requestedEpochId = epochs.getVotedEpochId();
      Confirmation.Builder request =
          Confirmation.newBuilder()
              .setEpochId(requestedEpochId)
              .setProcessId(epochs.getState().getProcessId())
              .setNumber(lastNumber);
      sender.accept(PeerMessage.newBuilder().setConfirmationRequest(request).build().toByteArray());
    }
  }

  void refuseReads() {
    completeReads(lastNumber, false);
  }

  /** Repeats the request, for a voter that has joined the epoch since. */
  void repeatRequest() {
    requestedEpochId = 0;
    continueReads();
  }

  void advanceTime(long millis) {
    elapsedMillis += millis;
    while (!pending.isEmpty() && pending.element().deadlineMillis <= elapsedMillis) {
      pending.remove().callback.accept(false);
    }
    repeatRequest();
  }

  void answerRequest(Confirmation request, Connection connection) {
    if (isVotedEpoch(request)) {
      connection.send(PeerMessage.newBuilder().setConfirmation(request).build().toByteArray());
    }
  }

  void acceptConfirmation(Confirmation confirmation) {
    if (isVotedEpoch(confirmation)
        && confirmation.getProcessId() == epochs.getState().getProcessId()) {
      completeReads(confirmation.getNumber(), true);
    }
  }

  private boolean isVotedEpoch(Confirmation confirmation) {
    return confirmation.getEpochId() != 0 && confirmation.getEpochId() == epochs.getVotedEpochId();
  }

  private void completeReads(long maxNumber, boolean confirmed) {
    while (!pending.isEmpty() && pending.element().number <= maxNumber) {
      pending.remove().callback.accept(confirmed);
    }
  }
}
