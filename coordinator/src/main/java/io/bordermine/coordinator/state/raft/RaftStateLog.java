package io.bordermine.coordinator.state.raft;

import io.bordermine.coordinator.state.io.Attachments;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.coordinator.state.io.PeerChannel;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.log.StateLog;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.DocumentSet;
import io.bordermine.coordinator.state.raft.RaftDirectory.DamagedLogException;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.PeerRequest;
import io.bordermine.coordinator.state.wire.PeerStatus;
import io.bordermine.coordinator.state.wire.PeerStatusRequest;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Disk;
import io.bordermine.runtime.NodeRuntime;
import io.bordermine.runtime.health.DiskMonitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state log of three coordinators. It polls the peers and restarts Ratis after a failure. */
public final class RaftStateLog implements StateLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftStateLog.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final String ABANDONED_LOG_DESCRIPTION =
      "the Raft log has another history than those of the other coordinators";
  private static final long MIN_FREE_BYTES = 16 << 20;
  private static final int WRITE_PROBE_BYTES = 4 << 20;
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("raft-", 0).daemon().factory();

  private final NodeRuntime runtime;
  private final RaftSettings settings;
  private final @Nullable Disk memory;
  private final DiskMonitor disk;
  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(4, THREADS);
  private final CommitReportExchange commitReports = new CommitReportExchange();
  private final List<Cancellable> resources = new ArrayList<>();
  private volatile Optional<RaftNode> node = Optional.empty();
  private Optional<RaftNode> stoppedNode = Optional.empty();
  private volatile DocumentSet documentsAtStop = ClusterState.EMPTY.getDocuments();
  private volatile boolean logDamaged;
  private boolean logAbandoned;
  private volatile boolean diskFull;

  /** The peers that answered their last poll while {@link #logDamaged}. */
  private final Map<String, PeerStatus> peerStatuses = new ConcurrentHashMap<>();

  private volatile String failure = "the Raft server is starting";
  private volatile @Nullable RoleListener listener;
  private Optional<RaftNode.Leadership> reportedLeadership = Optional.empty();

  public RaftStateLog(DiskMonitor disk, RaftSettings settings, @Nullable Disk memory)
      throws IOException {
    this.disk = disk;
    runtime = disk.getRuntime();
    this.settings = settings;
    this.memory = memory;
    ensureNodeRunning();
  }

  @Override
  public void start(RoleListener listener) {
    this.listener = listener;
    resources.add(
        PeerChannel.serveRequests(
            runtime,
            PeerChannel.RAFT_SERVICE,
            Executors.newCachedThreadPool(THREADS),
            request -> getNode().handleRequest(request)));
    for (NodeEndpoint peer : settings.peers()) {
      PeerChannel channel = new PeerChannel(runtime, peer, PeerChannel.RAFT_SERVICE, POLL_TIMEOUT);
      resources.add(channel::close);
      Tasks.repeatTask(
          scheduler, "poll " + peer.getId(), POLL_INTERVAL, () -> pollPeer(peer.getId(), channel));
    }
    Tasks.repeatTask(
        scheduler, "run the Raft server", MAINTENANCE_INTERVAL, this::ensureNodeRunning);
    // It has a thread of its own, because it may block.
    Tasks.repeatTask(
        scheduler, "read the free space", MAINTENANCE_INTERVAL, () -> diskFull = isDiskFull());
  }

  private void pollPeer(String peerId, PeerChannel channel) throws IOException {
    if (!logDamaged) {
      peerStatuses.remove(peerId);
      getNode().pollPeer(peerId, channel, disk.getSyncDuration());
      return;
    }
    var request = PeerStatusRequest.newBuilder().setSender(settings.id()).setRecovering(true);
    try {
      peerStatuses.put(
          peerId, channel.call(PeerRequest.newBuilder().setStatus(request)).getStatus());
    } catch (IOException e) {
      peerStatuses.remove(peerId);
    }
  }

  private void ensureNodeRunning() throws IOException {
    node.ifPresent(RaftNode::checkElection);
    // This comes first, because reading the log of a closed server throws.
    if (node.filter(RaftNode::hasFailed).isPresent()) {
      stopNode(RaftNode.FAILURE_DESCRIPTION);
    }
    if (node.filter(RaftNode::isHistoryAbandoned).isPresent()) {
      logAbandoned = true;
      stopNode(ABANDONED_LOG_DESCRIPTION);
    }
    boolean unwritable =
        disk.getSecondsWithoutProbe() > RaftNode.MAX_CHECKS_WITHOUT_SYNC || diskFull;
    if (node.filter(current -> current.checkLeaderDisk(unwritable)).isPresent()) {
      LOGGER.warn("Leaving the group, because the disk of {} is full or stalled", settings.id());
      stopNode("the disk of " + settings.directory() + " is full or stalled");
    }
    if (node.isEmpty() && stoppedNode.stream().allMatch(RaftNode::hasReleasedFiles)) {
      stoppedNode = Optional.empty();
      startNode();
    }
    reportRole();
  }

  /** A failed start changes no entry, and is repeated. */
  private void startNode() throws IOException {
    Path directory = Files.createDirectories(settings.directory());
    if (!checkWritable(directory)) {
      return;
    }
    try {
      if (logAbandoned) {
        logAbandoned = false;
        replaceLog("abandoned", ABANDONED_LOG_DESCRIPTION);
      }
      if (!new RaftDirectory(settings).exists() && Attachments.existOn(runtime.disk())) {
        throw new DamagedLogException(
            directory + " is empty, although the disk has saved results", null);
      }
      node = Optional.of(new RaftNode(runtime, settings, memory, commitReports, this::reportRole));
      logDamaged = false;
    } catch (DamagedLogException e) {
      replaceDamagedLog(e);
    } catch (IOException | RuntimeException e) {
      if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
          .anyMatch(cause ->
              cause instanceof Frames.UnsupportedFormatException
                  || cause instanceof AccessDeniedException)) {
        throw e;
      }
      reportFailure("the Raft server cannot start, and tries again: " + e);
    }
  }

  private void replaceDamagedLog(DamagedLogException damage) throws IOException {
    logDamaged = true;
    if (!RecoveryGate.isLogReplaceable(damage.findLogEnd(), List.copyOf(peerStatuses.values()))) {
      reportFailure(
          damage.getMessage()
              + ". This coordinator waits for a peer that has all of its entries. If none has, "
              + "repair the disk, or accept their loss by starting it with an empty data directory");
      return;
    }
    replaceLog("corrupt", Objects.requireNonNull(damage.getMessage()));
  }

  private void replaceLog(String reason, String description) throws IOException {
    var directory = new RaftDirectory(settings);
    Path target = directory.quarantineFiles(reason, runtime.random().nextLong());
    LOGGER.error("{}. Moved the log to {}; copying it from the peers", description, target);
    directory.prepareFiles();
  }

  private void reportFailure(String message) {
    if (!message.equals(failure)) {
      LOGGER.error("{}", message);
    }
    failure = message;
  }

  private boolean isDiskFull() {
    return Math.min(settings.directory().toFile().getUsableSpace(), runtime.disk().getFreeBytes())
        < MIN_FREE_BYTES;
  }

  /** Keeps a failing disk from starting a server. Free space does not reflect a quota. */
  private boolean checkWritable(Path directory) throws IOException {
    if (isDiskFull()) {
      failure = "the disk of " + directory + " has fewer than " + MIN_FREE_BYTES + " free bytes";
      return false;
    }
    try {
      disk.requireSpace(WRITE_PROBE_BYTES);
      return true;
    } catch (IOException e) {
      failure = "the disk of " + directory + " is not writable: " + e.getMessage();
      return false;
    }
  }

  private void stopNode(String reason) throws IOException {
    Optional<RaftNode> stopped = node;
    failure = reason;
    documentsAtStop = getDocuments();
    node = Optional.empty();
    reportRole();
    if (stopped.isPresent()) {
      stoppedNode = stopped;
      stopped.get().close();
    }
  }

  private void reportRole() {
    runtime
        .loop()
        .execute(() -> {
          RoleListener recipient = listener;
          Optional<RaftNode.Leadership> leadership = node.flatMap(RaftNode::findLeadership);
          if (recipient == null || leadership.equals(reportedLeadership)) {
            return;
          }
          reportedLeadership.ifPresent(ended -> {
            LOGGER.info("Leadership of {} in term {} has ended", settings.id(), ended.term());
            recipient.onFollowing();
          });
          reportedLeadership = leadership;
          leadership.ifPresent(current -> {
            LogProof proof = current.node().getLeaderProof(current.term());
            LOGGER.info("{} leads in term {} (log: {})", settings.id(), current.term(), proof);
            recipient.onLeading(current.term(), proof);
          });
        });
  }

  private RaftNode getNode() throws IOException {
    return node.filter(current -> !current.hasFailed()).orElseThrow(() -> new IOException(failure));
  }

  @Override
  public ClusterState getState() {
    return node.map(RaftNode::getState).orElse(ClusterState.EMPTY);
  }

  @Override
  public DocumentSet getDocuments() {
    return node.map(current -> current.getState().getDocuments()).orElseGet(() -> documentsAtStop);
  }

  @Override
  public CompletableFuture<Void> appendChange(StateChange change) {
    try {
      return getNode().appendChange(change);
    } catch (IOException | RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public List<CopyStatus> exchangeCommitReports(List<CopyStatus> reports) {
    return commitReports.exchangeReports(reports);
  }

  @Override
  public List<SharedSettings> exchangeConfiguredSettings(SharedSettings configured) {
    return commitReports.exchangeSettings(configured);
  }

  @Override
  public void setReachableSiteCount(int siteCount) {
    node.ifPresent(current -> current.setReachableSiteCount(siteCount));
  }

  @Override
  public void setLoadingTiers(boolean loading) {
    node.ifPresent(current -> current.setLoadingTiers(loading));
  }

  @Override
  public boolean hasLostMajority() {
    return node.filter(RaftNode::hasLostMajority).isPresent();
  }

  @Override
  public boolean isPeerSilent(String peerId) {
    return node.filter(current -> current.isPeerSilent(peerId)).isPresent();
  }

  @Override
  public Optional<String> getLeaderId() {
    return node.flatMap(RaftNode::getLeaderId);
  }

  @Override
  public Optional<String> findProblem() {
    return node.map(RaftNode::findProblem).orElse(Optional.of(failure));
  }

  @Override
  public void close() {
    // An interrupt would close the file channels of a starting server.
    scheduler.shutdown();
    resources.forEach(Cancellable::cancel);
    try {
      scheduler.close();
      stopNode("the coordinator has stopped");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
