package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.site.CommittedLog.State;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.replication.wire.FollowReply;
import io.bordermine.site.replication.wire.FollowRequest;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A copy's side of {@link LogFollower}. It also accepts repairs of corrupt batches: until a new
 * replica has caught up, a replaced node may hold the only other copy of them. A primary likewise
 * accepts the records that both copies have lost.
 */
final class LogFeed implements Cancellable {
  private final Copy copy;
  private final SiteEpoch epoch;
  private final RoleRunner.Listener epochs;
  private final PeerConnections peers;
  private final RecordTransfer transfers;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Cancellable listener;

  LogFeed(Copy copy, SiteEpoch epoch, RoleRunner.Listener epochs) {
    this.epoch = epoch;
    this.epochs = epochs;
    this.copy = copy;
    peers = new PeerConnections(copy, PeerConnections.FOLLOW);
    transfers = copy.createTransfer();
    listener = peers.acceptConnections(Session::new);
  }

  @Override
  public void cancel() {
    listener.cancel();
    List<Connection> open = List.copyOf(connections);
    connections.clear();
    open.forEach(Connection::close);
  }

  /** Runs in the disk queue. */
  private FollowReply executeRequest(FollowRequest request) throws IOException {
    boolean sameEpoch = request.getEpochId() == epoch.getId();
    boolean acceptsRecords = sameEpoch && copy.spareRecords().isRequested();
    Transfer received =
        acceptsRecords
            ? request.getTransfer()
            : request.getTransfer().toBuilder().clearRecords().clearBase().build();
    transfers.applyTransfer(received);
    FollowReply.Builder reply = FollowReply.newBuilder().setNumber(request.getNumber());
    if (acceptsRecords) {
      reply.setMissingAfter(Positions.encode(copy.getIndex().getTail()));
    }
    var committed = new RecordId(request.getCommittedSequence(), request.getCommittedHash());
    // Before the state, which then has every record that the lease includes.
    Duration lease = copy.lease().getRemainingTime();
    State state = copy.state().getPublished();
    long firstSequence = 0;
    if (sameEpoch && addSpareLogs(request, committed)) {
      if (state.committed() != null) {
        copy.runtime().loop().execute(epochs::onLogInvalid);
      }
    } else if (sameEpoch && state.committed() != null) {
      RecordId start = RecordId.of(Positions.decode(request.getStart()));
      boolean linked =
          copy.getIndex().containsRecord(start) && copy.getIndex().containsRecord(committed);
      reply.setCommittedSequence(state.committed().sequence()).setConflict(!linked);
      reply.setLeaseMillis(lease.toMillis());
      reply.setLastChange(copy.coordinatorRecord().getMark());
      firstSequence = linked && request.getNumber() > 1 ? start.sequence() + 1 : 0;
    }
    return reply
        .setTransfer(transfers.readTransfer(received, firstSequence, reply.getCommittedSequence()))
        .build();
  }

  /** Returns whether the spare knows of a committed record that this copy must have but lacks. */
  private boolean addSpareLogs(FollowRequest request, RecordId committed) {
    String node = request.getMember().getNode().getId();
    var witnessed = new RecordId(request.getWitnessedSequence(), request.getWitnessedHash());
    boolean lacksLogged =
        copy.spareRecords()
            .addLog(new SpareRecords.SpareLog(node, committed, request.getHistoryEpoch()), epoch);
    boolean lacksWitnessed =
        copy.spareRecords()
            .addLog(
                new SpareRecords.SpareLog(node, witnessed, epoch.getAcceptedLossEpoch()), epoch);
    return lacksLogged || lacksWitnessed;
  }

  private final class Session implements Connection.Handler {
    private final Connection connection;

    Session(Connection connection) {
      this.connection = connection;
      connections.add(connection);
    }

    @Override
    public void onMessage(byte[] message) {
      if (!connections.contains(connection) || !peers.isAuthorized(connection)) {
        connection.close();
        return;
      }
      try {
        FollowRequest request = FollowRequest.parseFrom(message);
        if (!epochs.permitsFollower(request.getMember())) {
          connection.close();
          return;
        }
        copy.queue()
            .submitTask(() -> executeRequest(request), this::sendReply, _ -> connection.close());
      } catch (InvalidProtocolBufferException e) {
        connection.close();
      }
    }

    @Override
    public void onClose(String reason) {
      connections.remove(connection);
    }

    private void sendReply(FollowReply reply) {
      copy.state().publishState();
      PeerConnections.sendMessage(connection, reply.toByteArray());
    }
  }
}
