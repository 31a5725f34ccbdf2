package io.bordermine.coordinator.state.leadership;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.coordinator.state.log.StateLog;
import io.bordermine.coordinator.state.model.ClusterState;
import io.bordermine.coordinator.state.model.LossNotice;
import io.bordermine.coordinator.state.wire.LogProof;
import io.bordermine.coordinator.state.wire.MembershipEvent;
import io.bordermine.coordinator.state.wire.StateChange;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.protocol.wire.SharedSettings;
import io.bordermine.protocol.wire.SiteAssignment;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One uninterrupted period of leadership. It keeps one log entry in flight, so each change is
 * computed from the state that it will apply to, and publications that arrive meanwhile share the
 * next entry. Confined to the event loop.
 */
public final class LeaderTerm {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration SETTINGS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SLOW_APPEND = Duration.ofMillis(500);
  private static final long ANY_MEMBERSHIP_VERSION = -1;

  private final EventLoop loop;
  private final StateLog log;
  private final long term;
  private final long leadershipId;
  private final LongSupplier machineId;
  private final CutCertainty certainty;
  private final ChangeWitnesses witnesses;
  private final CopyReports copyReports;
  private final ConditionQueue conditions;
  private final ChangeConfirmations confirmations;
  private final Runnable onStateChange;
  private final Queue<Command> commands = new ArrayDeque<>();
  private final List<Publication> publications = new ArrayList<>();
  private List<CompletableFuture<Void>> inFlight = List.of();
  private Runnable onChangeMarked = () -> {};
  private boolean loggingLeadership;
  private volatile boolean leadershipAnnounced;
  private boolean loggingFirstStart;
  private boolean loggingSettings;
  private volatile boolean settingsCurrent;
  private @Nullable SharedSettings configuredSettings;
  private boolean ended;

  private record Command(
      Function<ClusterState, StateChange.Builder> createChange, CompletableFuture<Void> result) {}

  private record Publication(long membershipVersion, Cut cut, CompletableFuture<Void> result) {}

  /**
   * {@code onStateChange} runs when {@link #getLeaderState} changes other than by a publication.
   */
  public LeaderTerm(
      EventLoop loop,
      StateLog log,
      long term,
      long leadershipId,
      LongSupplier machineId,
      LogProof proof,
      CopyReports copyReports,
      Runnable onStateChange) {
    this.copyReports = copyReports;
    this.loop = loop;
    this.log = log;
    this.term = term;
    this.leadershipId = leadershipId;
    this.machineId = machineId;
    this.onStateChange = onStateChange;
    certainty = new CutCertainty(proof, log.getState(), leadershipId, machineId);
    witnesses = new ChangeWitnesses(leadershipId, copyReports);
    conditions = new ConditionQueue(loop);
    confirmations = new ChangeConfirmations(log, leadershipId, copyReports, conditions);
    leadershipAnnounced = proof == LogProof.POSSIBLY_STALE;
  }

  /** Adds the id of this leadership to {@code assignment}. Any thread may call it. */
  public SiteAssignment describeLeadership(SiteAssignment assignment) {
    return assignment.toBuilder()
        .setLeadershipId(leadershipId)
        .setRememberLeadership(leadershipAnnounced)
        .setCoordinatorMachineId(machineId.getAsLong())
        .setFormerDisksFenced(certainty.isFenced(log.getState()))
        .build();
  }

  /** Logs a first entry, with which the followers catch up. */
  public void start() {
    if (certainty.getProof() == LogProof.WITNESSED
        || certainty.defersLeadershipId(log.getState())) {
      submitCommand(_ -> StateChange.newBuilder(), new CompletableFuture<>());
    }
    logLeadership();
  }

  /** Logs the id of this leadership, unless that would overwrite echoes that are still needed. */
  void logLeadership() {
    if (loggingLeadership
        || ended
        || certainty.getProof() == LogProof.WITNESSED
        || !log.getState().isInitialized()) {
      return;
    }
    if (certainty.defersLeadershipId(log.getState())) {
      leadershipAnnounced = true;
      appendStaleMark();
      return;
    }
    loggingLeadership = true;
    leadershipAnnounced |= certainty.getProof() == LogProof.POSSIBLY_STALE;
    CompletableFuture<Void> result = new CompletableFuture<>();
    submitCommand(_ -> StateChange.newBuilder().addLeadershipIds(leadershipId), result);
    Tasks.addCallbacks(
        result,
        loop,
        _ -> leadershipAnnounced = true,
        _ ->
            loop.schedule(
                RETRY_DELAY,
                () -> {
                  loggingLeadership = false;
                  logLeadership();
                }));
  }

  /**
   * The fence counts only once an entry marks the log as possibly stale, and no request may ever
   * append one.
   */
  private void appendStaleMark() {
    if (!ended && certainty.getProof() == LogProof.POSSIBLY_STALE) {
      CompletableFuture<Void> result = new CompletableFuture<>();
      submitCommand(_ -> StateChange.newBuilder(), result);
      Tasks.addCallbacks(
          result, loop, _ -> {}, _ -> loop.schedule(RETRY_DELAY, this::appendStaleMark));
    }
  }

  /** Uses the last heartbeats of the reachable copies to rule out a lost publication. */
  public void recordEvidence(List<CopyStatus> reports, Set<String> foundingSites) {
    ClusterState state = log.getState();
    updateCertainty(() -> certainty.recordEchoes(state, reports));
    List<String> uncertainInitialSites =
        foundingSites.stream().filter(state.getUncertainSites()::contains).sorted().toList();
    if (!uncertainInitialSites.isEmpty()
        && !loggingFirstStart
        && FirstStart.isProven(state, foundingSites, leadershipId, reports)) {
      loggingFirstStart = true;
      updateCertainty(certainty::recordFirstStart);
      CompletableFuture<Void> result = new CompletableFuture<>();
      submitCommand(
          _ ->
              StateChange.newBuilder()
                  .addAllConfirmedSites(uncertainInitialSites)
                  .setPossiblyIncomplete(false),
          result);
      Tasks.addCallbacks(result, loop, _ -> {}, _ -> loggingFirstStart = false);
    }
  }

  /** Sets the listener that runs when the sites have a new mark to store. */
  public void setChangeListener(Runnable listener) {
    onChangeMarked = listener;
  }

  public ChangeConfirmations getConfirmations() {
    return confirmations;
  }

  /** Takes the marks of {@code reports}, and returns whether a loss has yet to be logged. */
  public boolean recordChangeEchoes(List<CopyStatus> reports) {
    witnesses.recordEchoes(log.getState(), reports);
    SharedSettings stored = log.getState().getChanges().settings();
    if (!InitialSettings.includeLateSites(stored, reports).equals(stored)) {
      logSettings(state -> createLateSettingsChange(state, reports));
    }
    checkConditions();
    return witnesses.hasUnloggedLoss(log.getState());
  }

  private boolean isOutdated() {
    return witnesses.isOutdated(log.getState());
  }

  /** Stores settings from {@code configured} if neither the log nor any site's mark has any. */
  public void initializeSettings(SharedSettings configured) {
    configuredSettings = configured;
    checkConditions();
  }

  /** Completes once no site can hold later settings than the log. */
  public CompletableFuture<Void> confirmSettings() {
    return waitForSettings(this::hasReceivedAllMarks);
  }

  /** Also completes once a loss is logged, so that a restore need not wait for an absent site. */
  public CompletableFuture<Void> confirmSettingsOrLoss() {
    return waitForSettings(() ->
        hasReceivedAllMarks()
            || (LossNotice.isStoredIn(log.getState())
                && !witnesses.hasUnloggedLoss(log.getState())));
  }

  private CompletableFuture<Void> waitForSettings(BooleanSupplier condition) {
    return conditions.waitUntil(
        () -> log.getState().getChanges().hasSettings() && condition.getAsBoolean(),
        SETTINGS_TIMEOUT,
        () ->
            "the current settings are unknown until the uncertain sites in `bordermine status` have reported. "
                + ClusterStateStore.UNCERTAIN_SITE_REMEDY);
  }

  /** Returns whether no site is known to hold other settings. Any thread may call it. */
  public boolean areSettingsCurrent() {
    return settingsCurrent;
  }

  private boolean hasReceivedAllMarks() {
    ClusterState state = log.getState();
    return state.isInitialized()
        && !witnesses.hasUnloggedLoss(state)
        && (certainty.isCertain(state) || !certainty.hasUnreportedMember(state));
  }

  private void checkConditions() {
    SharedSettings configured = configuredSettings;
    settingsCurrent = hasReceivedAllMarks() && !isOutdated();
    if (configured != null && !log.getState().getChanges().hasSettings() && hasReceivedAllMarks()) {
      logSettings(state -> createSettingsChange(state, configured));
    }
    conditions.checkConditions();
  }

  private void logSettings(Function<ClusterState, StateChange.Builder> createChange) {
    if (!loggingSettings) {
      loggingSettings = true;
      CompletableFuture<Void> result = new CompletableFuture<>();
      submitCommand(createChange, result);
      Tasks.addCallbacks(
          result,
          loop,
          _ -> loggingSettings = false,
          _ -> loop.schedule(RETRY_DELAY, () -> loggingSettings = false));
    }
  }

  private StateChange.Builder createLateSettingsChange(
      ClusterState state, List<CopyStatus> reports) {
    SharedSettings stored = state.getChanges().settings();
    SharedSettings merged = InitialSettings.includeLateSites(stored, reports);
    return merged.equals(stored)
        ? StateChange.newBuilder()
        : StateChange.newBuilder().setSettings(merged);
  }

  private StateChange.Builder createSettingsChange(ClusterState state, SharedSettings configured) {
    if (state.getChanges().hasSettings() || !hasReceivedAllMarks()) {
      return StateChange.newBuilder();
    }
    List<CopyStatus> memberReports =
        copyReports.listReports().stream()
            .filter(report -> state.findSite(report.getSite()).isPresent())
            .toList();
    return StateChange.newBuilder()
        .setSettings(
            InitialSettings.mergeConfigurations(
                configured, log.exchangeConfiguredSettings(configured), memberReports));
  }

  /** Treats a witnessed log as possibly stale, so that the sites may store this leadership's id. */
  public void abandonEchoes() {
    updateCertainty(certainty::abandonEchoes);
  }

  /** Records what the operator of {@code confirm-cut} has stated about former hosts. */
  public void recordStatement(boolean formerDisksDeleted) {
    updateCertainty(() -> certainty.recordStatement(formerDisksDeleted));
  }

  private void updateCertainty(Runnable update) {
    boolean wasWitnessed = certainty.getProof() == LogProof.WITNESSED;
    boolean wasFenced = certainty.isFenced(log.getState());
    update.run();
    if (wasWitnessed != (certainty.getProof() == LogProof.WITNESSED)
        || wasFenced != certainty.isFenced(log.getState())) {
      logLeadership();
      onStateChange.run();
    }
  }

  /**
   * Confirms every site at its stored position. If the disks are known to be old, the uncertain
   * members must be among {@code lowerSites}.
   */
  public void confirmCut(Set<String> lowerSites, CompletableFuture<Void> result) {
    if (certainty.isFenced(log.getState())) {
      submitCommand(state -> createConfirmation(state, lowerSites), result);
    } else {
      result.completeExceptionally(
          new BordermineException(
              ErrorCode.SITE_UNREACHABLE,
              "too few sites have stored this leader's id, so a coordinator's data directory on a"
                  + " former host could later be taken for the current one. Start more sites, with both copies. Or"
                  + " delete those directories, if there are any, and repeat the command with"
                  + " --former-disks-deleted (formerDisksDeleted)"));
    }
  }

  private StateChange.Builder createConfirmation(ClusterState state, Set<String> lowerSites) {
    if (!LossNotice.isStoredIn(state) && !witnesses.hasUnloggedLoss(state)) {
      return StateChange.newBuilder().addAllConfirmedSites(state.streamKnownSites().toList());
    }
    new LossAcceptance(state, copyReports)
        .requireAcceptedSites(certainty.listUncertainMembers(state), lowerSites);
    return StateChange.newBuilder().addAllConfirmedSites(state.getMembership().getSites());
  }

  public long getTerm() {
    return term;
  }

  public ClusterStateStore.LeaderState getLeaderState() {
    ClusterState state = log.getState();
    return new ClusterStateStore.LeaderState(
        term,
        state.getMembership(),
        state.getPublishedCut(),
        certainty.listUncertainMembers(state),
        certainty.listUnreportedMembers(state),
        certainty.isFenced(state));
  }

  /** Completes when this coordinator has led at some time after the call. */
  public void confirmLeadership(CompletableFuture<Void> result) {
    if (ended) {
      failRequest(result, describeEnd());
    } else {
      publishCut(ANY_MEMBERSHIP_VERSION, Cut.EMPTY, result);
    }
  }

  public void publishCut(long membershipVersion, Cut cut, CompletableFuture<Void> result) {
    CompletableFuture<Void> logged = result;
    if (membershipVersion != ANY_MEMBERSHIP_VERSION && isOutdated()) {
      failRequest(result, LossNotice.REFUSAL);
      // The positions are valid, and confirm their sites.
      logged = new CompletableFuture<>();
    }
    publications.add(new Publication(membershipVersion, cut, logged));
    appendNextChange();
  }

  public void submitCommand(
      Function<ClusterState, StateChange.Builder> createChange, CompletableFuture<Void> result) {
    if (ended) {
      failRequest(result, describeEnd());
      return;
    }
    commands.add(new Command(createChange, result));
    appendNextChange();
  }

  public boolean hasEnded() {
    return ended;
  }

  public void end() {
    ended = true;
    String message = describeEnd();
    conditions.close(message);
    inFlight.forEach(result -> failRequest(result, message));
    commands.forEach(command -> failRequest(command.result, message));
    publications.forEach(publication -> failRequest(publication.result, message));
  }

  private String describeEnd() {
    return "this coordinator's leadership in term " + term + " has ended";
  }

  public static void failRequest(CompletableFuture<Void> result, String message) {
    result.completeExceptionally(new BordermineException(ErrorCode.UNAVAILABLE, message));
  }

  private void appendNextChange() {
    while (inFlight.isEmpty() && !commands.isEmpty()) {
      Command command = commands.remove();
      try {
        appendChange(command.createChange.apply(log.getState()), List.of(command.result), false);
      } catch (BordermineException e) {
        command.result.completeExceptionally(e);
      }
    }
    if (inFlight.isEmpty()) {
      appendPublications();
    }
  }

  private void appendPublications() {
    ClusterState state = log.getState();
    long version = state.getMembership().version();
    List<Cut> cuts = new ArrayList<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (Publication publication : publications) {
      if (publication.membershipVersion == version
          || publication.membershipVersion == ANY_MEMBERSHIP_VERSION) {
        cuts.add(publication.cut);
        results.add(publication.result);
      } else {
        failRequest(
            publication.result,
            "the cut has membership version %d, but the current version is %d"
                .formatted(publication.membershipVersion, version));
      }
    }
    publications.clear();
    if (!cuts.isEmpty()) {
      StateChange.Builder change = state.createPublication(cuts);
      if (!certainty.isCertain(state)) {
        // Only a stored position confirms a site, and a cut may name only some sites.
        cuts.stream()
            .flatMap(cut -> cut.positions().keySet().stream())
            .distinct()
            .filter(site -> certainty.isUncertain(state, site))
            .forEach(change::addConfirmedSites);
      }
      appendChange(change, results, true);
    }
  }

  private void appendChange(
      StateChange.Builder builder, List<CompletableFuture<Void>> results, boolean publication) {
    certainty.addUncertainty(log.getState(), builder);
    witnesses.markChange(log.getState(), builder);
    inFlight = results;
    StateChange change = builder.setTerm(term).setVerified(true).build();
    long startNanos = loop.nanoTime();
    Tasks.addCallbacks(
        log.appendChange(change),
        loop,
        _ -> {
          logIfSlow(Duration.ofNanos(loop.nanoTime() - startNanos));
          finishAppend(() -> confirmChange(change, results, publication));
        },
        error ->
            finishAppend(() -> {
              String message = "the coordinator state cannot be written: " + error.getMessage();
              LOGGER.warn("Term {}: {}", term, message);
              results.forEach(result -> failRequest(result, message));
            }));
  }

  /** Every answer waits for an entry, so this explains a long stage {@code answering}. */
  private void logIfSlow(Duration duration) {
    if (duration.compareTo(SLOW_APPEND) > 0) {
      LOGGER.info("Term {}: an entry took {} ms to become durable", term, duration.toMillis());
    }
  }

  private void finishAppend(Runnable completeRequests) {
    if (!ended) {
      completeRequests.run();
      inFlight = List.of();
      appendNextChange();
    }
  }

  private void confirmChange(
      StateChange change, List<CompletableFuture<Void>> results, boolean publication) {
    updateCertainty(() -> certainty.recordChange(log.getState(), change));
    if (change.getEventsCount() > 0) {
      logLeadership();
    }
    for (MembershipEvent event : change.getEventsList()) {
      LOGGER.info("Membership version {}: {}", event.getVersion(), event.getDescription());
    }
    if ((!publication && change.getConfirmedSitesCount() > 0) || change.getEventsCount() > 0) {
      onStateChange.run();
    }
    if (change.getChangeMarksCount() > 0) {
      onChangeMarked.run();
    }
    results.forEach(result -> result.complete(null));
    checkConditions();
  }
}
