package io.bordermine.coordinator.engine.contributions;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.StoredForecast;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.Plan;
import io.bordermine.protocol.JoinCodec;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.VectorCodec;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves each site of a tier to the newest plan version and its verified position. A site has at
 * most one advance in progress or unapplied, so a reply always starts where the site's contribution
 * ends, and load makes refreshes larger instead of more numerous.
 */
public final class SiteAdvancer {
  private static final Duration SCAN_RETRY_DELAY = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(SiteAdvancer.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(700);
  private static final Duration LARGE_PLAN_RETRY_DELAY = Duration.ofSeconds(3);

  /** A healthy site may need this much longer for a bulk load, so that a query includes it. */
  private static final Duration BULK_COUNTING_TIME = Duration.ofSeconds(8);

  /** A count with its share of the excesses, as it is received and as it is stored. */
  private static final int REPLY_BYTES_PER_ITEMSET = 3;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final VectorStore vectors;
  private final long tierId;
  private final TierCounts counts;
  private final ExpiryForecasts forecasts;
  private final Map<String, String> preferredNodes = new HashMap<>();
  private final Map<Site, Advance> advances = new LinkedHashMap<>();

  /**
   * The long polls of the sites without a known commit. Such a poll becomes an advance with one.
   */
  private final Map<Site, Advance> longPolls = new LinkedHashMap<>();

  private final HeldReplies heldReplies;
  private final Set<Site> unappliedSites = new HashSet<>();

  /** The sites that are free for an advance, and lack the newest version. */
  private final Set<Site> outdatedSites = new LinkedHashSet<>();

  /** The other free sites that have verified commits to count. */
  private final Set<Site> changedSites = new LinkedHashSet<>();

  /** The other free sites that have counted anything. */
  private final Set<Site> currentSites = new LinkedHashSet<>();

  private Priority stepPriority = Priority.BACKGROUND;
  private Priority refreshPriority = Priority.BACKGROUND;

  /** The expected size of the replies that are requested or unapplied. */
  private long pendingBytes;

  private long preparedVersion;
  private long sortedVersion;
  private boolean holdsCut;
  private @Nullable String refusal;

  /** The sites that one call asks. {@code isBulk} says that they have many changes to count. */
  private record CallKey(PlanVersion base, boolean isBulk) {}

  /** {@code position} is null for a long poll, whose reply names it. */
  private record Advance(
      Call call,
      boolean isRefresh,
      boolean isBulk,
      PlanVersion version,
      @Nullable VerifiedPosition position,
      Optional<StoredForecast> forecast,
      long expectedBytes,
      long startNanos) {
    Advance restartAt(long nanos) {
      return new Advance(
          call, isRefresh, isBulk, version, position, forecast, expectedBytes, nanos);
    }
  }

  public SiteAdvancer(
      EngineContext context,
      RequestDispatcher dispatcher,
      VectorStore vectors,
      long tierId,
      TierCounts counts,
      ExpiryForecasts forecasts) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.vectors = vectors;
    this.tierId = tierId;
    this.counts = counts;
    this.forecasts = forecasts;
    heldReplies = new HeldReplies(context);
  }

  /** Returns how requests that make a site scan its window are routed. */
  public Call.Routing getScanRouting() {
    return new Call.Routing(preferredNodes, SCAN_RETRY_DELAY, false);
  }

  private Duration getRefreshRetryDelay() {
    return counts.getSettled().size() > context.tuning().largePlanSize()
        ? LARGE_PLAN_RETRY_DELAY
        : RETRY_DELAY;
  }

  /** Records that the sites have received the last delta of {@code version}. */
  public void markPrepared(PlanVersion version) {
    preparedVersion = version.id();
  }

  /** Returns why a site cannot hold the newest plan. */
  public Optional<String> getRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Returns whether both copies of {@code site} have had their time to answer. */
  public boolean isOverdue(Site site) {
    Advance advance = advances.get(site);
    if (advance == null) {
      return false;
    }
    SitePosition counted = counts.getContribution(site).getSummedState().position();
    boolean isBulk = isBulkRange(counted, site.getVerified().getPosition());
    return context.hasElapsed(
        advance.startNanos(),
        getRefreshRetryDelay().multipliedBy(3).plus(isBulk ? BULK_COUNTING_TIME : Duration.ZERO));
  }

  /**
   * Returns whether {@code site} counts a bulk load or a step, or has been asked {@code age} ago.
   */
  public boolean hasLongAdvance(Site site, Duration age) {
    Advance advance = advances.get(site);
    return advance != null
        && (advance.isBulk()
            || !advance.isRefresh()
            || context.hasElapsed(advance.startNanos(), age));
  }

  public boolean hasBulkAdvance(Site site) {
    Advance advance = advances.get(site);
    return advance != null && advance.isBulk();
  }

  /** Returns the plan versions to which sites are moving. */
  public Stream<PlanVersion> streamTargetVersions() {
    return advances.values().stream().map(Advance::version);
  }

  /** Follows a change of the position, the reachability or the contribution of {@code site}. */
  public void updateSite(Site site) {
    outdatedSites.remove(site);
    changedSites.remove(site);
    currentSites.remove(site);
    Contribution contribution = counts.getContributions().get(site);
    if (contribution != null && heldReplies.hasReply(site) && !canAnswerWithoutStep(site)) {
      heldReplies.releaseReply(site);
    }
    if (contribution == null || !site.canCount()) {
      abandonAdvance(site);
    } else if (longPolls.containsKey(site)) {
      updateLongPoll(site, contribution.state().position());
    }
    if (contribution == null
        || advances.containsKey(site)
        || longPolls.containsKey(site)
        || unappliedSites.contains(site)) {
      return;
    }
    SiteState from = contribution.getSummedState();
    PlanVersion newest = counts.getPlan().getVersion();
    long sequence = site.getVerified().getSequence();
    if (from.version().isBefore(newest) && sequence > 0) {
      outdatedSites.add(site);
    } else if (!newest.isEmpty() && sequence > from.position().sequence()) {
      changedSites.add(site);
    } else if (!from.version().isEmpty() && !site.isUnreachable()) {
      currentSites.add(site);
    }
  }

  /** Returns whether answers need nothing from the reply of {@code site} to a step. */
  private boolean canAnswerWithoutStep(Site site) {
    SiteState counted = counts.getContribution(site).getSummedState();
    return counted.version().equals(counts.getSettled())
        && counted.position().sequence() == site.getVerified().getSequence()
        && site.canCount();
  }

  private void updateLongPoll(Site site, SitePosition from) {
    Advance poll = requireNonNull(longPolls.get(site));
    SitePosition to = site.getVerified().getPosition();
    Optional<StoredForecast> forecast = forecasts.findForecast(site, from, to);
    boolean lacksForecast =
        forecast.isPresent() && getForecastId(forecast) != getForecastId(poll.forecast());
    boolean isBulk = isBulkRange(from, to);
    if (isBulk && isThrottled()) {
      abandonAdvance(site);
    } else if (to.sequence() > from.sequence() && !lacksForecast) {
      reserveLogSpace(site, from, to);
      poll.call().expectReply(getRefreshRouting(isBulk));
      longPolls.remove(site);
      advances.put(
          site,
          new Advance(
              poll.call(),
              true,
              isBulk,
              poll.version(),
              null,
              poll.forecast(),
              0,
              context.nanoTime()));
    } else if (lacksForecast || !poll.version().equals(counts.getPlan().getVersion())) {
      abandonAdvance(site);
    }
  }

  /**
   * Keeps a long poll open at each current site, or none. A site then starts to count a commit at
   * once, instead of two round trips later.
   */
  public void setLongPolling(boolean enabled) {
    if (!enabled || holdsCut) {
      for (Site site : List.copyOf(longPolls.keySet())) {
        abandonAdvance(site);
        updateSite(site);
      }
    } else if (!isThrottled()) {
      currentSites.forEach(this::startLongPoll);
      currentSites.clear();
    }
  }

  private void startLongPoll(Site site) {
    SiteState from = counts.getContribution(site).state();
    Optional<StoredForecast> forecast = forecasts.findCurrentForecast(site, from.position());
    Call call = createRefresh(from.version(), false, true);
    call.addSite(
        site,
        from.position(),
        SitePosition.ORIGIN,
        SiteRange.newBuilder().setForecastId(getForecastId(forecast)));
    longPolls.put(
        site,
        new Advance(call, true, false, from.version(), null, forecast, 0, context.nanoTime()));
    call.startLongPoll();
  }

  private static long getForecastId(Optional<StoredForecast> forecast) {
    return forecast.map(StoredForecast::getId).orElse(0L);
  }

  private boolean isBulkRange(SitePosition from, SitePosition to) {
    return to.countChangesSince(from) > context.tuning().bulkChangeCount();
  }

  private void reserveLogSpace(Site site, SitePosition from, SitePosition to) {
    if (isBulkRange(from, to)) {
      vectors
          .getSpace()
          .reserveRefresh(
              tierId,
              site.getName(),
              counts.getContribution(site).vector(),
              to.countChangesSince(from) / (from.getBasketCount() + 1.0));
    }
  }

  private boolean isThrottled() {
    return !vectors
        .getSpace()
        .allowsRefresh(counts.getSettled().size(), refreshPriority != Priority.BACKGROUND);
  }

  /**
   * Asks the sites that lack the newest version and, if {@code refreshes}, those with new commits.
   */
  public void advanceSites(
      boolean refreshes, boolean holdsCut, Priority newStepPriority, Priority newRefreshPriority) {
    this.holdsCut = holdsCut;
    updatePriorities(newStepPriority, newRefreshPriority);
    sortOutdatedSites();
    Map<CallKey, Call> calls = new LinkedHashMap<>();
    for (Iterator<Site> sites = outdatedSites.iterator(); sites.hasNext() && hasMemoryForStep(); ) {
      if (addAdvance(sites.next(), refreshes, calls)) {
        sites.remove();
      }
    }
    if (refreshes && !holdsCut) {
      for (Iterator<Site> sites = changedSites.iterator(); sites.hasNext() && !isThrottled(); ) {
        if (addAdvance(sites.next(), true, calls)) {
          sites.remove();
        }
      }
    }
    calls.values().forEach(Call::start);
  }

  /** If not all replies fit in memory at once, a slow link must not also start last. */
  private void sortOutdatedSites() {
    long version = counts.getPlan().getVersion().id();
    if (sortedVersion != version && !outdatedSites.isEmpty()) {
      sortedVersion = version;
      List<Site> sorted = dispatcher.sortSlowestFirst(outdatedSites);
      outdatedSites.clear();
      outdatedSites.addAll(sorted);
    }
  }

  private boolean hasMemoryForStep() {
    return pendingBytes + vectors.getUnsavedBytes() < context.tuning().memoryBytes();
  }

  private void updatePriorities(Priority newStepPriority, Priority newRefreshPriority) {
    if (stepPriority != newStepPriority || refreshPriority != newRefreshPriority) {
      stepPriority = newStepPriority;
      refreshPriority = newRefreshPriority;
      for (Advance advance :
          Stream.concat(advances.values().stream(), longPolls.values().stream()).toList()) {
        Priority priority = advance.isRefresh() ? refreshPriority : stepPriority;
        if (priority != Priority.BACKGROUND) {
          advance.call().prioritize(priority == Priority.COLD);
        }
      }
    }
  }

  /** Adds {@code site} to one of {@code calls}, or returns false if no copy can count. */
  private boolean addAdvance(Site site, boolean refreshes, Map<CallKey, Call> calls) {

    if (!site.canCount()) {
      return false;
    }
    Contribution contribution = counts.getContribution(site);
    SiteState from = contribution.getSummedState();
    PlanVersion newest = counts.getPlan().getVersion();
    boolean isRefresh = from.version().equals(newest);
    VerifiedPosition to =
        refreshes && !isRefresh && canStepInPlace(site, from)
            ? contribution.position()
            : selectTarget(site, contribution);
    boolean isBulk = isRefresh && isBulkRange(from.position(), to.getPosition());
    // A site that catches up delays queries, whatever the tier's own work is.
    Priority priority =
        refreshes && from.version().isBefore(counts.getSettled()) ? Priority.WARM : stepPriority;
    Call call =
        calls.computeIfAbsent(
            new CallKey(from.version(), isBulk),
            key ->
                isRefresh
                    ? createRefresh(newest, isBulk, false)
                    : createStep(key.base(), newest, priority));
    var forecast = forecasts.findForecast(site, from.position(), to.getPosition());
    call.addSite(
        site,
        from.position(),
        to.getPosition(),
        SiteRange.newBuilder().setForecastId(getForecastId(forecast)));
    long expectedBytes = (long) REPLY_BYTES_PER_ITEMSET * (newest.size() - from.version().size());
    pendingBytes += expectedBytes;
    reserveLogSpace(site, from.position(), to.getPosition());
    advances.put(
        site,
        new Advance(
            call, isRefresh, isBulk, newest, to, forecast, expectedBytes, context.nanoTime()));
    return true;
  }

  /**
   * Returns whether {@code site} takes a step at its counted position, and then a refresh. The
   * step's reply is then short, and the refresh can use the join codec. After an expiry, the log
   * may have reclaimed batches of that position.
   */
  private boolean canStepInPlace(Site site, SiteState from) {
    SitePosition verified = site.getVerified().getPosition();
    return from.version().equals(counts.getSettled())
        && verified.sequence() > from.position().sequence()
        && from.position().sequence() > 0
        && verified.expiredBaskets() == from.position().expiredBaskets();
  }

  /** Returns the position to which the next advance of {@code site} leads. */
  public VerifiedPosition selectTarget(Site site, Contribution contribution) {
    return holdsCut
            && !contribution.state().version().isEmpty()
            && !counts.lacksSettledVersion(contribution)
        ? contribution.position()
        : site.getVerified();
  }

  /** Drops the advance of {@code site}, so that it later catches up in one step. */
  private void abandonAdvance(Site site) {
    heldReplies.dropReply(site);
    Advance advance = removeAdvance(site);
    if (advance != null) {
      pendingBytes -= advance.expectedBytes();
      vectors.getSpace().releaseRefresh(tierId, site.getName());
      advance.call().removeSite(site);
    }
  }

  private @Nullable Advance removeAdvance(Site site) {
    return advances.containsKey(site) ? advances.remove(site) : longPolls.remove(site);
  }

  /** Drops the advances of some sites. */
  public void abandonAdvances(Predicate<Site> filter) {
    Stream.concat(advances.keySet().stream(), longPolls.keySet().stream())
        .filter(filter)
        .toList()
        .forEach(this::abandonAdvance);
  }

  /** The other copy would take as long for a bulk refresh, and lacks the forecast. */
  private Call.Routing getRefreshRouting(boolean isBulk) {
    return new Call.Routing(preferredNodes, getRefreshRetryDelay(), !isBulk);
  }

  private Call createRefresh(PlanVersion version, boolean isBulk, boolean awaitsCommit) {
    return dispatcher.createCall(
        refreshPriority
            .createRequest()
            .setAdvance(
                AdvanceTask.newBuilder()
                    .setBaseVersion(version.id())
                    .setPlanVersion(version.id())
                    .setAcceptsJoinCoding(true)
                    .setAwaitsCommit(awaitsCommit)),
        getRefreshRouting(isBulk),
        new ReplyHandler());
  }

  private Call createStep(PlanVersion base, PlanVersion newest, Priority priority) {
    AdvanceTask.Builder task =
        AdvanceTask.newBuilder()
            .setBaseVersion(base.id())
            .setPlanVersion(newest.id())
            .setMaxNamedItemCount(CountSums.computeMaxNamedItemCount(context.settings()));

    Request.Builder request = priority.createRequest();
    if (newest.id() != preparedVersion && base.equals(counts.getSettled())) {
      // A predicted step has no preparation that would check this limit.
      task.setMaxExcessCount(Math.max(context.settings().maxReportedCandidates(), newest.size()));
    }
    if (newest.id() != preparedVersion || base.isEmpty() || base.ordinal() + 1 < newest.ordinal()) {
      task.addAllDeltas(counts.getPlan().getDeltasAfter(base));
    }
    return dispatcher.createCall(request.setAdvance(task), getScanRouting(), new ReplyHandler());
  }

  /** Applies a reply that {@code site} has sent before it became a member. */
  void applyStagedReply(Site site, PlanVersion version, VerifiedPosition position, Reply reply) {
    var _ = applyReply(site, version, position, reply, Optional.empty(), 0);
  }

  private CompletableFuture<Void> applyReply(
      Site site,
      PlanVersion version,
      VerifiedPosition verified,
      Reply reply,
      Optional<StoredForecast> offeredForecast,
      long expectedBytes) {
    SiteState from = counts.getContribution(site).getSummedState();
    SitePosition position = verified.getPosition();
    long basketCount =
        counts.getSpace().scope().limitsBaskets()
            ? reply.getRanges(0).getBasketCount()
            : position.getBasketCount();
    SiteState target = new SiteState(version, position, basketCount);
    SiteVector forecast = findUsedForecast(offeredForecast, reply);
    SiteVector chunk =
        vectors.saveReply(
            tierId, StoredForms.encodeAdvance(site, from, target, verified), reply, forecast);
    unappliedSites.add(site);
    long requestId = reply.getRequestId();
    CompletableFuture<Void> addition =
        counts.applyAdvance(site, target, verified, reply, chunk, forecast);
    context.continueWith(
        addition,
        _ -> {
          ReplyAppliedEvent.recordReply(
              requestId, site.getName(), version.size(), !from.version().equals(version));
          pendingBytes -= expectedBytes;
          unappliedSites.remove(site);
          updateSite(site);
        },
        _ -> {});
    if (!from.version().isEmpty() && !from.position().equals(position)) {
      context.metrics().siteRefreshes().increment();
    }
    return addition;
  }

  private static SiteVector findUsedForecast(Optional<StoredForecast> offered, Reply reply) {
    return offered
        .filter(forecast -> forecast.getId() == reply.getRanges(0).getForecastId())
        .map(StoredForecast::getChanges)
        .orElse(SiteVector.EMPTY);
  }

  private final class ReplyHandler implements Call.Handler {
    @Override
    public void onReply(Reply reply, List<Site> sites) {
      Site site = sites.getFirst();
      Advance advance = advances.get(site);
      if (advance != null
          && advance.expectedBytes() / REPLY_BYTES_PER_ITEMSET > context.tuning().largePlanSize()) {
        dispatcher.recordLargeStep(site, context.nanoTime() - advance.startNanos());
      }
      if (!reply.getJoinCodedCounts().isEmpty()) {
        transcodeReply(site, reply);
      } else if (advance != null && !advance.isRefresh() && canAnswerWithoutStep(site)) {
        heldReplies.holdReply(site, reply.getSerializedSize(), () -> completeAdvance(site, reply));
      } else {
        var _ = completeAdvance(site, reply);
      }
    }

    private CompletableFuture<Void> completeAdvance(Site site, Reply reply) {
      Advance advance = requireNonNull(removeAdvance(site));
      SiteState from = counts.getContribution(site).getSummedState();
      Optional<VerifiedPosition> verified =
          Optional.ofNullable(advance.position())
              .or(() ->
                  site.verifySuccessor(
                      from.position(), Positions.decode(reply.getRanges(0).getTo())));
      // The next request offers no forecast that has been lost meanwhile.
      if (verified.isEmpty() || !vectors.isWritten(findUsedForecast(advance.forecast(), reply))) {
        pendingBytes -= advance.expectedBytes();
        vectors.getSpace().releaseRefresh(tierId, site.getName());
        updateSite(site);
        return CompletableFuture.completedFuture(null);
      }
      return applyReply(
          site,
          advance.version(),
          verified.get(),
          reply,
          advance.forecast(),
          advance.expectedBytes());
    }

    /** The log's readers have no plan, so it stores the counts in their usual encoding. */
    private void transcodeReply(Site site, Reply reply) {
      // A long poll that stayed one would start the timeouts of its finished call.
      Advance advance = requireNonNull(removeAdvance(site)).restartAt(context.nanoTime());
      advances.put(site, advance);
      Plan tree = counts.getPlan().getPlan();
      context.continueWith(
          CompletableFuture.supplyAsync(
              () ->
                  VectorCodec.encode(
                      JoinCodec.decode(tree, advance.version().size(), reply.getJoinCodedCounts()),
                      VectorCodec.Goal.SPEED),
              counts.getExecutor()),
          transcoded -> {
            if (advance.equals(advances.get(site))) {
              onReply(
                  reply.toBuilder().clearJoinCodedCounts().setCounts(transcoded).build(),
                  List.of(site));
            }
          },
          counts::failSums);
    }

    @Override
    public void onRefusal(Refusal received, Site site) {
      if (received.getReason() == RefusalReason.TOO_MANY_CANDIDATES) {
        refusal = site.getName() + " refused its plan: " + received.getMessage();
      } else if (received.getReason() == RefusalReason.HISTORY_RECLAIMED && needsHistory(site)) {
        LOGGER.info("{} counts a tier again: {}", site.getName(), received.getMessage());
        abandonAdvance(site);
        counts.resetSite(site);
      }
    }

    /** If not, a new call would be the same, but without the backoff and the other copy. */
    private boolean needsHistory(Site site) {
      Advance advance = advances.get(site);
      VerifiedPosition target = advance == null ? null : advance.position();
      return target == null
          || !counts.getContribution(site).getSummedState().version().isEmpty()
          || !target.getPosition().equals(site.getVerified().getPosition());
    }
  }
}
