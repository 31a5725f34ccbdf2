package io.bordermine.coordinator.engine.tiers;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.coordinator.ClusterStateStore;
import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.counts.CountSums;
import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.counts.SearchSpace;
import io.bordermine.coordinator.engine.counts.SharedPlan;
import io.bordermine.coordinator.engine.counts.SiteState;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.SiteDirectory;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.StoredContribution;
import io.bordermine.protocol.wire.StoredPlan;
import io.bordermine.protocol.wire.StoredReply;
import io.bordermine.protocol.wire.StoredSums;
import io.bordermine.protocol.wire.StoredTier;
import io.bordermine.protocol.wire.StoredTiers;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the tiers at the start of a term. Any entry may be old or missing. A tier that cannot be
 * read is counted again, and a site whose replies are missing is asked for them again.
 */
final class CheckpointReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointReader.class);

  /** The single entry of release 0.1.0, which has sums but no vectors. */
  private static final int SINGLE_ENTRY_FORMAT_VERSION = 3;

  private final EngineContext context;
  private final SiteDirectory directory;
  private final VectorStore vectors;
  private final ClusterStateStore store;

  /** The decoded chains of one tier, with those of their versions that a site may stand at. */
  private static final class Chains {
    final Map<Long, SharedPlan> plans = new HashMap<>();
    final Map<Long, PlanVersion> versions = new HashMap<>();
    final SharedPlan own;

    Chains(PlanChain chain, StoredSums sums) {
      Set<Long> neededIds =
          sums.getContributionsList().stream()
              .map(StoredContribution::getPlanVersion)
              .collect(Collectors.toCollection(HashSet::new));
      // Replies that are newer than the sums are for the last few versions.
      chain.getBaseVersionsList().reversed().stream().limit(64).forEach(neededIds::add);
      neededIds.add(chain.getVersion());
      Consumer<PlanVersion> collector =
          version -> {
            if (neededIds.contains(version.id())) {
              versions.put(version.id(), version);
            }
          };
      own = SharedPlan.decode(chain, collector);
      Set<Long> ownIds = Set.copyOf(versions.keySet());
      sums.getOtherChainsList()
          .forEach(other -> plans.put(other.getVersion(), SharedPlan.decode(other, collector)));
      if (sums.getContributionsList().stream()
          .anyMatch(site -> site.getOtherChain() == 0 && !ownIds.contains(site.getPlanVersion()))) {
        throw new IllegalArgumentException("the stored plan is older than its sums");
      }
    }

    SiteState decodeState(StoredContribution stored) {
      return new SiteState(
          requireNonNull(versions.get(stored.getPlanVersion())),
          Positions.decode(stored.getPosition()),
          stored.getBasketCount());
    }

    boolean hasOwnVersion(long id) {
      return versions.containsKey(id)
          && (own.getVersion().id() == id || own.getChain().getBaseVersionsList().contains(id));
    }
  }

  CheckpointReader(
      EngineContext context,
      SiteDirectory directory,
      VectorStore vectors,
      ClusterStateStore store) {
    this.context = context;
    this.directory = directory;
    this.vectors = vectors;
    this.store = store;
  }

  /** Passes each tier to {@code receiver} on the event loop as soon as it has been read. */
  CompletableFuture<Void> readTiers(BiConsumer<Tier.Description, TierCounts> receiver) {
    return ignoreFailure(
        vectors
            .open()
            .thenComposeAsync(
                _ -> {
                  List<String> keys = vectors.listKeys(StoredForms.PLAN_PREFIX, "");
                  return keys.isEmpty()
                      ? migrateSingleEntry(receiver)
                      : Futures.runForEach(
                          keys, keys.size(), key -> ignoreFailure(readTier(key, receiver)));
                },
                context.loop()));
  }

  private static CompletableFuture<Void> ignoreFailure(CompletableFuture<Void> future) {
    return future.exceptionally(failure -> {
      LOGGER.warn("Cannot restore a tier, so it will be counted again: {}", failure.toString());
      return null;
    });
  }

  private CompletableFuture<Void> readTier(
      String key, BiConsumer<Tier.Description, TierCounts> receiver) {
    return vectors
        .loadEntry(key, StoredPlan.parser(), StoredPlan::getFormatVersion)
        .thenCompose(plan ->
            vectors
                .loadEntry(
                    StoredForms.getSumsKey(plan.getTierId()),
                    StoredSums.parser(),
                    StoredSums::getFormatVersion)
                .exceptionally(_ -> StoredSums.getDefaultInstance())
                .thenCompose(sums -> restoreTier(plan, sums, List.of(), receiver)));
  }

  private CompletableFuture<Void> restoreTier(
      StoredPlan plan,
      StoredSums sums,
      List<Reply> inlineParts,
      BiConsumer<Tier.Description, TierCounts> receiver) {
    return CompletableFuture.supplyAsync(
            () -> new Chains(plan.getChain(), sums), context.runtime().backgroundWorkers())
        .thenComposeAsync(
            chains -> {
              TierCounts counts = createCounts(plan, chains);
              inlineParts.forEach(part -> {
                var _ = counts.addChanges(() -> CountChanges.decode(part));
              });
              sums.getContributionsList()
                  .forEach(stored -> restoreContribution(counts, chains, stored));
              vectors.continueAfter(sums.getLastSequence());
              List<String> replyKeys =
                  vectors.listReplyKeys(plan.getTierId(), sums.getLastSequence());
              return Futures.runForEach(
                      sums.getPartKeysList(),
                      context.runtime().parallelism(),
                      part ->
                          vectors
                              .loadReply(part)
                              .thenComposeAsync(
                                  stored ->
                                      counts.addChanges(
                                          () -> CountChanges.decode(stored.getReply())),
                                  context.loop()))
                  .thenCompose(_ -> replayReplies(counts, chains, replyKeys))
                  .thenRunAsync(
                      () -> receiver.accept(StoredForms.decodeDescription(plan), counts),
                      context.loop());
            },
            context.loop());
  }

  /** Steps are taken one at a time, so at most the last one is unfinished. */
  private TierCounts createCounts(StoredPlan plan, Chains chains) {
    SearchSpace space =
        new SearchSpace(
            Set.copyOf(plan.getSitesList()), chains.own.getPlan().getScope(), plan.getMaxLength());
    PlanVersion settled =
        requireNonNull(chains.versions.get(plan.getChain().getBaseVersionsList().getLast()));
    return new TierCounts(
        context,
        vectors,
        space,
        chains.own,
        settled,
        CompletableFuture.supplyAsync(
            () -> new CountSums(chains.own.getPlan().size()), context.runtime().workers()));
  }

  private void restoreContribution(TierCounts counts, Chains chains, StoredContribution stored) {
    SiteState state = chains.decodeState(stored);
    Optional<Site> member = directory.findSite(stored.getSite(), stored.getJoinedVersion());
    // An earlier leader has verified the position.
    VerifiedPosition position =
        member
            .map(site -> site.acceptVerified(state.position(), stored.getConfirmedMillis()))
            .orElseGet(() -> new VerifiedPosition(state.position(), 0));
    Contribution contribution =
        new Contribution(
            state,
            position,
            new SiteVector(List.copyOf(stored.getVectorKeysList())),
            chains.plans.get(stored.getOtherChain()));
    member.ifPresentOrElse(
        site -> counts.putContribution(site, contribution),
        () -> counts.addVector(contribution, -1));
  }

  /** Loads a group of replies in parallel, and applies them in order. */
  private CompletableFuture<Void> replayReplies(
      TierCounts counts, Chains chains, List<String> keys) {
    List<List<String>> groups =
        keys.stream().gather(Gatherers.windowFixed(8 * context.runtime().parallelism())).toList();
    return Futures.runForEach(
        groups,
        1,
        group ->
            Futures.collectAll(
                    group.stream()
                        .map(key ->
                            vectors
                                .loadReply(key)
                                .exceptionally(_ -> StoredReply.getDefaultInstance()))
                        .toList())
                .thenComposeAsync(
                    replies ->
                        Futures.collectAll(
                            IntStream.range(0, group.size())
                                .mapToObj(index ->
                                    replayReply(
                                        counts, chains, group.get(index), replies.get(index)))
                                .toList()),
                    context.loop()));
  }

  private CompletableFuture<Void> replayReply(
      TierCounts counts, Chains chains, String key, StoredReply stored) {
    StoredContribution target = stored.getTarget();
    Site site = directory.findSite(target.getSite(), target.getJoinedVersion()).orElse(null);
    SiteVector forecast = new SiteVector(List.copyOf(stored.getForecastKeysList()));
    if (site == null
        || !vectors.isReadable(forecast)
        || !chains.hasOwnVersion(target.getPlanVersion())) {
      return CompletableFuture.completedFuture(null);
    }
    if (!counts.getContributions().containsKey(site)) {
      counts.putContribution(site, Contribution.createEmpty(site));
    }
    SiteState from = counts.getContribution(site).getSummedState();
    if (from.version().id() != stored.getBaseVersion()
        || !from.position().equals(Positions.decode(stored.getFrom()))) {
      return CompletableFuture.completedFuture(null);
    }
    SiteState state = chains.decodeState(target);
    return counts.applyAdvance(
        site,
        state,
        site.acceptVerified(state.position(), target.getConfirmedMillis()),
        stored.getReply(),
        new SiteVector(List.of(key)),
        forecast);
  }

  private CompletableFuture<Void> migrateSingleEntry(
      BiConsumer<Tier.Description, TierCounts> receiver) {
    return store
        .loadCheckpoint()
        .thenComposeAsync(
            bytes -> {
              StoredTiers stored;
              try {
                stored = StoredTiers.parseFrom(bytes.orElse(new byte[0]));
              } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
              }
              List<StoredTier> tiers =
                  stored.getFormatVersion() == SINGLE_ENTRY_FORMAT_VERSION
                      ? stored.getTiersList()
                      : List.of();
              return Futures.runForEach(tiers, 1, tier -> migrateTier(stored, tier, receiver));
            },
            context.runtime().workers());
  }

  private CompletableFuture<Void> migrateTier(
      StoredTiers stored, StoredTier tier, BiConsumer<Tier.Description, TierCounts> receiver) {
    long version = tier.getPlan().getVersion();
    StoredPlan plan =
        StoredPlan.newBuilder()
            .setTierId(version | 1)
            .setServing(true)
            .setSupport(Floor.toSupportAbove(tier.getFloorSupport()))
            .setMaxLength(Integer.MAX_VALUE)
            .setChain(tier.getPlan())
            .build();
    StoredSums.Builder sums = StoredSums.newBuilder();
    tier.getCutMap()
        .forEach((site, position) -> {
          if (position.getSequence() > 0) {
            sums.addContributionsBuilder()
                .setSite(site)
                .setJoinedVersion(stored.getJoinedVersionsOrDefault(site, 0))
                .setPlanVersion(version)
                .setPosition(position)
                .setBasketCount(Positions.decode(position).getBasketCount())
                .addAllVectorKeys(SiteVector.UNKNOWN.keys());
          }
        });
    Reply part =
        Reply.newBuilder()
            .setCounts(tier.getTotals())
            .setExcesses(tier.getExcesses())
            .putAllItemExcesses(tier.getItemExcessesMap())
            .build();
    return restoreTier(plan, sums.build(), List.of(part), receiver);
  }
}
