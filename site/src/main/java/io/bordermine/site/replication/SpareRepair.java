package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.NodeEndpoint;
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
  private final PeerConnections peers;
  private final RecordTransfer transfers;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private Cancellable listenerOrTimer = () -> {};

  private SpareRepair(Copy copy) {
    this.copy = copy;
    peers = new PeerConnections(copy, PeerConnections.REPAIR);
    transfers = new RecordTransfer(copy.store(), copy.settings().log());
  }

  static Cancellable startOnPrimary(Copy copy) {
    SpareRepair repair = new SpareRepair(copy);
    repair.listenerOrTimer =
        repair.peers.acceptConnections(connection -> repair.new Session(true, _ -> connection));
    return repair;
  }

  static Cancellable startOnSpare(Copy copy, NodeEndpoint primary) {
    SpareRepair repair = new SpareRepair(copy);
    if (copy.getIndex().getTail().sequence() > 0) {
      repair.pollPrimary(primary);
    }
    return repair;
  }

  @Override
  public void cancel() {
    listenerOrTimer.cancel();
    List.copyOf(sessions).forEach(Session::close);
  }

  private void pollPrimary(NodeEndpoint primary) {
    if (sessions.isEmpty()) {
      new Session(false, handler -> peers.openConnection(primary, handler));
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
      if (!sessions.contains(this) || !peers.isAuthorized(connection)) {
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
      PeerConnections.sendMessage(connection, transfer.toByteArray());
    }

    void close() {
      sessions.remove(this);
      connection.close();
    }
  }
}
