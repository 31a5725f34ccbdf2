package io.bordermine.coordinator.engine.tiers;

import static java.util.Objects.requireNonNull;

import io.bordermine.coordinator.engine.context.EngineContext;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.storage.SiteVector;
import io.bordermine.coordinator.engine.storage.VectorStore;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Merges a site's stored replies into one, and asks the site again for a vector that was lost. */
final class VectorCompactor {
  private static final int MAX_CONCURRENT_FETCHES = 8;

  private final EngineContext context;
  private final RequestDispatcher dispatcher;
  private final VectorStore vectors;
  private final Deque<Entry> longVectors = new ArrayDeque<>();
  private final Map<Entry, Call> fetches = new LinkedHashMap<>();
  private boolean merging;

  private record Entry(Tier tier, Site site) {
    Optional<Contribution> findContribution() {
      return Optional.ofNullable(tier.getCounts().getContributions().get(site))
          .filter(_ -> tier.isServing());
    }
  }

  VectorCompactor(EngineContext context, RequestDispatcher dispatcher, VectorStore vectors) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.vectors = vectors;
  }

  void selectVectors(Collection<Tier> tiers) {
    fetches.forEach((entry, call) -> {
      if (entry.site().isUnreachable() || entry.findContribution().isEmpty()) {
        call.cancel();
      }
    });
    fetches.values().removeIf(Call::isComplete);
    boolean selectsLongVectors = longVectors.isEmpty() && !merging;
    for (Tier tier : tiers.stream().filter(Tier::isServing).toList()) {
      tier.getCounts()
          .getContributions()
          .forEach((site, contribution) -> {
            if (!vectors.isReadable(contribution.vector())) {
              fetchVector(new Entry(tier, site), contribution);
            } else if (selectsLongVectors
                && contribution.vector().keys().size() > context.tuning().maxChunkCount()) {
              longVectors.add(new Entry(tier, site));
            }
          });
    }
    mergeNextVector();
  }

  private void mergeNextVector() {
    while (!merging && !longVectors.isEmpty()) {
      Entry entry = longVectors.removeFirst();
      entry
          .findContribution()
          .map(Contribution::vector)
          .ifPresent(vector -> {
            merging = true;
            Executor workers = context.runtime().backgroundWorkers();
            var _ =
                vectors
                    .readVector(vector, workers)
                    .thenApplyAsync(sum -> sum.encode().build(), workers)
                    .thenAcceptAsync(merged -> replaceVector(entry, vector, merged), context.loop())
                    .whenCompleteAsync(
                        (_, _) -> {
                          merging = false;
                          mergeNextVector();
                        },
                        context.loop());
          });
    }
  }

  private void replaceVector(Entry entry, SiteVector vector, Reply report) {
    if (entry.findContribution().isPresent()) {
      entry
          .tier()
          .getCounts()
          .replaceVectorPrefix(entry.site(), vector, vectors.saveCounts(report));
    }
  }

  private void fetchVector(Entry entry, Contribution contribution) {
    if (fetches.size() >= MAX_CONCURRENT_FETCHES
        || fetches.containsKey(entry)
        || contribution.otherChain() != null
        || entry.site().isUnreachable()
        || vectors.hasFailedRecently()) {
      return;
    }
    Request.Builder request =
        Priority.BACKGROUND
            .createRequest()
            .setAdvance(
                AdvanceTask.newBuilder().setPlanVersion(contribution.state().version().id()));
    Call call =
        dispatcher.createCall(
            request,
            entry.tier().advancer.getScanRouting(),
            new Call.Handler() {
              @Override
              public void onReply(Reply reply, List<Site> sites) {
                replaceVector(entry, contribution.vector(), reply);
              }

              @Override
              public void onRefusal(Refusal refusal, Site site) {
                requireNonNull(fetches.get(entry)).cancel();
              }
            });
    call.addSite(entry.site(), SitePosition.ORIGIN, contribution.state().position());
    fetches.put(entry, call);
    call.start();
  }
}
