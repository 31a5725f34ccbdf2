package io.bordermine.coordinator.engine.contributions;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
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
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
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
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteAdvancer.class);

  /**
   * By then a smaller tier's reply is mostly on a slow link, and the site's cores would be idle. It
   * may also be refused, or get one bulk load after another.
   */
  private static final Duration SMALLER_TIER_TIMEOUT = Duration.ofSeconds(3);

  /** After an outage, the copies of a site reconnect within this time of each other. */
  private static final Duration PREFERRED_COPY_TIMEOUT = Duration.ofMillis(1200);

  /** A refresh is restarted only this long after its start, and after its first restart. */
  private static final Duration RESTART_PERIOD = Duration.ofSeconds(5);

  /** A large plan's reply has 256 KB from about the baskets of a bulk load divided by this. */
  private static final int LONG_REFRESH_DIVISOR = 10;

  /** A count with its share of the excesses, as it is received and as it is stored. */
  private static final int REPLY_BYTES_PER_ITEMSET = 3;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final VectorStore vectors;
  private final long tierId;
  private final TierCounts counts;
  private final ExpiryForecasts forecasts;
  private final CountingCopies copies = new CountingCopies();
  private final AdvanceRequests requests;
  private final CatchUps catchUps;
  private final RefreshPacer pacer;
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

  /**
   * What the tier asks of its sites now.
   *
   * @param refreshes whether the sites with new commits are asked too
   * @param isRequested whether a query or a monitor has asked for those refreshes
   * @param holdsCut whether the sites stay at their counted positions
   * @param isBusyForSmallerTier whether a smaller tier is catching up with a site
   */
  public record Orders(
      boolean refreshes,
      boolean isRequested,
      boolean holdsCut,
      Priority stepPriority,
      Priority refreshPriority,
      Predicate<Site> isBusyForSmallerTier) {}

  /** The sites that one call asks. */
  private record CallKey(PlanVersion base, RefreshSize size) {}

  /**
   * {@code position} is null for a long poll, whose reply names it. {@code expiredBaskets} is that
   * of the position, as far as it is known.
   */
  private record Advance(
      Call call,
      boolean isRefresh,
      boolean isBulk,
      PlanVersion version,
      @Nullable VerifiedPosition position,
      long expiredBaskets,
      Optional<StoredForecast> forecast,
      long expectedBytes,
      long startNanos) {
    Advance restartAt(long nanos) {
      return new Advance(
          call,
          isRefresh,
          isBulk,
          version,
          position,
          expiredBaskets,
          forecast,
          expectedBytes,
          nanos);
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
    requests = new AdvanceRequests(context, counts, copies.preferredNodes);
    catchUps = new CatchUps(context);
    pacer = new RefreshPacer(context, this::updateSite);
  }

  /** Returns how requests that make a site scan its window are routed. */
  public Call.Routing getScanRouting() {
    return requests.getScanRouting();
  }

  /** Returns whether even the tier's short catch-ups and awaited steps yield to smaller tiers. */
  public boolean isDeep() {
    return counts.getSettled().size() > context.tuning().getDeepPlanSize();
  }

  private boolean isLarge() {
    return requests.isLarge(counts.getSettled());
  }

  /** Records that the sites have received the last delta of {@code version}. */
  public void markPrepared(PlanVersion version) {
    preparedVersion = version.id();
  }

  /** Returns why a site cannot hold the newest plan. */
  public Optional<String> getRefusal() {
    return Optional.ofNullable(refusal);
  }

  /**
   * Returns whether {@code site} counts a bulk load or a step, or has been asked {@code age} ago.
   */
  public boolean hasLongAdvance(Site site, Duration age) {
    Advance advance = advances.get(site);
    return hasBulkAdvance(site)
        || (advance != null
            && (!advance.isRefresh() || context.hasElapsed(advance.startNanos(), age)));
  }

  /** Includes a catch-up that waits for a smaller tier. */
  public boolean hasBulkAdvance(Site site) {
    Advance advance = advances.get(site);
    return advance == null ? catchUps.isHeld(site, SMALLER_TIER_TIMEOUT) : advance.isBulk();
  }

  /** Returns whether a {@linkplain CatchUps catch-up} of {@code site} is requested or unapplied. */
  public boolean isCatchingUp(Site site) {
    return catchUps.isStarted(site) && !longPolls.containsKey(site);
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
      catchUps.recordAbsence(site);
    } else if (longPolls.containsKey(site)) {
      updateLongPoll(site, contribution.state().position());
    } else if (isOvertakenByExpiry(site) && catchUps.restartSite(site, RESTART_PERIOD)) {
      abandonAdvance(site);
    }
    if (contribution == null) {
      copies.removeSite(site);
      return;
    }
    if (advances.containsKey(site)
        || longPolls.containsKey(site)
        || unappliedSites.contains(site)) {
      return;
    }
    SiteState from = contribution.getSummedState();
    PlanVersion newest = counts.getPlan().getVersion();
    long sequence = site.getVerified().getSequence();
    if (from.version().isBefore(newest) && sequence > 0) {
      outdatedSites.add(site);
    } else if (pacer.isPaused(site)) {
      return;
    } else if (!newest.isEmpty() && sequence > from.position().sequence()) {
      changedSites.add(site);
    } else if (!from.version().isEmpty() && !site.isUnreachable()) {
      currentSites.add(site);
    }
  }

  /**
   * An expiry may consist of many commits. A large plan's reply for a part of them has about as
   * many bytes as that for all, so a refresh that has just begun is requested again.
   */
  private boolean isOvertakenByExpiry(Site site) {
    Advance advance = advances.get(site);
    return advance != null
        && advance.isRefresh()
        && isLarge()
        && !context.hasElapsed(advance.startNanos(), RESTART_PERIOD)
        && site.getVerifiedPosition().expiredBaskets() - advance.expiredBaskets()
            > context.tuning().bulkChangeCount();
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
    boolean needsNewRequest = lacksForecast || copies.replaceRestartedCopy(site);
    boolean isBulk = isBulkRange(from, to);
    RefreshSize size = estimateRefreshSize(from, to, forecast);
    if (size == RefreshSize.BULK && (isLarge() || isThrottled())) {
      // The poll has not waited for the smaller tiers, and may end at an unverified position.
      abandonAdvance(site);
    } else if (to.sequence() > from.sequence() && !needsNewRequest) {

      poll.call().expectReply(requests.getRefreshRouting(size));
      if (size == RefreshSize.BULK) {
        catchUps.recordRequest(site, true);
        reserveLogSpace(site, from, to);
      }
      longPolls.remove(site);
      advances.put(
          site,
          new Advance(
              poll.call(),
              true,
              isBulk,
              poll.version(),
              null,
              to.expiredBaskets(),
              poll.forecast(),
              0,
              context.nanoTime()));
    } else if (needsNewRequest || !poll.version().equals(counts.getPlan().getVersion())) {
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
      currentSites.removeIf(this::startLongPoll);
    }
  }

  /** Returns false if the poll could start a catch-up too early, or at the wrong copy. */
  private boolean startLongPoll(Site site) {
    if ((isDeep() && !site.hasAnsweredProbe()) || awaitsPreferredCopy(site)) {
      return false;
    }
    catchUps.recordRequest(site, false);
    SiteState from = counts.getContribution(site).state();
    Optional<StoredForecast> forecast = forecasts.findCurrentForecast(site, from.position());
    copies.replaceRestartedCopy(site);
    Call call = createRefresh(from.version(), RefreshSize.SHORT, true);
    call.addSite(
        site,
        from.position(),
        SitePosition.ORIGIN,
        SiteRange.newBuilder().setForecastId(getForecastId(forecast)));
    longPolls.put(
        site,
        new Advance(call, true, false, from.version(), null, 0, forecast, 0, context.nanoTime()));
    call.startLongPoll();
    return true;
  }

  private static long getForecastId(Optional<StoredForecast> forecast) {
    return forecast.map(StoredForecast::getId).orElse(0L);
  }

  private boolean isBulkRange(SitePosition from, SitePosition to) {
    return to.countChangesSince(from) > context.tuning().bulkChangeCount();
  }

  private void reserveLogSpace(Site site, SitePosition from, SitePosition to) {
    vectors
        .getSpace()
        .reserveRefresh(
            tierId,
            site.getName(),
            counts.getContribution(site).vector(),
            to.countChangesSince(from) / (from.getBasketCount() + 1.0));
  }

  private RefreshSize estimateRefreshSize(
      SitePosition from, SitePosition to, Optional<StoredForecast> forecast) {
    long changeCount = to.countChangesSince(from);
    long coveredCount = forecast.map(found -> found.countCoveredBaskets(from, to)).orElse(0L);
    int bulkCount = context.tuning().bulkChangeCount();
    if (changeCount - coveredCount > bulkCount) {
      return RefreshSize.BULK;
    }
    return changeCount > (isLarge() ? bulkCount / LONG_REFRESH_DIVISOR : bulkCount)
        ? RefreshSize.LONG
        : RefreshSize.SHORT;
  }

  private boolean isThrottled() {
    return !vectors
        .getSpace()
        .allowsRefresh(counts.getSettled().size(), refreshPriority != Priority.BACKGROUND);
  }

  /** Asks the sites that lack the newest version, and those with new commits if so ordered. */
  public void advanceSites(Orders orders) {
    holdsCut = orders.holdsCut();
    updatePriorities(orders.stepPriority(), orders.refreshPriority());
    pacer.setEnabled(refreshPriority == Priority.BACKGROUND && !orders.isRequested());
    sortOutdatedSites();
    Map<CallKey, Call> calls = new LinkedHashMap<>();
    for (Iterator<Site> sites = outdatedSites.iterator(); sites.hasNext() && hasMemoryForStep(); ) {
      if (addAdvance(sites.next(), orders, calls)) {
        sites.remove();
      }
    }
    if (orders.refreshes() && !holdsCut) {
      for (Iterator<Site> sites = changedSites.iterator(); sites.hasNext() && !isThrottled(); ) {
        if (addAdvance(sites.next(), orders, calls)) {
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

  /** Adds {@code site} to one of {@code calls}, or returns false if it has to wait. */
  private boolean addAdvance(Site site, Orders orders, Map<CallKey, Call> calls) {
    if (!site.canCount()) {
      return false;
    }
    Contribution contribution = counts.getContribution(site);
    SiteState from = contribution.getSummedState();
    PlanVersion newest = counts.getPlan().getVersion();
    boolean isRefresh = from.version().equals(newest);
    // The other copy is at the newest position, and would count the commits since three times.
    boolean hasCountsInPlace =
        !copies.replaceRestartedCopy(site) && !copies.lacksPreferredCopy(site);
    VerifiedPosition to =
        orders.refreshes() && !isRefresh && hasCountsInPlace && canStepInPlace(site, from)
            ? contribution.position()
            : selectTarget(site, contribution);
    boolean isBulk = isRefresh && isBulkRange(from.position(), to.getPosition());
    var forecast = forecasts.findForecast(site, from.position(), to.getPosition());
    RefreshSize size = estimateRefreshSize(from.position(), to.getPosition(), forecast);
    boolean isLongCatchUp =
        size == RefreshSize.BULK
            || from.version().isBefore(counts.getSettled())
            || catchUps.isRestarted(site);
    if ((isLongCatchUp || (isDeep() && !catchUps.isFollowed(site)))
        && (awaitsPreferredCopy(site)
            || (orders.isBusyForSmallerTier().test(site)
                && catchUps.holdSite(site, SMALLER_TIER_TIMEOUT)))) {
      return false;
    }
    catchUps.recordRequest(site, isLongCatchUp);
    Call call =
        calls.computeIfAbsent(
            new CallKey(from.version(), isRefresh ? size : RefreshSize.BULK),
            key -> isRefresh ? createRefresh(newest, size, false) : createStep(key.base(), newest));
    call.addSite(
        site,
        from.position(),
        to.getPosition(),
        SiteRange.newBuilder().setForecastId(getForecastId(forecast)));
    long expectedBytes = (long) REPLY_BYTES_PER_ITEMSET * (newest.size() - from.version().size());
    pendingBytes += expectedBytes;
    if (size == RefreshSize.BULK) {
      reserveLogSpace(site, from.position(), to.getPosition());
    }
    advances.put(
        site,
        new Advance(
            call,
            isRefresh,
            isBulk,
            newest,
            to,
            to.getPosition().expiredBaskets(),
            forecast,
            expectedBytes,
            context.nanoTime()));
    return true;
  }

  private boolean awaitsPreferredCopy(Site site) {
    return isLarge()
        && !catchUps.isFollowed(site)
        && copies.lacksPreferredCopy(site)
        && catchUps.holdSite(site, PREFERRED_COPY_TIMEOUT);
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
    boolean staysPaused =
        pacer.isPaused(site) && canStepInPlace(site, contribution.getSummedState());
    return (holdsCut || staysPaused)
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
      advance.call().removeSite(site);
      releaseAdvance(site, advance);
    }
  }

  /** Ends an advance whose reply will not be applied. */
  private void releaseAdvance(Site site, Advance advance) {
    pendingBytes -= advance.expectedBytes();
    vectors.getSpace().releaseRefresh(tierId, site.getName());
    catchUps.recordEnd(site);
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

  private Call createRefresh(PlanVersion version, RefreshSize size, boolean awaitsCommit) {
    return dispatcher.createCall(
        refreshPriority
            .createRequest()
            .setAdvance(requests.createRefreshTask(version, awaitsCommit)),
        requests.getRefreshRouting(size),
        new ReplyHandler());
  }

  private Call createStep(PlanVersion base, PlanVersion newest) {
    return dispatcher.createCall(
        stepPriority
            .createRequest()
            .setAdvance(requests.createStepTask(base, newest, newest.id() == preparedVersion)),
        requests.getStepRouting(newest),
        new ReplyHandler());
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
          catchUps.recordReply(site);
          updateSite(site);
        },
        _ -> {});
    if (!from.version().isEmpty() && !from.position().equals(position)) {
      context.metrics().siteRefreshes().increment();
      pacer.recordRefresh(site);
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
        releaseAdvance(site, advance);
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
