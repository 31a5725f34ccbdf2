package io.bordermine.coordinator.engine.queries;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.Progress;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.QueuedSnapshot;
import io.bordermine.coordinator.engine.policy.Demand;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.tiers.Tier;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.Membership;
import io.bordermine.core.Validation;
import io.bordermine.server.ErrorResponses;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The work for one client request under one membership. It starts by probing every site. */
public abstract class Execution {
  /** Only after this time may an answer hold a reachable site at an older sequence. */
  static final Duration SLOW_SITE_DELAY = Duration.ofMillis(1800);

  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

  /** A report visits all sites, in about a thousandth of this time. */
  private static final long PROGRESS_INTERVAL_NANOS_PER_SITE = 200_000;

  final QuerySources sources;
  final EngineContext context;
  final ClientRequest request;
  final List<Site> sites;
  final Membership membership;
  final long probeRound;
  final long startNanos;
  private final Map<Long, Long> refreshStartNanosByTier = new HashMap<>();
  private long lastStepNanos;
  private @Nullable Cut minimumCut;
  private Progress.@Nullable Stage reportedStage;
  private long reportNanos;

  /** The sites before this index have answered the probe, or were unreachable. */
  private int probedSiteCount;

  private boolean closed;
  private @Nullable Publication earlyPublication;

  /** A change of the membership that leaves {@code sites} alone repeats no probe and no wait. */
  record Start(List<Site> sites, long probeRound, long nanos) {}

  private record Publication(Cut cut, CompletableFuture<Cut> result) {}

  /**
   * For a request that asks the sites itself, so that each execution gives them their whole time.
   */
  Execution(QuerySources sources, ClientRequest request, List<Site> sites) {
    this(sources, request, sites, null);
  }

  Execution(
      QuerySources sources, ClientRequest request, List<Site> sites, @Nullable Start previous) {
    this.sources = sources;
    this.context = sources.context();
    this.request = request;
    this.sites = sites;
    this.membership = sources.directory().getMembership();
    Start start =
        previous != null && previous.sites().equals(sites)
            ? previous
            : new Start(sites, sources.prober().requestRound(), context.nanoTime());
    // While the cut is uncertain, a copy may answer that a later membership knows to be replaced.
    request.lastStart = sources.publisher().isCertain() ? start : null;
    this.probeRound = start.probeRound();
    this.startNanos = start.nanos();
    this.lastStepNanos = start.nanos();
  }

  /** Returns the members in {@code scope}, and fails {@code request} if the scope is invalid. */
  static List<Site> resolveSites(
      QuerySources sources, ClientRequest request, QueryEngine.Scope scope) {
    List<Site> sites = sources.directory().selectSites(scope.sites());
    if (!scope.skipsRetiredSites()) {
      scope.sites().stream()
          .filter(name -> sources.directory().findSite(name).isEmpty())
          .min(Comparator.naturalOrder())
          .ifPresent(name ->
              request.fail(
                  Validation.createError(
                      "scope names site '" + name + "', which is not a member")));
    } else if (sites.isEmpty()) {
      request.fail(
          Validation.createError(
              "the scope has no site, because no site of its siteGroup is still a member"));
    }
    return sites;
  }

  /** Takes the next step if one is possible. Called only while {@link #isCutCertain}. */
  public final void advance() {
    if (readsDates() && refuseUndatedSite()) {
      return;
    }
    if (sources.directory().findDivergentSite(sites).isEmpty()) {
      takeStep();
    }
    lastStepNanos = context.nanoTime();
    if (!request.isFinished()) {
      reportProgress();
    }
  }

  /** Returns whether the published cut is certain at every site that an answer names. */
  public final boolean isCutCertain() {
    return sources.publisher().isCertain(sites);
  }

  abstract void takeStep();

  abstract boolean readsDates();

  /** An answer without the baskets of such a site would look complete. */
  private boolean refuseUndatedSite() {
    for (Site site : sites) {
      if (site.hasUndatedBaskets() && hasAnsweredProbe(site)) {
        request.fail(
            Validation.createError(
                "the request needs dates, but the baskets of site %s have none; expire them, and load them with --date or a date column"
                    .formatted(site.getName())));
        return true;
      }
    }
    return false;
  }

  /** Returns the stage once the published cut is certain. It is called after every step. */
  abstract Progress.Stage getStage();

  /** Returns the test whether the request waits for counts from a site. */
  abstract Predicate<Site> selectAwaitedSites();

  /** Returns whether more requests are likely to follow, so that all tiers should stay current. */
  public boolean isInteractive() {
    return true;
  }

  /** Returns what the tiers must reach before the request can go on. */
  public Optional<Demand> getDemand() {
    return Optional.empty();
  }

  /** Receives the reason why the tiers cannot meet {@link #getDemand}. */
  public void refuseDemand(BordermineException error) {
    request.fail(error);
  }

  public final ClientRequest getRequest() {
    return request;
  }

  public final long getProbeRound() {
    return probeRound;
  }

  /** Ends this execution. The request goes on if it is given another. */
  public void close() {
    closed = true;
  }

  /** Returns the lowest cut that the next answer may name. */
  final Cut getMinimumCut() {
    if (minimumCut == null) {
      minimumCut = sources.publisher().getPublished();
    }
    return minimumCut;
  }

  /** Makes {@code cut} durable, and the lowest cut of later answers. */
  final CompletableFuture<Cut> publishCut(Cut cut, long timeMillis) {
    minimumCut = cut;
    if (earlyPublication != null && earlyPublication.cut().equals(cut)) {
      return earlyPublication.result();
    }
    return sources.publisher().publish(cut, timeMillis);
  }

  /** Publishes the cut of {@code snapshot} while that is taken, and not when its answer is due. */
  final void publishCutEarly(QueuedSnapshot snapshot) {
    AnswerCut selected = AnswerCut.select(snapshot.getCut(), sites, getMinimumCut());
    earlyPublication =
        new Publication(selected.cut(), publishCut(selected.cut(), selected.timeMillis()));
  }

  /**
   * Returns the soonest of the tier's snapshots, or {@code preferred}, that lacks only commits from
   * after this request. A new one would wait for their addition too.
   */
  final Optional<QueuedSnapshot> findSnapshot(Tier tier, Optional<QueuedSnapshot> preferred) {
    return Stream.concat(preferred.stream(), tier.getCounts().streamRecentSnapshots())
        .filter(snapshot ->
            snapshot.canReplaceNewSnapshot((site, counted) ->
                counted.position().isFresh(probeRound)
                    && counted.position().getSequence()
                        >= getMinimumCut().getPosition(site.getName()).sequence()))
        .findFirst();
  }

  /** Returns whether a reachable one of {@code sites} has passed {@code cut}. */
  static boolean hasLaterCommit(List<Site> sites, Cut cut) {
    return sites.stream()
        .filter(site -> !site.isUnreachable())
        .anyMatch(
            site -> site.getVerified().getSequence() > cut.getPosition(site.getName()).sequence());
  }

  final boolean hasAnsweredProbe(Site site) {
    return site.getVerified().isFresh(probeRound);
  }

  final boolean isPastSlowSiteDelay() {
    return context.hasElapsed(startNanos, SLOW_SITE_DELAY);
  }

  /**
   * Returns since when the request has waited for the refreshes of {@code tier}. That is its start,
   * unless the tier had to be built or restored first, which is no fault of the sites.
   */
  final long startRefreshTimer(Tier tier) {
    return refreshStartNanosByTier.computeIfAbsent(tier.getId(), _ -> lastStepNanos);
  }

  final boolean haveReachableSitesAnswered() {
    while (probedSiteCount < sites.size()
        && (hasAnsweredProbe(sites.get(probedSiteCount))
            || sites.get(probedSiteCount).isUnreachable())) {
      probedSiteCount++;
    }
    return probedSiteCount == sites.size();
  }

  /** Continues with a result on the event loop, unless the request or this execution has ended. */
  final <T> void continueWith(CompletableFuture<T> future, Consumer<T> action) {
    context.continueWith(
        future,
        result -> {
          if (!request.isFinished() && !closed) {
            action.accept(result);
          }
        },
        failure -> {
          if (!closed) {
            request.fail(ErrorResponses.toPublicError(failure));
          }
        });
  }

  private Progress.Stage getCurrentStage() {
    return isCutCertain() ? getStage() : Progress.Stage.CONFIRMING;
  }

  private List<Site> listAwaitedSites(Progress.Stage stage) {
    return switch (stage) {
      case CONFIRMING -> sources.publisher().getUncertainSites();
      case PROBING -> sites.stream().filter(site -> !hasAnsweredProbe(site)).toList();
      case REFRESHING, COUNTING -> sites.stream().filter(selectAwaitedSites()).toList();
      case WAITING_FOR_SITES -> sources.directory().selectUnreachableSites(sites);
      case CHECKING, ANSWERING, DELIVERING -> List.of();
    };
  }

  /** Visits the sites only when the stage has changed, or the last report is old. */
  private void reportProgress() {
    Progress.Stage stage = getCurrentStage();
    long intervalNanos =
        Math.max(PROGRESS_INTERVAL.toNanos(), PROGRESS_INTERVAL_NANOS_PER_SITE * sites.size());
    if (stage != reportedStage || context.nanoTime() - reportNanos > intervalNanos) {
      reportStage(stage);
    }
  }

  final void reportStage(Progress.Stage stage) {
    reportedStage = stage;
    reportNanos = context.nanoTime();
    int siteCount =
        stage == Progress.Stage.CONFIRMING ? sources.directory().getSites().size() : sites.size();
    List<Site> awaited = listAwaitedSites(stage);
    request.onProgress.accept(new Progress(stage, siteCount - awaited.size(), siteCount));
    onStageReported(stage, awaited);
  }

  void onStageReported(Progress.Stage stage, List<Site> awaited) {}

  public final void failIfTimedOut() {
    if (!isCutCertain()) {
      // The leader takes no step meanwhile.
      lastStepNanos = context.nanoTime();
      reportProgress();
    }
    if (request.hasTimedOut(context.nanoTime()) && !request.isFinished()) {
      Progress.Stage stage = getCurrentStage();
      reportStage(stage);
      request.fail(createTimeoutError(stage, listAwaitedSites(stage)));
    }
  }

  private BordermineException createTimeoutError(Progress.Stage stage, List<Site> awaited) {
    Optional<String> divergent = sources.directory().findDivergentSite(sites).map(Site::getName);
    if (divergent.isPresent()) {
      return new BordermineException(
          ErrorCode.SITE_UNREACHABLE,
          ("site %s has lost writes, and may have given their sequences to others; run `cluster restore-site %1$s`,"
                  + " or leave it out of scope")
              .formatted(divergent.get()),
          List.of(divergent.get()));
    }
    boolean isConfirming = stage == Progress.Stage.CONFIRMING;
    boolean lacksOnlyUnreachableSites =
        stage == Progress.Stage.WAITING_FOR_SITES
            || (isConfirming && awaited.stream().allMatch(Site::isUnreachable));
    List<String> named =
        SiteDirectory.listNames(awaited, site -> site.isUnreachable() == lacksOnlyUnreachableSites);
    String message =
        "no exact answer within timeoutMs %d, in stage %s"
            .formatted(request.getTimeout().toMillis(), stage.getLabel());
    if (!named.isEmpty()) {
      message +=
          (lacksOnlyUnreachableSites ? "; cannot reach " : "; waiting for ")
              + named.getFirst()
              + (named.size() > 1 ? " and " + (named.size() - 1) + " more" : "");
    }
    if (isConfirming) {
      message += ". " + ClusterStateStore.UNCERTAIN_SITE_REMEDY;
    }
    return new BordermineException(
        lacksOnlyUnreachableSites ? ErrorCode.SITE_UNREACHABLE : ErrorCode.TIMEOUT, message, named);
  }
}
