package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.site.replication.wire.Transfer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Repairs the primary's corrupt batches from the log that a replaced node still holds. Until the
 * new replica has caught up, that log is the only other copy.
 */
final class SpareRepair implements Cancellable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private final Copy copy;
  private final RecordTransfer transfers;
  private final String service;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private Cancellable listenerOrTimer = () -> {};

  private SpareRepair(Copy copy) {
    this.copy = copy;
    transfers = new RecordTransfer(copy.store(), copy.settings().log());
    service = "repair/" + copy.settings().getSite();
  }

  static Cancellable startOnPrimary(Copy copy) {
    SpareRepair repair = new SpareRepair(copy);
    repair.listenerOrTimer =
        copy.runtime()
            .network()
            .listen(
                repair.service,
                copy.runtime().loop(),
                connection -> repair.new Session(true, _ -> connection));
    return repair;
  }

  static Cancellable startOnSpare(Copy copy, NodeEndpoint primary) {
    SpareRepair repair = new SpareRepair(copy);
    if (copy.getIndex().getTail().sequence() > 0) {
      repair.pollPrimary(new Address(primary.getHost(), primary.getNodePort(), repair.service));
    }
    return repair;
  }

  @Override
  public void cancel() {
    listenerOrTimer.cancel();
    List.copyOf(sessions).forEach(Session::close);
  }

  private void pollPrimary(Address primary) {
    if (sessions.isEmpty()) {
      new Session(
          false,
          handler -> copy.runtime().network().connect(primary, copy.runtime().loop(), handler));
    }
    sessions.forEach(session -> session.sendTransfer(Transfer.getDefaultInstance()));
    listenerOrTimer = copy.runtime().loop().schedule(POLL_INTERVAL, () -> pollPrimary(primary));
  }

  /**
   * The primary answers each message with its missing payloads, and the spare sends those it has.
   */
  private final class Session implements Connection.Handler {
    private final boolean onPrimary;
    private final Connection connection;

    Session(boolean onPrimary, Function<Session, Connection> connector) {
      this.onPrimary = onPrimary;
      connection = connector.apply(this);
      sessions.add(this);
    }

    @Override
    public void onMessage(byte[] message) {
      if (!sessions.contains(this) || !connection.getPeer().hostsSite(copy.settings().getSite())) {
        close();
        return;
      }
      try {
        Transfer received = Transfer.parseFrom(message).toBuilder().clearRecords().build();
        copy.queue()
            .submitTask(
                () -> {
                  transfers.applyTransfer(received);
                  return transfers.readTransfer(received, 0);
                },
                reply -> {
                  copy.state().publishState();
                  if (onPrimary || reply.getRepairsCount() > 0) {
                    sendTransfer(reply);
                  }
                },
                this::onClose);
      } catch (InvalidProtocolBufferException e) {
        close();
      }
    }

    @Override
    public void onClose(String reason) {
      close();
    }

    void sendTransfer(Transfer transfer) {
      PrimaryRole.sendMessage(connection, transfer.toByteArray());
    }

    void close() {
      sessions.remove(this);
      connection.close();
    }
  }
}
