package io.bordermine.coordinator.engine.tiers;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.StagedVector;
import io.bordermine.coordinator.engine.counts.JoiningExcesses;
import io.bordermine.coordinator.engine.policy.TierRole;
import io.bordermine.coordinator.engine.sites.Prober;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.protocol.wire.SiteAssignment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Has a returning site count the serving tiers before it becomes a member, so that no query waits
 * for its vectors. Nothing here affects an answer. See journal/decisions/joining-sites.md.
 */
public final class JoiningSites {
  /** For a site whose nodes are connected to start an epoch and answer a probe. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(15);

  /** Below the five minutes for which clients wait for a reply. */
  private static final Duration COUNTING_TIMEOUT = Duration.ofMinutes(3);

  /** After a round of at most this duration, the next refresh is an ordinary one. */
  private static final Duration SHORT_ROUND = Duration.ofSeconds(1);

  /** For the members to count what the site would otherwise make queries wait for. */
  private static final Duration GROWTH_TIMEOUT = Duration.ofSeconds(30);

  /** Ends the rounds of a site that commits faster than it counts. */
  private static final int MAX_ROUND_COUNT = 4;

  private final EngineContext context;
  private final SiteDirectory directory;
  private final RequestDispatcher dispatcher;
  private final Prober prober;
  private final TierManager tiers;
  private final Map<String, Preparation> preparations = new LinkedHashMap<>();

  public JoiningSites(
      EngineContext context,
      SiteDirectory directory,
      RequestDispatcher dispatcher,
      Prober prober,
      TierManager tiers) {
    this.context = context;
    this.directory = directory;
    this.dispatcher = dispatcher;
    this.prober = prober;
    this.tiers = tiers;
  }

  /** Completes when the site of {@code assignment} has counted, or cannot count. Never fails. */
  public CompletableFuture<Void> prepareSite(SiteAssignment assignment) {
    if (directory.findSite(assignment.getSite()).isPresent()) {
      return CompletableFuture.completedFuture(null);
    }
    context.onProgress().run();
    return preparations.computeIfAbsent(assignment.getSite(), _ -> new Preparation(assignment))
        .ready;
  }

  /** Returns what the nodes of a joining site need in order to serve after a restart. */
  public Optional<SiteAssignment> findAssignment(String site) {
    return Optional.ofNullable(preparations.get(site)).map(preparation -> preparation.assignment);
  }

  /** Returns the plan versions that the joining sites must keep. */
  public Stream<Long> streamVersionIds() {
    return preparations.values().stream()
        .flatMap(preparation -> preparation.vectors.values().stream())
        .map(StagedVector::getVersion)
        .filter(version -> !version.isEmpty())
        .map(version -> version.id());
  }

  public void advancePreparations() {
    preparations.values().forEach(Preparation::advance);
  }

  /** Gives the tiers the vectors of the sites that have just become members. */
  public void applyVectors() {
    for (Preparation preparation : List.copyOf(preparations.values())) {
      Optional<Site> member = directory.findSite(preparation.site.getName());
      if (member.equals(Optional.of(preparation.site))) {
        tiers.saveChanges();
        preparation.dropDiscardedTiers();
        preparation.vectors.values().forEach(StagedVector::applyReplies);
      }
      member.ifPresent(site -> endPreparation(site.getName()));
    }
  }

  /** Drops what is held for {@code siteName}, if anything. */
  public void endPreparation(String siteName) {
    Preparation preparation = preparations.remove(siteName);
    if (preparation != null) {
      preparation.vectors.values().forEach(StagedVector::cancelRequest);
      preparation.vectors.keySet().forEach(tier -> tier.setJoiningExcesses(JoiningExcesses.NONE));
      if (directory.removeJoiningSite(preparation.site)) {
        dispatcher.removeSite(preparation.site);
        prober.removeSite(preparation.site);
      }
      preparation.ready.complete(null);
    }
  }

  /** Ends the term. */
  public void close() {
    preparations.values().forEach(preparation -> preparation.ready.complete(null));
    preparations.clear();
  }

  /** Rounds of requests to one site. Each covers what has changed during the one before. */
  private final class Preparation {
    final SiteAssignment assignment;
    final Site site;
    final Map<Tier, StagedVector> vectors = new LinkedHashMap<>();
    final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final long startNanos = context.nanoTime();
    private long roundStartNanos;
    private int roundCount;
    private OptionalLong growthStartNanos = OptionalLong.empty();
    private int pendingReadCount;

    Preparation(SiteAssignment assignment) {
      this.assignment = assignment;
      site = directory.addJoiningSite(assignment);
    }

    void advance() {
      if (!ready.isDone() && !continueCounting()) {
        ready.complete(null);
      }
    }

    private boolean continueCounting() {
      if (!site.hasReachableNode() || context.hasElapsed(startNanos, COUNTING_TIMEOUT)) {
        return false;
      }
      prober.markChanged(site);
      prober.probeChangedSites();
      if (!site.hasAnsweredProbe() || !site.canCount()) {
        return !context.hasElapsed(startNanos, PROBE_TIMEOUT);
      }
      dropDiscardedTiers();
      if (!tiers.isRestored() || isAwaitingReply()) {
        return true;
      }
      if (roundCount == 1 && isAwaitingGrowth()) {
        return true;
      }
      if (roundCount == MAX_ROUND_COUNT
          || (roundCount > 1 && !context.hasElapsed(roundStartNanos, SHORT_ROUND))) {
        return false;
      }
      startRound();
      return isAwaitingReply();
    }

    /** Starts the tiers' growth for the excesses of the first round, and waits for its end. */
    private boolean isAwaitingGrowth() {
      if (growthStartNanos.isEmpty()) {
        growthStartNanos = OptionalLong.of(context.nanoTime());
        vectors.keySet().stream()
            .filter(tier -> tier.getRole() != TierRole.SCOPED)
            .forEach(this::startGrowth);
      }
      return !context.hasElapsed(growthStartNanos.getAsLong(), GROWTH_TIMEOUT)
          && (pendingReadCount > 0 || vectors.keySet().stream().anyMatch(Tier::hasJoiningExcesses));
    }

    private void startGrowth(Tier tier) {
      pendingReadCount++;
      context.continueWith(
          requireNonNull(vectors.get(tier))
              .readExcesses(tier.getSupport(), tier.getCountedBaskets()),
          excesses -> {
            pendingReadCount--;
            if (!ready.isDone()) {
              tier.setJoiningExcesses(excesses);
            }
          },
          _ -> pendingReadCount--);
    }

    private boolean isAwaitingReply() {
      return vectors.values().stream().anyMatch(StagedVector::isAwaitingReply);
    }

    private void startRound() {
      roundCount++;
      roundStartNanos = context.nanoTime();
      for (Tier tier : tiers.getTiers()) {
        Set<String> names = tier.getCounts().getSpace().sites();
        if (tier.isServing() && (names.isEmpty() || names.contains(site.getName()))) {
          vectors
              .computeIfAbsent(
                  tier, _ -> new StagedVector(dispatcher, tier.getCounts(), tier.advancer, site))
              .requestChanges();
        }
      }
    }

    void dropDiscardedTiers() {
      for (Tier tier : List.copyOf(vectors.keySet())) {
        if (!tier.isServing()) {
          Optional.ofNullable(vectors.remove(tier)).ifPresent(StagedVector::cancelRequest);
        }
      }
    }
  }
}
