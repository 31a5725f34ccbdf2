package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.site.log.LogIndex;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.replication.wire.Exchange;
import io.bordermine.site.replication.wire.ReplicationReply;
import io.bordermine.site.replication.wire.ReplicationRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The replica's side of replication during one epoch. A new connection fences all earlier ones. */
final class ReplicaRole implements Cancellable {
  private final Copy copy;
  private final ProcessIds processIds;
  private final PeerConnections peers;
  private final SiteAssignment assignment;
  private final RecordTransfer transfers;
  private final Cancellable listener;
  private final PeerMonitor peerMonitor;
  private @Nullable Session session;
  private boolean cancelled;

  ReplicaRole(Copy copy, ProcessIds processIds, SiteAssignment assignment) {
    this.copy = copy;
    this.processIds = processIds;
    peers = new PeerConnections(copy, PeerConnections.REPLICATION);
    this.assignment = assignment;
    transfers = copy.createTransfer();
    peerMonitor = new PeerMonitor(copy);
    listener = peers.acceptConnections(Session::new);
    closeSession();
  }

  @Override
  public void cancel() {
    cancelled = true;
    listener.cancel();
    closeSession();
    peerMonitor.cancel();
    copy.state().setPeerDiskFailed(false);
  }

  private void closeSession() {
    if (session != null) {
      session.connection.close();
      session = null;
    }
    copy.state()
        .setStage(CopyHealth.CONNECTING, "waiting for primary " + assignment.getPrimary().getId());
  }

  /** Runs in the disk queue. */
  private ReplicationReply.Builder executeRequest(ReplicationRequest request) throws IOException {
    LogIndex index = copy.getIndex();
    if (request.getArchiveLog()) {
      copy.runWrite(copy.store()::archiveRecords);
    }
    if (!transfers.applyTransfer(request.getTransfer())) {
      throw new IOException("the records do not follow sequence " + index.getTail().sequence());
    }
    copy.storeCommitted();
    if (index.isComplete() && !index.containsRecord(Reconciler.getMinRecord(assignment))) {
      // The log predates the last replacement, so its uncommitted records must not win.
      index.truncateChain(index.getCommitted().sequence());
    }
    RecordId tail = RecordId.of(index.getTail());
    if (request.getNewGeneration() != 0) {
      copy.spareRecords().requireRecords(assignment);
      index.advanceCommitted(tail);
      copy.runWrite(() -> copy.store().startGeneration(request.getNewGeneration()));
    }
    return ReplicationReply.newBuilder()
        .setTransfer(transfers.readTransfer(request.getTransfer(), request.getFetchSequence()))
        .setGeneration(copy.store().getGeneration())
        .setIncomplete(!index.isComplete())
        .setAmbiguousTail(copy.store().hasAmbiguousTail())
        .setServing(copy.isServing())
        .setTailSequence(tail.sequence())
        .setTailHash(tail.chainHash())
        .setCommittedSequence(index.getCommitted().sequence())
        .setCommittedHash(index.getCommitted().chainHash());
  }

  private final class Session implements Connection.Handler {
    private final Connection connection;
    private final Exchange.Builder expected = Exchange.newBuilder().setNumber(1);
    private long primaryProcessId;

    Session(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onMessage(byte[] message) {
      if (cancelled || !peers.isAuthorized(connection)) {
        connection.close();
        return;
      }
      try {
        ReplicationRequest request = ReplicationRequest.parseFrom(message);
        if (expected.getNumber() == 1 && request.getExchange().getNumber() == 1) {
          handleFirstRequest(request);
        } else if (session == this && request.getExchange().equals(expected.build())) {
          peerMonitor.recordContact();
          copy.state().setPeerDiskFailed(request.getDiskFailed());
          handleRequest(request);
        }
      } catch (InvalidProtocolBufferException e) {
        connection.close();
      }
    }

    @Override
    public void onBulkProgress() {
      if (session == this) {
        peerMonitor.recordContact();
      }
    }

    @Override
    public void onClose(String reason) {
      if (session == this) {
        closeSession();
      }
    }

    private void handleFirstRequest(ReplicationRequest request) {
      if (request.getEpoch() != assignment.getEpoch()
          || !request.getPrimaryNode().equals(assignment.getPrimary().getId())) {
        sendError(
            request.getExchange(),
            "it expects primary %s at epoch %d, not %s at epoch %d"
                .formatted(
                    assignment.getPrimary().getId(),
                    assignment.getEpoch(),
                    request.getPrimaryNode(),
                    request.getEpoch()));
        return;
      }
      primaryProcessId = request.getProcessId();
      // A session that has had only its first request may be a dead process's delayed message.
      if (session != null
          && session.primaryProcessId != primaryProcessId
          && session.expected.getNumber() > 2
          && !peerMonitor.isSilent()) {
        sendReply(
            request.getExchange(),
            ReplicationReply.newBuilder()
                .setOtherPrimary(true)
                .setError("another process replicates as node " + request.getPrimaryNode()));
        return;
      }
      closeSession();
      session = this;
      expected.setPrimaryIncarnation(request.getExchange().getPrimaryIncarnation());
      expected.setReplicaIncarnation(copy.runtime().random().nextLong());
      // It may be a delayed message from a dead process, so its content is ignored.
      handleRequest(ReplicationRequest.getDefaultInstance());
    }

    private void handleRequest(ReplicationRequest request) {
      Exchange exchange = expected.build();
      expected.setNumber(exchange.getNumber() + 1);
      copy.queue()
          .submitTask(
              () -> executeRequest(request),
              reply -> {
                if (session == this && request.getReconciled()) {
                  processIds.recordPeer(primaryProcessId, assignment.getEpoch());
                  copy.state().setReconciled(true);
                  copy.state().setStage(CopyHealth.REPLICATING, "");
                } else {
                  copy.state().publishState();
                }
                sendReply(exchange, reply);
              },
              error -> sendError(exchange, error));
    }

    private void sendError(Exchange exchange, String error) {
      sendReply(exchange, ReplicationReply.newBuilder().setError(error));
    }

    private void sendReply(Exchange exchange, ReplicationReply.Builder reply) {
      reply
          .setExchange(exchange)
          .setProcessId(processIds.getOwnId())
          .setDiskFailed(copy.state().getHealth() == CopyHealth.DISK_FAILED)
          .setWindowSettings(copy.settings().encodeWindow())
          .setTimeMillis(copy.runtime().loop().currentTimeMillis());
      PeerConnections.sendMessage(connection, reply.build().toByteArray());
    }
  }
}
