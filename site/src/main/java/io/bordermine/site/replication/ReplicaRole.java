package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.HistoryFile;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.wire.Exchange;
import io.bordermine.site.replication.wire.ReplicationReply;
import io.bordermine.site.replication.wire.ReplicationRequest;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of replication with one primary process. A new connection fences all earlier
 * ones.
 */
final class ReplicaRole implements RoleRunner.PairRole {
  private final Copy copy;
  private final HistoryFile history;
  private final PeerConnections peers;
  private final RecordTransfer transfers;
  private final Cancellable acceptor;
  private final Supplier<RecordId> knownRecord;
  private final RoleRunner.Listener listener;
  private volatile SiteEpoch epoch;
  private Cancellable timer = () -> {};
  private @Nullable Session session;
  private boolean cancelled;

  ReplicaRole(
      Copy copy,
      HistoryFile history,
      SiteEpoch epoch,
      Supplier<RecordId> knownRecord,
      RoleRunner.Listener listener) {
    this.knownRecord = knownRecord;
    this.copy = copy;
    this.history = history;
    this.epoch = epoch;
    this.listener = listener;
    peers = new PeerConnections(copy, PeerConnections.REPLICATION);
    transfers = copy.createTransfer();
    // The primary may fetch any record.
    copy.state().setMaxSharedSequence(Long.MAX_VALUE);
    acceptor = peers.acceptConnections(Session::new);
    closeSession();
    reportProgress();
  }

  @Override
  public void cancel() {
    cancelled = true;
    acceptor.cancel();
    timer.cancel();
    closeSession();
  }

  @Override
  public void startEpoch(SiteEpoch next) {
    epoch = next;
  }

  /** Lets the primary tell a slow disk from a lost message. */
  private void reportProgress() {
    if (session != null && session.runningExchange != null) {
      session.sendReply(session.runningExchange, ReplicationReply.newBuilder().setInProgress(true));
    }
    timer = copy.runtime().loop().schedule(PrimaryRole.HEARTBEAT_INTERVAL, this::reportProgress);
  }

  private void closeSession() {
    if (session != null) {
      session.connection.close();
      session = null;
    }
    copy.state()
        .setStage(
            CopyHealth.CONNECTING,
            "waiting for primary " + Epochs.getPrimary(epoch).getNode().getId());
  }

  /** Runs in the disk queue. */
  private ReplicationReply.Builder executeRequest(ReplicationRequest request) throws IOException {
    LogIndex index = copy.getIndex();
    if (request.getArchiveLog()) {
      copy.runWrite(copy.store()::archiveRecords);
      copy.runWrite(() -> history.recordEpoch(epoch));
    }
    if (!transfers.applyTransfer(request.getTransfer())) {
      throw new IOException("the records do not follow sequence " + index.getTail().sequence());
    }
    copy.storeCommitted();
    RecordId tail = RecordId.of(index.getTail());
    if (request.getNewGeneration() != 0) {
      copy.spareRecords().requireRecords(epoch, knownRecord.get(), copy.settings().getSite());
      index.advanceCommitted(tail);
      copy.runWrite(() -> copy.store().startGeneration(request.getNewGeneration()));
    }
    return ReplicationReply.newBuilder()
        .setTransfer(transfers.readTransfer(request.getTransfer(), request.getFetchSequence()))
        .setGeneration(copy.store().getGeneration())
        .setIncomplete(!index.isComplete())
        .setAmbiguousTail(copy.store().hasAmbiguousTail())
        .setServing(copy.isServing())
        .setCurrentHistory(history.isCurrentIn(epoch, copy.store().getGeneration()))
        .setTailSequence(tail.sequence())
        .setTailHash(tail.chainHash())
        .setCommittedSequence(index.getCommitted().sequence())
        .setCommittedHash(index.getCommitted().chainHash());
  }

  private final class Session implements Connection.Handler {
    private final Connection connection;
    private final Exchange.Builder expected = Exchange.newBuilder().setNumber(1);
    private @Nullable Exchange runningExchange;

    /** When the last reply was sent. The primary sends its next request only after that. */
    private long replyNanos;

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
          copy.clocks().recordPeerTrustedTime(request.getTrustedMillis());
          copy.coordinatorRecord().mergePeerRecord(request.getCoordinatorRecord());
          handleRequest(request);
        }
      } catch (InvalidProtocolBufferException e) {
        connection.close();
      }
    }

    @Override
    public void onClose(String reason) {
      if (session == this) {
        closeSession();
      }
    }

    private void handleFirstRequest(ReplicationRequest request) {
      if (request.getEpochId() != epoch.getId()) {
        sendError(request.getExchange(), "it is in another epoch, " + epoch.getNumber());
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
      runningExchange = exchange;
      copy.queue()
          .submitTask(
              () -> executeRequest(request),
              reply -> {
                runningExchange = null;
                copy.state().publishState();
                if (session == this && request.getReconciledEpochId() != 0) {
                  copy.lease().extendFrom(replyNanos);
                  listener.onReconciled(request.getReconciledEpochId());
                  if (session == this && !copy.state().isReplicating()) {
                    copy.state().setStage(CopyHealth.REPLICATING, "");
                  }
                }
                replyNanos = copy.runtime().loop().nanoTime();
                sendReply(exchange, reply);
              },
              error -> {
                runningExchange = null;
                sendError(exchange, error);
              });
    }

    private void sendError(Exchange exchange, String error) {
      sendReply(exchange, ReplicationReply.newBuilder().setError(error));
    }

    private void sendReply(Exchange exchange, ReplicationReply.Builder reply) {
      reply
          .setExchange(exchange)
          .setCoordinatorRecord(copy.coordinatorRecord().getRecord())
          .setFreeItemBytes(copy.itemCapacity().getLocalFreeBytes())
          .setTrustedMillis(copy.clocks().getTrustedMillis())
          .setTimeMillis(copy.runtime().loop().currentTimeMillis());
      PeerConnections.sendMessage(connection, reply.build().toByteArray());
    }
  }
}
