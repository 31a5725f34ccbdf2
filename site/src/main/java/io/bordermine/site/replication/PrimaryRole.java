package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.replication.wire.Exchange;
import io.bordermine.site.replication.wire.ReplicationReply;
import io.bordermine.site.replication.wire.ReplicationRequest;
import io.bordermine.site.replication.wire.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The primary's side of replication with one replica process: one connection at a time. */
final class PrimaryRole implements RoleRunner.PairRole {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration READ_RETRY_DURATION = Duration.ofSeconds(3);
  private static final int MIN_BYTES_PER_MILLISECOND = 1000;
  private static final long MIN_RETRY_MILLIS = 25;
  private static final long MAX_RETRY_MILLIS = 400;

  private final Copy copy;
  private final PeerConnections peers;
  private final EventLoop loop;
  private final WriteQueue writes;
  private final NodeEndpoint replica;
  private final Supplier<RecordId> knownRecord;
  private final RoleRunner.Listener listener;
  private volatile SiteEpoch epoch;
  private @Nullable Session session;
  private Cancellable timer = () -> {};
  private long retryMillis = MIN_RETRY_MILLIS;
  private long unreadableSequence;
  private long unreadableSinceNanos;

  PrimaryRole(
      Copy copy,
      WriteQueue writes,
      SiteEpoch epoch,
      Supplier<RecordId> knownRecord,
      RoleRunner.Listener listener) {
    this.copy = copy;
    this.writes = writes;
    this.epoch = epoch;
    this.knownRecord = knownRecord;
    this.listener = listener;
    peers = new PeerConnections(copy, PeerConnections.REPLICATION);
    replica = Epochs.getReplica(epoch).getNode();
    loop = copy.runtime().loop();
    copy.state().setStage(CopyHealth.CONNECTING, "connecting to replica " + replica.getId());
    openSession();
  }

  @Override
  public void cancel() {
    closeSession("replication stopped");
  }

  @Override
  public void startEpoch(SiteEpoch next) {
    epoch = next;
    if (session != null) {
      session.resumeExchange();
    }
  }

  private void openSession() {
    Session opened = new Session();
    session = opened;
    opened.sendRequest(ReplicationRequest.newBuilder().setEpochId(epoch.getId()));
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

  /** A read error shows a bad sector only if it repeats while the rest of the disk works. */
  private boolean mayBeTransient(long sequence) {
    if (sequence != unreadableSequence || !copy.disk().canOverwrite()) {
      unreadableSequence = sequence;
      unreadableSinceNanos = loop.nanoTime();
    }
    return copy.disk().getHealth().findProblem().isPresent()
        && loop.nanoTime() - unreadableSinceNanos < READ_RETRY_DURATION.toNanos();
  }

  private void setTimer(Duration delay, Runnable task) {
    timer.cancel();
    timer = loop.schedule(delay, task);
  }

  private final class Session implements Connection.Handler {
    private final Reconciler reconciler = new Reconciler(copy, () -> epoch, knownRecord);
    private final Exchange.Builder exchange =
        Exchange.newBuilder().setPrimaryIncarnation(copy.runtime().random().nextLong());
    private final Connection connection;
    private boolean awaitingReply;
    private Duration replyTimeout = REPLY_TIMEOUT;
    private boolean reconciled;

    /** When the last request was sent, and the last one that has a reply. */
    private long requestNanos;

    private long answeredNanos;

    /** The last {@code reconciled_epoch_id} that has been sent. */
    private long announcedEpochId;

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
      if (reply.getInProgress()) {
        restartReplyTimer();
        return;
      }
      awaitingReply = false;
      answeredNanos = requestNanos;
      timer.cancel();
      if (!reply.getError().isEmpty()) {
        failSession(reply.getError());
        return;
      }
      copy.clocks().recordTime(ClockReadings.Source.REPLICA, reply.getTimeMillis());
      copy.itemCapacity().recordReply(reply);
      copy.clocks().recordPeerTrustedTime(reply.getTrustedMillis());
      copy.coordinatorRecord().mergePeerRecord(reply.getCoordinatorRecord());
      RecordId replicaTail = Reconciler.getTail(reply);
      if (reconciled && copy.getIndex().containsRecord(replicaTail)) {
        copy.getIndex().advanceCommitted(replicaTail);
        copy.state().publishState();
      }
      if (needsDisk(reply)) {
        submitReply(reply, false);
      } else if (session == this) {
        continueExchange(
            reply, ReplicationRequest.newBuilder().setReconciledEpochId(announcedEpochId), false);
      }
    }

    private boolean needsDisk(ReplicationReply reply) {
      return reconciler.getReconciledEpochId() != epoch.getId()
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
      boolean epochSettled = announcedEpochId == epoch.getId();
      if (epochSettled && recordCount == 0 && !heartbeatDue && !writes.needsExchange()) {
        idleReply = reply;
        setTimer(HEARTBEAT_INTERVAL, this::resumeExchange);
      } else {
        sendRequest(request);
      }
      announcedEpochId = request.getReconciledEpochId();
      if (transfer.getRecordsCount() > 0 || announcedEpochId != 0) {
        // An earlier session may have sent more than this one, until the logs are equal.
        boolean isKnown = announcedEpochId != 0 && transfer.getBase().isEmpty();
        copy.state()
            .setMaxSharedSequence(
                isKnown ? reply.getTailSequence() + transfer.getRecordsCount() : Long.MAX_VALUE);
      }
      if (!reconciled && announcedEpochId != 0) {
        reconciled = true;
        retryMillis = MIN_RETRY_MILLIS;
        writes.resumeWrites(reply.getTailSequence(), this::resumeExchange);
      }
      if (reconciled) {
        copy.lease().extendFrom(answeredNanos);
        listener.onReconciled(announcedEpochId);
        if (session == this) {
          copy.state().setStage(CopyHealth.REPLICATING, "");
        }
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
      failSession(String.valueOf(corruption.getMessage()));
      if (mayBeTransient(corruption.sequence)) {
        return;
      }
      copy.queue()
          .submitAction(
              () -> copy.getIndex().truncateChain(corruption.sequence - 1), () -> {}, _ -> {});
      listener.onLogInvalid();
    }

    private void sendRequest(ReplicationRequest.Builder request) {
      requestNanos = copy.runtime().loop().nanoTime();
      exchange.setNumber(exchange.getNumber() + 1);
      request.setExchange(exchange).setCoordinatorRecord(copy.coordinatorRecord().getRecord());
      request.setTrustedMillis(copy.clocks().getTrustedMillis());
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
