package io.bordermine.site.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SiteEpoch;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.site.epoch.Epochs;
import io.bordermine.site.log.HistoryFile;
import io.bordermine.site.log.format.RecordId;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.replication.wire.FollowReply;
import io.bordermine.site.replication.wire.FollowRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The role of every node outside the pair: copies the committed records from whichever copy it can
 * reach, so that little remains to copy when it becomes the replica. No write waits for it. It
 * returns the records that both copies have lost.
 */
final class LogFollower implements Cancellable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(20);

  private final Copy copy;
  private final HistoryFile history;
  private final SiteEpoch epoch;
  private final boolean holdsEarlierHistory;
  private final Supplier<RecordId> publishedRecord;
  private final PeerConnections peers;
  private final RecordTransfer transfers;
  private Cancellable timer = () -> {};
  private @Nullable Session session;

  LogFollower(
      Copy copy,
      HistoryFile history,
      SiteEpoch epoch,
      SiteEpoch stored,
      Supplier<RecordId> publishedRecord) {
    this.publishedRecord = publishedRecord;
    this.copy = copy;
    this.history = history;
    this.epoch = epoch;
    holdsEarlierHistory = Epochs.precedesAcceptedLoss(stored, epoch);
    peers = new PeerConnections(copy, PeerConnections.FOLLOW);
    transfers = copy.createTransfer();
    copy.state().setFollowedNode("");
    // The replica has less work than the primary.
    openSession(Epochs.getReplica(epoch).getNode());
  }

  @Override
  public void cancel() {
    timer.cancel();
    if (session != null) {
      session.connection.close();
      session = null;
    }
    copy.state().setFollowedNode("");
  }

  private void openSession(NodeEndpoint source) {
    Session opened = new Session(source);
    session = opened;
    opened.submitReply(FollowReply.getDefaultInstance());
  }

  private void setTimer(Duration delay, Runnable task) {
    timer.cancel();
    timer = copy.runtime().loop().schedule(delay, task);
  }

  /** Stores the content of {@code reply}, and returns the next request. Runs in the disk queue. */
  private FollowRequest applyReply(FollowReply reply) throws IOException {
    if (reply.getConflict()) {
      copy.runWrite(copy.store()::archiveRecords);
    }
    if (reply.hasCommittedSequence() && history.lacksEpoch(epoch)) {
      copy.runWrite(() -> history.recordEpoch(epoch));
    }
    transfers.applyTransfer(reply.getTransfer());
    if (reply.getTransfer().getRecordsCount() > 0) {
      // Stores the committed record, which after a restart can expose a copy's old disk.
      copy.runWrite(() -> copy.store().startGeneration(copy.store().getGeneration()));
    }
    LogIndex index = copy.getIndex();
    // A former copy's disk may not mark its last records as committed.
    index.advanceCommitted(publishedRecord.get());
    RecordId committed = index.getCommitted();
    // A former primary's records beyond the committed one may be no part of the site's history.
    SitePosition start =
        index.isComplete() ? index.getPosition(committed.sequence()) : index.getTail();
    RecordId witnessed = copy.spareRecords().findMissingFormerRecord(epoch);
    return FollowRequest.newBuilder()
        .setNumber(reply.getNumber() + 1)
        .setEpochId(epoch.getId())
        .setStart(Positions.encode(start))
        .setCommittedSequence(committed.sequence())
        .setCommittedHash(committed.chainHash())
        .setHistoryEpoch(getHistoryEpoch())
        .setWitnessedSequence(witnessed.sequence())
        .setWitnessedHash(witnessed.chainHash())
        .setMember(copy.settings().getMember())
        .setTransfer(
            transfers.readTransfer(
                reply.getTransfer(), findMissingSequence(reply), findLastValidSequence(start)))
        .build();
  }

  private long getHistoryEpoch() {
    long reconciledEpoch = holdsEarlierHistory ? 0 : copy.getHistoryEpoch();
    return history.isCurrentIn(epoch, copy.store().getGeneration())
        ? Math.max(reconciledEpoch, epoch.getAcceptedLossEpoch())
        : reconciledEpoch;
  }

  /** Returns the first sequence that the copies lack, or 0 unless their log is a prefix of this. */
  private long findMissingSequence(FollowReply reply) {
    RecordId copyTail = RecordId.of(Positions.decode(reply.getMissingAfter()));
    return reply.hasMissingAfter() && copy.getIndex().containsRecord(copyTail)
        ? copyTail.sequence() + 1
        : 0;
  }

  /** Of an abandoned log, only the records up to the published one are the site's. */
  private long findLastValidSequence(SitePosition committed) {
    if (!SpareRecords.isAbandoned(getHistoryEpoch(), epoch)) {
      return committed.sequence();
    }
    RecordId published = publishedRecord.get();
    return copy.getIndex().containsRecord(published)
        ? Math.min(committed.sequence(), published.sequence())
        : 0;
  }

  private final class Session implements Connection.Handler {
    private final NodeEndpoint source;
    private final Connection connection;

    /** The number of the request that awaits its reply, or -1. */
    private long awaitedNumber = -1;

    private long requestNanos;
    private boolean caughtUp;

    Session(NodeEndpoint source) {
      this.source = source;
      connection = peers.openConnection(source, this);
    }

    @Override
    public void onMessage(byte[] message) {
      if (session != this || !peers.isAuthorized(connection)) {
        switchSource();
        return;
      }
      try {
        FollowReply reply = FollowReply.parseFrom(message);
        if (reply.getNumber() == awaitedNumber) {
          awaitedNumber = -1;
          timer.cancel();
          submitReply(reply);
        }
      } catch (InvalidProtocolBufferException e) {
        switchSource();
      }
    }

    @Override
    public void onBulkProgress() {
      if (session != this || awaitedNumber < 0) {
        return;
      }
      setTimer(CATCH_UP_TIMEOUT, this::switchSource);
      if (copy.runtime().loop().nanoTime() - requestNanos > REPLY_TIMEOUT.toNanos()) {
        caughtUp = false;
        copy.state().setFollowedNode("");
      }
    }

    @Override
    public void onClose(String reason) {
      switchSource();
    }

    private void submitReply(FollowReply reply) {
      copy.coordinatorRecord().storeFollowedMark(reply.getLastChange());
      copy.queue()
          .submitTask(
              () -> applyReply(reply), request -> continueExchange(reply, request), this::onClose);
    }

    private void continueExchange(FollowReply reply, FollowRequest request) {
      if (session != this) {
        return;
      }
      boolean behind = request.getStart().getSequence() < reply.getCommittedSequence();
      caughtUp = reply.hasCommittedSequence() && (caughtUp || !behind);
      copy.state().setFollowedNode(caughtUp ? source.getId() : "");
      if (reply.hasCommittedSequence() && !behind) {
        copy.lease()
            .extendFrom(
                requestNanos,
                reply.hasLeaseMillis()
                    ? Duration.ofMillis(reply.getLeaseMillis())
                    : ReadinessLease.DURATION);
      }
      if (request.getNumber() == 1) {
        sendRequest(request, REPLY_TIMEOUT);
      } else if (request.getTransfer().getRecordsCount() > 0) {
        sendRequest(request, CATCH_UP_TIMEOUT);
      } else if (behind || request.getTransfer().getRepairsCount() > 0) {
        sendRequest(request, caughtUp ? REPLY_TIMEOUT : CATCH_UP_TIMEOUT);
      } else if (caughtUp) {
        setTimer(POLL_INTERVAL, () -> sendRequest(request, REPLY_TIMEOUT));
      } else {
        switchSource();
      }
    }

    private void sendRequest(FollowRequest request, Duration timeout) {
      awaitedNumber = request.getNumber();
      requestNanos = copy.runtime().loop().nanoTime();
      PeerConnections.sendMessage(connection, request.toByteArray());
      setTimer(timeout, this::switchSource);
    }

    private void switchSource() {
      if (session == this) {
        cancel();
        NodeEndpoint replica = Epochs.getReplica(epoch).getNode();
        NodeEndpoint next = source.equals(replica) ? Epochs.getPrimary(epoch).getNode() : replica;
        setTimer(caughtUp ? Duration.ZERO : POLL_INTERVAL, () -> openSession(next));
      }
    }
  }
}
