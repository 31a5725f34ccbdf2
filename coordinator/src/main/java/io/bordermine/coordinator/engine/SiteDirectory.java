package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.EngineStatus.NodeStatus;
import io.bordermine.coordinator.routing.ChildRegistry;
import io.bordermine.coordinator.routing.SiteCopy;
import io.bordermine.core.Cut;
import io.bordermine.core.Membership;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.Positions;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The member sites by index, and which of their copies can be asked. */
final class SiteDirectory {
  static final Duration UNREACHABLE_SILENCE = Duration.ofSeconds(10);

  /** Silence and unchanged heartbeats raise no event, so cached copies also expire. */
  private static final Duration MAX_CACHE_AGE = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ChildRegistry children;
  private final EpochVerifier epochs;
  private final ClusterStateStore store;
  private final @Nullable String[] responsiveNodes;
  private final Membership membership;
  private final Map<String, Integer> indexes = new HashMap<>();

  /** A cache, because every waiting query and call visits all sites many times a second. */
  private final List<List<SiteCopy>> servingCopies;

  private final long[] cacheExpiryNanos;

  SiteDirectory(
      EventLoop loop,
      ChildRegistry children,
      EpochVerifier epochs,
      ClusterStateStore store,
      Membership membership) {
    this.store = store;
    this.epochs = epochs;
    this.loop = loop;
    this.children = children;
    this.membership = membership;
    membership.getSites().forEach(site -> indexes.put(site, indexes.size()));
    this.responsiveNodes = listPrimaryNodes();
    this.servingCopies = new ArrayList<>(Collections.nCopies(size(), List.of()));
    this.cacheExpiryNanos = new long[size()];
  }

  /** Returns the live array of the node of each site that last answered a probe. */
  @Nullable String[] getResponsiveNodes() {
    return responsiveNodes;
  }

  Membership getMembership() {
    return membership;
  }

  int size() {
    return indexes.size();
  }

  String getName(int site) {
    return membership.members().get(site).site();
  }

  List<String> getNames(IntPredicate filter) {
    return IntStream.range(0, size()).filter(filter).mapToObj(this::getName).toList();
  }

  /** Returns the index of a member, or -1. */
  int findIndex(String name) {
    return indexes.getOrDefault(name, -1);
  }

  boolean isCurrentEpoch(int site, long epoch) {
    return epoch >= membership.members().get(site).epoch();
  }

  /** Returns each site's primary. Where sites share machines, the primaries are spread evenly. */
  @Nullable String[] listPrimaryNodes() {
    return membership.getSites().stream()
        .map(site ->
            store
                .findAssignment(site)
                .map(assignment -> assignment.getPrimary().getId())
                .orElse(null))
        .toArray(String[]::new);
  }

  void invalidateCopies(int site) {
    cacheExpiryNanos[site] = Long.MIN_VALUE;
  }

  List<SiteCopy> getServingCopies(int site) {
    long now = loop.nanoTime();
    if (now >= cacheExpiryNanos[site] || servingCopies.get(site).isEmpty()) {
      cacheExpiryNanos[site] = now + MAX_CACHE_AGE.toNanos();
      servingCopies.set(
          site,
          children.getCopies(getName(site)).stream()
              .filter(copy -> isServing(site, copy))
              .toList());
    }
    return servingCopies.get(site);
  }

  boolean isUnreachable(int site) {
    return getServingCopies(site).isEmpty();
  }

  boolean hasBeenReachableFor(int site, Duration duration) {
    return getServingCopies(site).stream()
        .anyMatch(copy -> loop.nanoTime() - copy.servingSinceNanos() > duration.toNanos());
  }

  /** Returns the newest position in a heartbeat. It is a hint until a probe has verified it. */
  SitePosition getReportedPosition(int site) {
    return getServingCopies(site).stream()
        .map(copy -> Positions.decode(copy.status().getCommitted()))
        .reduce(SitePosition.ORIGIN, SitePosition::max);
  }

  boolean isEpochVerified(int site) {
    return epochs.isVerified(getName(site));
  }

  List<NodeStatus> describeCopies(int site) {
    return children.getCopies(getName(site)).stream()
        .map(copy ->
            new NodeStatus(
                copy.status(),
                copy.isConnected(),
                isServing(site, copy),
                TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - copy.heardNanos())))
        .toList();
  }

  Cut toCut(SitePosition[] positions) {
    Map<String, SitePosition> bySite = new LinkedHashMap<>();
    for (int site = 0; site < size(); site++) {
      bySite.put(getName(site), positions[site]);
    }
    return new Cut(bySite);
  }

  SitePosition[] toPositions(Cut cut) {
    return membership.getSites().stream().map(cut::getPosition).toArray(SitePosition[]::new);
  }

  private boolean isServing(int site, SiteCopy copy) {
    // After the loss of a coordinator's disk, the epoch alone does not exclude a removed node.
    List<String> nodes = membership.members().get(site).nodes();
    return copy.isConnected()
        && (nodes.isEmpty() || nodes.contains(copy.getNode()))
        && copy.status().hasCommitted()
        && isEpochVerified(site)
        && isCurrentEpoch(site, copy.status().getEpoch())
        && loop.nanoTime() - copy.heardNanos() < UNREACHABLE_SILENCE.toNanos();
  }
}
