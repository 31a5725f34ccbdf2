package io.bordermine.coordinator.engine.persistence;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.contributions.Contribution;
import io.bordermine.coordinator.engine.contributions.Priority;
import io.bordermine.coordinator.engine.contributions.StoredForms;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.storage.MergedPrefix;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the sites again for vectors that were lost, and replaces vectors by equivalent ones. */
final class VectorRepair {
  private static final int MAX_CONCURRENT_FETCHES = 8;
  private static final Duration REFUSAL_BACKOFF = Duration.ofSeconds(10);

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final VectorStore vectors;
  private final Set<Entry> lostVectors = new LinkedHashSet<>();
  private final Map<Entry, Call> fetches = new LinkedHashMap<>();
  private long nextFetchNanos;

  private record Entry(PersistentTier tier, Site site) {
    Optional<Contribution> findContribution() {
      return Optional.ofNullable(tier.getCounts().getContributions().get(site));
    }
  }

  VectorRepair(EngineContext context, RequestDispatcher dispatcher, VectorStore vectors) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.vectors = vectors;
    nextFetchNanos = context.nanoTime();
  }

  void addLostVector(PersistentTier tier, Site site) {
    lostVectors.add(new Entry(tier, site));
  }

  void removeTier(PersistentTier tier) {
    lostVectors.removeIf(entry -> entry.tier().equals(tier));
    cancelUselessFetches();
  }

  private void cancelUselessFetches() {
    fetches.forEach((entry, call) -> {
      if (entry.site().isUnreachable() || !lostVectors.contains(entry)) {
        call.cancel();
      }
    });
    fetches.values().removeIf(Call::isComplete);
  }

  void fetchLostVectors() {
    lostVectors.removeIf(entry ->
        entry.findContribution().filter(found -> !vectors.isReadable(found.vector())).isEmpty());
    cancelUselessFetches();
    for (Entry entry : lostVectors) {
      if (!fetches.containsKey(entry)) {
        // Without this, a full disk would let the list of chunks grow for ever.
        Contribution contribution = entry.findContribution().orElseThrow();
        if (!contribution.vector().equals(SiteVector.UNKNOWN)) {
          entry
              .tier()
              .getCounts()
              .replaceVectorRange(entry.site(), contribution.vector(), SiteVector.UNKNOWN);
        }
        if (mayFetch(entry, contribution)) {
          fetchVector(entry, contribution);
        }
      }
    }
  }

  private boolean mayFetch(Entry entry, Contribution contribution) {
    return fetches.size() < MAX_CONCURRENT_FETCHES
        && context.nanoTime() >= nextFetchNanos
        && entry.tier().isServing()
        && contribution.otherChain() == null
        && !entry.site().isUnreachable()
        && !vectors.hasFailedRecently();
  }

  private void fetchVector(Entry entry, Contribution contribution) {
    Call call =
        dispatcher.createCall(
            Priority.BACKGROUND
                .createRequest()
                .setAdvance(
                    AdvanceTask.newBuilder().setPlanVersion(contribution.state().version().id())),
            entry.tier().getScanRouting(),
            new Call.Handler() {
              @Override
              public void onReply(Reply reply, List<Site> sites) {
                replaceRange(entry, SiteVector.UNKNOWN, vectors.saveReport(entry.site(), reply));
              }

              @Override
              public void onRefusal(Refusal refusal, Site site) {
                nextFetchNanos = context.nanoTime() + REFUSAL_BACKOFF.toNanos();
                Optional.ofNullable(fetches.get(entry)).ifPresent(Call::cancel);
              }
            });
    call.addSite(entry.site(), SitePosition.ORIGIN, contribution.state().position());
    fetches.put(entry, call);
    call.start();
  }

  /** Saves the sum of {@code merged}, and puts it in place of the prefix once it is on the disk. */
  CompletableFuture<Void> replaceVector(PersistentTier tier, Site site, MergedPrefix merged) {
    return vectors.replaceWhenWritten(
        vectors.saveReport(site, merged),
        saved -> replaceRange(new Entry(tier, site), merged.prefix(), saved));
  }

  private void replaceRange(Entry entry, SiteVector range, SiteVector replacement) {
    if (vectors.isReadable(replacement) && entry.findContribution().isPresent()) {
      entry.tier().getCounts().replaceVectorRange(entry.site(), range, replacement);
      vectors.saveHeader(
          VectorStore.createHeader(entry.tier().getId())
              .setContribution(
                  StoredForms.encodeContribution(
                      entry.site(), entry.findContribution().orElseThrow())));
    }
  }
}
