package io.bordermine.coordinator.engine.standby;

import io.bordermine.coordinator.engine.context.WorkQueue;
import io.bordermine.coordinator.engine.counts.MemoryLimitException;
import io.bordermine.coordinator.engine.counts.SiteReport;
import io.bordermine.coordinator.engine.standby.ReplayedSums.Change;
import io.bordermine.coordinator.engine.storage.LogEntry;
import io.bordermine.coordinator.engine.storage.ReplyLog;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore.Backlog;
import io.bordermine.protocol.wire.StoredAdvance;
import io.bordermine.protocol.wire.StoredCheckpoint;
import io.bordermine.protocol.wire.StoredChunks;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.protocol.wire.StoredManifest;
import io.bordermine.protocol.wire.StoredTier;
import io.bordermine.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One tier as the reply log describes it. Headers update the contributions at once, and the sums
 * follow on workers. Any record may be missing: a reply that does not continue its site is skipped,
 * and the next manifest corrects that site. Confined to the event loop.
 */
public final class StandbyTier {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyTier.class);

  private final NodeRuntime runtime;
  private final ReplyLog log;
  private final long id;
  private final StandbyReports reports;
  private final ReplayBudget budget;
  private final WorkQueue work;

  /** Completes when the sums have first been computed, or have been given up. */
  final CompletableFuture<Void> firstReplay = new CompletableFuture<>();

  private final Map<String, LoggedContribution> contributions = new LinkedHashMap<>();
  private final Map<String, LogEntry> forecasts = new LinkedHashMap<>();
  private final Map<String, String> nodesBySite = new HashMap<>();
  private final Set<Long> manifestOffsets = new HashSet<>();

  /** The changes after {@link #checkpoint}, or after the first manifest. */
  private final List<Change> history = new ArrayList<>();

  /** The changes that {@link #sums} will lack. */
  private final List<Change> pending = new ArrayList<>();

  private final CompletableFuture<ReplayedSums> result = new CompletableFuture<>();
  private StoredTier stored = StoredTier.getDefaultInstance();
  private List<StoredChunks> otherChains = List.of();
  private @Nullable StoredCheckpoint checkpoint;

  /** The last operation on the sums; null if they must be computed from the start. */
  private @Nullable CompletableFuture<ReplayedSums> sums;

  /** Why the plan cannot be read, or does not fit. Only a new record of it can change that. */
  private @Nullable Throwable planFailure;

  /**
   * The end of the log at the last request for an update, and at the start of the last one that has
   * ended.
   */
  private long requestedOffset;

  private long appliedOffset;

  /** What the running update reads; null unless it only adds changes to finished sums. */
  private @Nullable List<SiteVector> runningRecords;

  private Backlog backlog = Backlog.NONE;
  private boolean planChanged;
  private boolean updating;
  private boolean taken;
  private volatile boolean closed;
  private volatile boolean aborted;

  StandbyTier(
      NodeRuntime runtime,
      ReplyLog log,
      long id,
      long memoryBytes,
      ReplayBudget budget,
      WorkQueue work) {
    this.work = work;
    this.budget = budget;
    reports = new StandbyReports(runtime, memoryBytes);
    this.runtime = runtime;
    this.log = log;
    this.id = id;
  }

  public long getId() {
    return id;
  }

  public StoredTier getStored() {
    return stored;
  }

  boolean hasManifest() {
    return !manifestOffsets.isEmpty();
  }

  public Collection<LoggedContribution> getContributions() {
    return contributions.values();
  }

  public Collection<LogEntry> getForecasts() {
    return forecasts.values();
  }

  public Map<SiteVector, SiteReport> getAbsentReports() {
    return reports.getReports(getContributions());
  }

  /** Returns, for each site, the copy that has replied last. */
  public Map<String, String> getPreferredNodes() {
    return nodesBySite;
  }

  /** Returns the last checkpoint, which has no parts if there is none. */
  public StoredCheckpoint getCheckpoint() {
    return Objects.requireNonNullElse(checkpoint, StoredCheckpoint.getDefaultInstance());
  }

  /** Returns the records that a restart would add to the last checkpoint. */
  public Backlog getBacklog() {
    return backlog;
  }

  private LoggedContribution getContribution(String site) {
    return contributions.getOrDefault(site, LoggedContribution.NONE);
  }

  /** Returns whether copying this tier's sums saves most of the work for {@code manifest}. */
  boolean hasSimilarSums(StoredManifest manifest) {
    long equalCount =
        manifest.getContributionsList().stream()
            .map(other -> new LoggedContribution(other, SiteVector.EMPTY))
            .filter(other ->
                other.isSummed() && other.addsSameAs(getContribution(other.stored().getSite())))
            .count();
    return sums != null
        && 2 * equalCount
            > getContributions().stream().filter(LoggedContribution::isSummed).count();
  }

  /** Starts as a copy of {@code parent}, which the first manifest then corrects. */
  void copyFrom(StandbyTier parent) {
    CompletableFuture<ReplayedSums> original = parent.sums;
    if (original != null) {
      sums =
          original.thenApplyAsync(
              replayed -> replayed.copy(this::reserveBytes), runtime.backgroundWorkers());
      parent.sums = sums.thenCompose(_ -> original);
      contributions.putAll(parent.contributions);
      pending.addAll(parent.pending);
    }
  }

  void applyEntry(LogEntry entry) {
    long offset = entry.chunk().offset();
    switch (entry.header().getBodyCase()) {
      case ADVANCE -> applyAdvance(entry);
      case CONTRIBUTION -> {
        if (hasManifest()) {
          replaceContribution(offset, entry.header().getContribution());
        }
      }
      case TIER -> applyTier(offset, entry.header().getTier());
      case CHECKPOINT -> applyCheckpoint(entry.header().getCheckpoint());
      case FORECAST -> forecasts.put(entry.header().getForecast().getSite(), entry);
      default -> {}
    }
  }

  private void applyAdvance(LogEntry entry) {
    StoredAdvance advance = entry.header().getAdvance();
    StoredContribution target = advance.getTarget();
    nodesBySite.put(target.getSite(), advance.getNode());
    LoggedContribution old = getContribution(target.getSite());
    StoredContribution from =
        target.toBuilder()
            .setPlanVersion(advance.getBaseVersion())
            .setPosition(advance.getFrom())
            .build();
    if (hasManifest() && old.addsSameAs(new LoggedContribution(from, SiteVector.EMPTY))) {
      Change change = new ReplayedSums.Advance(entry.chunk().offset(), advance, entry.chunk());
      SiteVector added = change.records();
      contributions.put(
          target.getSite(),
          new LoggedContribution(target, old.isSummed() ? old.vector().append(added) : added));
      addChange(change);
    }
  }

  private void applyTier(long offset, StoredTier tier) {
    stored = tier.toBuilder().clearManifest().build();
    planChanged = true;
    planFailure = null;
    if (tier.hasManifest()) {
      manifestOffsets.add(offset);
      otherChains = tier.getManifest().getOtherChainsList();
      Set<String> removedSites = new HashSet<>(contributions.keySet());
      for (StoredContribution contribution : tier.getManifest().getContributionsList()) {
        removedSites.remove(contribution.getSite());
        replaceContribution(offset, contribution);
      }
      for (String site : removedSites.stream().sorted().toList()) {
        addReport(offset, getContribution(site), -1);
        contributions.remove(site);
      }
    }
  }

  private void replaceContribution(long offset, StoredContribution replacement) {
    LoggedContribution old = getContribution(replacement.getSite());
    LoggedContribution logged = LoggedContribution.decode(replacement);
    contributions.put(replacement.getSite(), logged);
    if (!old.addsSameAs(logged)) {
      addReport(offset, old, -1);
      addReport(offset, logged, 1);
    }
  }

  private void addReport(long offset, LoggedContribution contribution, int sign) {
    if (contribution.isSummed()) {
      addChange(new ReplayedSums.Report(offset, contribution, sign));
    }
  }

  private void addChange(Change change) {
    history.add(change);
    backlog = backlog.add(Backlog.of(change.records()));
    if (sums != null) {
      pending.add(change);
    }
  }

  private void applyCheckpoint(StoredCheckpoint added) {
    if (manifestOffsets.contains(added.getManifestOffset())) {
      checkpoint = added;
      manifestOffsets.removeIf(offset -> offset < added.getManifestOffset());
      history.removeIf(change -> change.offset() <= added.getManifestOffset());
      backlog =
          history.stream()
              .map(change -> Backlog.of(change.records()))
              .reduce(Backlog.NONE, Backlog::add);
      if (!updating
          && sums != null
          && sums.state() == Future.State.SUCCESS
          && sums.resultNow().hasLostSites()) {
        sums = null;
      }
    }
  }

  /** Completes when the sums include all entries. None may follow. */
  public CompletableFuture<ReplayedSums> takeSums() {
    taken = true;
    updateSums();
    return result;
  }

  void close() {
    closed = true;
    budget.releaseTier(id);
    firstReplay.complete(null);
  }

  /** Closes the tier, and fails its running update, which a tier copied from it may need. */
  void abort() {
    aborted = true;
    close();
  }

  private void reserveBytes(long byteSize) {
    if (aborted) {
      throw new CancellationException("the replay has started again");
    }
    if (!closed) {
      budget.reserveBytes(id, byteSize);
    }
  }

  /** Returns the offset before which entries cause only reads of {@link #streamUnreadRecords}. */
  long getAppliedOffset() {
    return updating && runningRecords == null ? appliedOffset : Long.MAX_VALUE;
  }

  Stream<SiteVector> streamUnreadRecords() {
    return Stream.concat(
        pending.stream().map(Change::records),
        Stream.ofNullable(runningRecords).flatMap(List::stream));
  }

  /** Applies the entries so far, which include all before {@code endOffset}. */
  void updateSums(long endOffset) {
    appliedOffset = updating ? appliedOffset : requestedOffset;
    requestedOffset = endOffset;
    updateSums();
  }

  /** Brings the sums up to date: by the new changes, from the checkpoint, or from the vectors. */
  private void updateSums() {
    if (updating || closed || !hasManifest()) {
      return;
    }
    if (!taken && !planChanged && sums != null && sums.state() == Future.State.SUCCESS) {
      reports.updateIfDue(sums.resultNow(), getContributions());
    }
    if (planFailure != null) {
      if (taken) {
        result.completeExceptionally(planFailure);
      }
    } else if (sums == null) {
      computeSums();
    } else if (planChanged || !pending.isEmpty() || sums.state() != Future.State.SUCCESS) {
      List<Change> changes = List.copyOf(pending);
      runningRecords = sums.isDone() ? listRecords(changes) : null;
      CompletableFuture<ReplayedSums> base = planChanged ? loadPlans(sums, changes) : sums;
      startUpdate(base, replayed -> replayed.applyChanges(changes), _ -> {});
    } else if (taken) {
      result.complete(sums.resultNow());
    }
  }

  private List<SiteVector> listRecords(List<Change> changes) {
    Stream<StoredChunks> plans =
        planChanged
            ? Stream.concat(Stream.of(stored.getChain()), otherChains.stream())
            : Stream.of();
    return Stream.concat(plans.map(SiteVector::decode), changes.stream().map(Change::records))
        .toList();
  }

  private void computeSums() {
    // A copy with gaps may lack replies that its last checkpoint needs.
    StoredCheckpoint start =
        history.stream().allMatch(change -> log.isReadable(change.records())) ? checkpoint : null;
    List<Change> changes = start == null ? List.of() : List.copyOf(history);
    CompletableFuture<ReplayedSums> empty =
        loadPlans(
            CompletableFuture.completedFuture(
                new ReplayedSums(runtime, log, work, budget.decodingQueue, this::reserveBytes)),
            changes);
    var timer = new LoadTimer(runtime.loop());
    SiteVector chain = SiteVector.decode(stored.getChain());
    if (start == null) {
      List<LoggedContribution> summed =
          getContributions().stream().filter(LoggedContribution::isSummed).toList();
      startUpdate(
          empty,
          replayed -> {
            timer.endStage("plan", Stream.of(chain));
            return replayed
                .addReadableReports(summed)
                .thenRun(() ->
                    timer
                        .endStage("vectors", summed.stream().map(LoggedContribution::vector))
                        .logStages(replayed));
          },
          failure -> planFailure = planChanged ? null : failure);
    } else {
      SiteVector parts = SiteVector.decode(start.getParts());
      startUpdate(
          empty,
          replayed -> {
            timer.endStage("plan", Stream.of(chain));
            return replayed
                .addReplies(parts)
                .thenRun(() -> timer.endStage("checkpoint", Stream.of(parts)))
                .thenCompose(_ -> replayed.applyChanges(changes))
                .thenRun(() ->
                    timer
                        .endStage("later replies", changes.stream().map(Change::records))
                        .logStages(replayed));
          },
          _ -> checkpoint = Objects.equals(start, checkpoint) ? null : checkpoint);
    }
  }

  private CompletableFuture<ReplayedSums> loadPlans(
      CompletableFuture<ReplayedSums> base, List<Change> changes) {
    planChanged = false;
    Set<Long> usedIds = new HashSet<>();
    getContributions().forEach(contribution -> usedIds.add(contribution.stored().getPlanVersion()));
    for (Change change : changes) {
      usedIds.add(change.state().getPlanVersion());
      if (change instanceof ReplayedSums.Advance advance) {
        usedIds.add(advance.advance().getBaseVersion());
      }
    }
    SiteVector chain = SiteVector.decode(stored.getChain());
    List<StoredChunks> others = otherChains;
    return base.thenCompose(
        replayed -> replayed.loadPlans(chain, others, usedIds).thenApply(_ -> replayed));
  }

  private void startUpdate(
      CompletableFuture<ReplayedSums> base,
      Function<ReplayedSums, CompletableFuture<Void>> update,
      Consumer<Throwable> onFailure) {
    updating = true;
    long startOffset = requestedOffset;
    pending.clear();
    sums = base.thenCompose(replayed -> update.apply(replayed).thenApply(_ -> replayed));
    var _ =
        sums.whenCompleteAsync(
            (_, failure) -> {
              updating = false;
              runningRecords = null;
              appliedOffset = startOffset;
              if (failure != null && !closed) {
                LOGGER.info("Cannot replay a tier from the reply log: {}", failure.toString());
                sums = null;
                pending.clear();
                budget.releaseTier(id);
                // The vectors would add up to the same size as the checkpoint.
                MemoryLimitException.findIn(failure)
                    .ifPresentOrElse(limit -> planFailure = limit, () -> onFailure.accept(failure));
              }
              if (failure == null || planFailure != null) {
                firstReplay.complete(null);
              }
              updateSums();
            },
            runtime.loop());
  }
}
