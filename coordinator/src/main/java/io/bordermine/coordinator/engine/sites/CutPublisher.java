package io.bordermine.coordinator.engine.sites;

import static java.util.Objects.requireNonNullElse;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.BordermineException;
import io.bordermine.core.Cut;
import io.bordermine.core.ErrorCode;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.CopyHealth;
import io.bordermine.protocol.wire.CopyStatus;
import io.bordermine.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes cuts durable before clients see them, and knows the lowest cut that a new query may get.
 */
public final class CutPublisher {
  /**
   * The store takes about a tenth of this for each copy, on a loop of its own. It would never catch
   * up if every pass repeated the same evidence of thousands of sites.
   */
  private static final long EVIDENCE_INTERVAL_NANOS_PER_COPY = 20_000;

  private final EventLoop loop;
  private final SiteDirectory directory;
  private final Prober prober;
  private final ClusterStateStore store;

  /** Sites that may have been published at a higher sequence than the stored cut says. */
  private final Set<Site> uncertainSites = new LinkedHashSet<>();

  /**
   * Formerly uncertain sites whose positions the store may lack. Each publication includes them.
   */
  private final Set<Site> unconfirmedSites = new LinkedHashSet<>();

  /** The uncertain sites that every answer waits for. */
  private final Set<Site> unreportedSites = new LinkedHashSet<>();

  private Cut published = Cut.EMPTY;
  private Cut durable = Cut.EMPTY;
  private boolean formerDisksFenced;
  private long term;
  private long cutTimeMillis;
  private List<CopyStatus> lastEvidence = List.of();
  private long nextEvidenceNanos;

  public CutPublisher(
      EventLoop loop, SiteDirectory directory, Prober prober, ClusterStateStore store) {
    this.loop = loop;
    this.directory = directory;
    this.prober = prober;
    this.store = store;
    nextEvidenceNanos = loop.nanoTime();
  }

  /** Follows the directory. Publications in progress stay in force at the {@code previousSites}. */
  public void updateMembership(ClusterStateStore.LeaderState state, Set<Site> previousSites) {
    term = state.term();
    nextEvidenceNanos = loop.nanoTime();
    formerDisksFenced = state.formerDisksFenced();
    published = mergeStoredCut(published, state.published(), previousSites);
    durable = mergeStoredCut(durable, state.published(), previousSites);
    unconfirmedSites.retainAll(Set.copyOf(directory.getSites()));
    // After `confirm-cut`, no later answer may be below what such a site has already reported.
    List<Site> confirmed =
        directory.getSites().stream()
            .filter(site ->
                uncertainSites.contains(site) && !state.uncertainSites().contains(site.getName()))
            .toList();
    uncertainSites.clear();
    directory.getSites().stream()
        .filter(site -> state.uncertainSites().contains(site.getName()))
        .forEach(uncertainSites::add);
    unreportedSites.clear();
    uncertainSites.stream()
        .filter(site -> state.unreportedSites().contains(site.getName()))
        .forEach(unreportedSites::add);
    confirmSites(confirmed);
  }

  private Cut mergeStoredCut(Cut own, Cut stored, Set<Site> previousSites) {
    return SiteDirectory.createCut(
        directory.getSites(),
        site ->
            SitePosition.max(
                stored.getPosition(site.getName()),
                previousSites.contains(site)
                    ? own.getPosition(site.getName())
                    : SitePosition.ORIGIN));
  }

  /** Returns the part of {@link #getPublished} that the store has confirmed. */
  public Cut getDurable() {
    return durable;
  }

  /**
   * Returns whether {@link #getDurable} includes every sequence of {@code site} that a client has
   * seen.
   */
  public boolean isDurablePositionCertain(Site site) {
    return !uncertainSites.contains(site) && !unconfirmedSites.contains(site);
  }

  /** Returns a cut that includes every cut that a client has seen. Valid once it is certain. */
  public Cut getPublished() {
    return published;
  }

  public long getCutTimeMillis() {
    return cutTimeMillis;
  }

  public void rewindCutTime(long millis) {
    cutTimeMillis = Math.max(0, cutTimeMillis - millis);
  }

  public boolean isCertain() {
    return uncertainSites.isEmpty();
  }

  /** Returns whether an answer about {@code sites} can rely on the stored cut and documents. */
  public boolean isCertain(List<Site> sites) {
    return isCertain()
        || (unreportedSites.isEmpty() && sites.stream().noneMatch(uncertainSites::contains));
  }

  public boolean isUncertain(Site site) {
    return uncertainSites.contains(site) && !site.hasVerifiedLogEnd();
  }

  /** Returns the sites that an answer waits for; all if they have only to store the leader's id. */
  public List<Site> getUncertainSites() {
    List<Site> silent = uncertainSites.stream().filter(this::isUncertain).toList();
    return silent.isEmpty() ? List.copyOf(uncertainSites) : silent;
  }

  /** Returns which sites and nodes the answers wait for, and the remedy. */
  public Optional<String> describeUncertainty() {
    if (isCertain()) {
      return Optional.empty();
    }
    Optional<Site> silent = uncertainSites.stream().filter(this::isUncertain).findFirst();
    if (silent.isPresent()) {
      return Optional.of(
          "waiting for every site to confirm the published cut, such as %s on nodes %s. %s"
              .formatted(
                  silent.get().getName(),
                  silent.get().listNodeIds(),
                  ClusterStateStore.UNCERTAIN_SITE_REMEDY));
    }
    Site example =
        uncertainSites.stream()
            .filter(site ->
                site.getCopies().stream()
                    .noneMatch(copy ->
                        copy.isConnected() && copy.status().getHealth() == CopyHealth.REPLICATING))
            .findFirst()
            .orElse(uncertainSites.iterator().next());
    return Optional.of(
        ("waiting for both copies of most sites to store the leader's id, such as %s on nodes %s. Start them, or run"
                + " `bordermine cluster confirm-cut --former-disks-deleted` if no former host keeps a coordinator's data directory")
            .formatted(example.getName(), example.listNodeIds()));
  }

  /** Raises the published cut at each uncertain site that has been verified far enough. */
  public void resolveUncertainSites() {
    if (uncertainSites.isEmpty()) {
      return;
    }
    reportEvidence();
    List<Site> reported = uncertainSites.stream().filter(Site::hasVerifiedLogEnd).toList();
    if (formerDisksFenced) {
      confirmSites(reported);
    } else if (reported.size() == uncertainSites.size()) {
      store.abandonEchoes();
    }
    for (Site site : uncertainSites.stream().filter(this::isUncertain).toList()) {
      prober.preferNewestCopy(site);
      prober.markChanged(site);
    }
  }

  private void reportEvidence() {
    List<CopyStatus> evidence =
        directory.getSites().stream()
            .flatMap(site -> site.getCopies().stream().filter(site::isReachable))
            .map(SiteCopy::status)
            .toList();
    if (loop.nanoTime() - nextEvidenceNanos >= 0 || !evidence.equals(lastEvidence)) {
      lastEvidence = evidence;
      nextEvidenceNanos = loop.nanoTime() + EVIDENCE_INTERVAL_NANOS_PER_COPY * evidence.size();
      store.reportEvidence(evidence);
    }
  }

  private void confirmSites(List<Site> sites) {
    if (!sites.isEmpty()) {
      sites.forEach(uncertainSites::remove);
      sites.forEach(unreportedSites::remove);
      unconfirmedSites.addAll(sites);
      published =
          published.merge(SiteDirectory.createCut(sites, site -> site.getVerified().getPosition()));
      var _ = storeCut(Cut.EMPTY);
    }
  }

  private CompletableFuture<Void> storeCut(Cut cut) {
    if (unconfirmedSites.isEmpty()) {
      return writeCut(cut);
    }
    List<Site> sites = List.copyOf(unconfirmedSites);
    CompletableFuture<Void> result =
        writeCut(
            cut.merge(
                SiteDirectory.createCut(sites, site -> published.getPosition(site.getName()))));
    loop.whenComplete(result, _ -> sites.forEach(unconfirmedSites::remove), _ -> {});
    return result;
  }

  private CompletableFuture<Void> writeCut(Cut cut) {
    long version = directory.getMembership().version();
    return store
        .publish(term, version, cut)
        .whenCompleteAsync(
            (_, failure) -> {
              // A later membership has brought the stored cut.
              if (failure == null
                  && version == directory.getMembership().version()
                  && !durable.includes(cut)) {
                durable = durable.merge(cut);
              }
            },
            loop);
  }

  /** Publishes a cut of some or all sites that was current at {@code timeMillis}. */
  public CompletableFuture<Cut> publish(Cut cut, long timeMillis) {
    if (!published.includes(cut)) {
      published = published.merge(cut);
    }
    CompletableFuture<Void> stored = storeCut(cut);
    if (cut.positions().size() == directory.getSites().size()) {
      loop.whenComplete(stored, _ -> cutTimeMillis = Math.max(cutTimeMillis, timeMillis), _ -> {});
    }
    return stored.handle((_, failure) -> {
      if (failure != null) {
        throw new BordermineException(
            ErrorCode.UNAVAILABLE,
            "the cut could not be made durable: "
                + requireNonNullElse(failure.getCause(), failure).getMessage());
      }
      return cut;
    });
  }
}
