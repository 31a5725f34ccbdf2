package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.site.log.RecordId;
import io.bordermine.site.replication.wire.Exchange;
import io.bordermine.site.replication.wire.ReplicationReply;
import io.bordermine.site.replication.wire.ReplicationRequest;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The primary's side of replication during one epoch: one connection to the replica at a time. */
final class PrimaryRole implements Cancellable {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(20);
  private static final int MIN_BYTES_PER_MILLISECOND = 1000;
  private static final long MIN_RETRY_MILLIS = 25;
  private static final long MAX_RETRY_MILLIS = 400;

  private final Copy copy;
  private final ProcessIds processIds;
  private final PeerConnections peers;
  private final EventLoop loop;
  private final WriteQueue writes;
  private final SiteAssignment assignment;
  private final NodeEndpoint replica;
  private final Supplier<RecordId> publishedRecord;
  private final BooleanSupplier sparesSurveyed;
  private final PeerMonitor peerMonitor;
  private @Nullable Session session;
  private Cancellable timer = () -> {};
  private long retryMillis = MIN_RETRY_MILLIS;

  PrimaryRole(
      Copy copy,
      ProcessIds processIds,
      WriteQueue writes,
      SiteAssignment assignment,
      Supplier<RecordId> publishedRecord,
      BooleanSupplier sparesSurveyed) {
    this.sparesSurveyed = sparesSurveyed;
    this.copy = copy;
    this.processIds = processIds;
    peers = new PeerConnections(copy, PeerConnections.REPLICATION);
    this.writes = writes;
    this.assignment = assignment;
    replica = assignment.getReplica();
    loop = copy.runtime().loop();
    this.publishedRecord = publishedRecord;
    peerMonitor = new PeerMonitor(copy);
    copy.state().setStage(CopyHealth.CONNECTING, "connecting to replica " + replica.getId());
    openSession();
  }

  @Override
  public void cancel() {
    closeSession("replication stopped");
    peerMonitor.cancel();
    copy.state().setPeerDiskFailed(false);
  }

  private void openSession() {
    Session opened = new Session();
    session = opened;
    opened.sendRequest(ReplicationRequest.newBuilder().setProcessId(processIds.getOwnId()));
  }

  private void closeSession(String problem) {
    timer.cancel();
    if (session != null) {
      session.connection.close();
      session = null;
    }
    copy.state().setStage(CopyHealth.CONNECTING, problem);
    writes.suspendWrites();
  }

  private void setTimer(Duration delay, Runnable task) {
    timer.cancel();
    timer = loop.schedule(delay, task);
  }

  private final class Session implements Connection.Handler {
    private final Reconciler reconciler =
        new Reconciler(copy, assignment, publishedRecord, sparesSurveyed);
    private final Exchange.Builder exchange =
        Exchange.newBuilder().setPrimaryIncarnation(copy.runtime().random().nextLong());
    private final Connection connection;
    private boolean awaitingReply;
    private Duration replyTimeout = REPLY_TIMEOUT;
    private boolean reconciled;

    /** The last reply, while there is nothing to send before the next heartbeat. */
    private @Nullable ReplicationReply idleReply;

    Session() {
      connection = peers.openConnection(replica, this);
    }

    @Override
    public void onMessage(byte[] message) {
      if (session != this) {
        return;
      }
      if (!peers.isAuthorized(connection)) {
        failSession("its certificate does not cover site " + copy.settings().getSite());
        return;
      }
      try {
        handleReply(ReplicationReply.parseFrom(message));
      } catch (InvalidProtocolBufferException e) {
        failSession("malformed reply");
      }
    }

    @Override
    public void onBulkProgress() {
      if (session == this && awaitingReply) {
        peerMonitor.recordContact();
        restartReplyTimer();
      }
    }

    @Override
    public void onClose(String reason) {
      failSession(reason);
    }

    private void handleReply(ReplicationReply reply) {
      if (awaitingReply && exchange.getNumber() == 1) {
        exchange.setReplicaIncarnation(reply.getExchange().getReplicaIncarnation());
      }
      if (!awaitingReply || !reply.getExchange().equals(exchange.build())) {
        return;
      }
      awaitingReply = false;
      timer.cancel();
      copy.state().setPeerDiskFailed(reply.getDiskFailed());
      if (!reply.getError().isEmpty()) {
        if (reply.getOtherPrimary()) {
          copy.state().setReconciled(false);
        }
        failSession(reply.getError());
        return;
      }
      peerMonitor.recordContact();
      copy.clocks().recordTime(ClockReadings.Source.REPLICA, reply.getTimeMillis());
      copy.clocks().recordWindow(ClockReadings.Source.REPLICA, reply.getWindowSettings());
      RecordId replicaTail = Reconciler.getTail(reply);
      if (reconciled && copy.getIndex().containsRecord(replicaTail)) {
        copy.getIndex().advanceCommitted(replicaTail);
        copy.state().publishState();
      }
      if (needsDisk(reply)) {
        submitReply(reply, false);
      } else if (session == this) {
        continueExchange(reply, ReplicationRequest.newBuilder().setReconciled(true), false);
      }
    }

    private boolean needsDisk(ReplicationReply reply) {
      return !reconciled
          || copy.store().hasUnstoredCommit()
          || !Reconciler.getTail(reply).equals(RecordId.of(copy.getIndex().getTail()))
          || reply.getTransfer().getSerializedSize() > 0
          || !copy.getIndex().getMissingPayloads().isEmpty();
    }

    private void submitReply(ReplicationReply reply, boolean heartbeatDue) {
      copy.queue()
          .submitTask(
              () -> planStep(reply, heartbeatDue),
              step -> {
                if (session == this) {
                  step.run();
                }
              },
              this::failSession);
    }

    /** Runs in the disk queue, and returns what the event loop does next. */
    private Runnable planStep(ReplicationReply reply, boolean heartbeatDue) throws IOException {
      try {
        ReplicationRequest.Builder request = reconciler.planRequest(reply);
        return () -> continueExchange(reply, request, heartbeatDue);
      } catch (RecordTransfer.UncommittedCorruptionException e) {
        return () -> discardTail(e);
      }
    }

    private void continueExchange(
        ReplicationReply reply, ReplicationRequest.Builder request, boolean heartbeatDue) {
      if (reconciled) {
        // Both copies have now stored the replica's tail as committed.
        writes.acknowledgeWrites(reply.getTailSequence());
        if (session != this) {
          return;
        }
      }
      Transfer transfer = request.getTransfer();
      int recordCount =
          transfer.getRecordsCount()
              + transfer.getRepairsCount()
              + reply.getTransfer().getRepairsCount();
      if (reconciled && recordCount == 0 && !heartbeatDue && !writes.needsExchange()) {
        idleReply = reply;
        setTimer(PeerMonitor.HEARTBEAT_INTERVAL, this::resumeExchange);
      } else {
        sendRequest(request);
      }
      if (!reconciled && request.getReconciled()) {
        reconciled = true;
        processIds.recordPeer(reply.getProcessId(), assignment.getEpoch());
        retryMillis = MIN_RETRY_MILLIS;
        writes.resumeWrites(reply.getTailSequence(), this::resumeExchange);
        copy.state().setReconciled(true);
      }
      if (reconciled) {
        copy.state().setStage(CopyHealth.REPLICATING, "");
      } else {
        copy.state().setStage(CopyHealth.CONNECTING, "reconciling with replica " + replica.getId());
      }
    }

    private void resumeExchange() {
      ReplicationReply reply = idleReply;
      if (reply != null) {
        idleReply = null;
        timer.cancel();
        submitReply(reply, true);
      }
    }

    /** Drops the corrupt record as a recovery would. The replica may have served it already. */
    private void discardTail(RecordTransfer.UncommittedCorruptionException corruption) {
      copy.state().setReconciled(false);
      failSession(String.valueOf(corruption.getMessage()));
      copy.queue()
          .submitAction(
              () -> copy.getIndex().truncateChain(corruption.sequence - 1), () -> {}, _ -> {});
    }

    private void sendRequest(ReplicationRequest.Builder request) {
      exchange.setNumber(exchange.getNumber() + 1);
      request
          .setExchange(exchange)
          .setEpoch(assignment.getEpoch())
          .setDiskFailed(copy.state().getHealth() == CopyHealth.DISK_FAILED)
          .setPrimaryNode(copy.settings().node().getId());
      byte[] message = request.build().toByteArray();
      PeerConnections.sendMessage(connection, message);
      writes.startExchange();
      awaitingReply = true;
      boolean expectsRecords =
          request.getFetchSequence() != 0 || request.getTransfer().getMissingPayloadsCount() > 0;
      replyTimeout =
          (expectsRecords ? FETCH_TIMEOUT : REPLY_TIMEOUT)
              .plusMillis(message.length / MIN_BYTES_PER_MILLISECOND);
      restartReplyTimer();
    }

    private void restartReplyTimer() {
      setTimer(
          replyTimeout, () -> failSession("no reply within " + replyTimeout.toSeconds() + " s"));
    }

    private void failSession(String reason) {
      if (session == this) {
        closeSession("cannot replicate to " + replica.getId() + ": " + reason);
        setTimer(Duration.ofMillis(retryMillis), PrimaryRole.this::openSession);
        retryMillis = Math.min(MAX_RETRY_MILLIS, 2 * retryMillis);
      }
    }
  }
}
