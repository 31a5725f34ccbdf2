package io.bordermine.coordinator.engine;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.core.Cut;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.ItemNames;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.RefusalReason;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SiteRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts given itemsets at every site. */
final class LookupExecution extends Execution {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final List<List<String>> itemsets;
  private final Consumer<QueryEngine.ItemsetCounts> onResult;
  private @Nullable Call call;

  LookupExecution(
      LeaderSession session,
      ClientRequest request,
      List<List<String>> itemsets,
      Consumer<QueryEngine.ItemsetCounts> onResult) {
    super(session, request);
    this.itemsets = itemsets;
    this.onResult = onResult;
  }

  @Override
  boolean isWaitingForCounts(int site) {
    return call != null && call.isPending(site);
  }

  @Override
  void advance() {
    if (call != null || !isProbeComplete()) {
      return;
    }
    LookupTask.Builder task = LookupTask.newBuilder();
    itemsets.forEach(items -> task.addItemsets(ItemNames.newBuilder().addAllNames(items)));
    SitePosition[] positions = session.getProber().getVerifiedCut();
    call =
        new Call(
            context,
            Request.newBuilder().setLookup(task),
            new Call.Routing(sites.listPrimaryNodes(), RETRY_DELAY, true),
            new CountCollector(positions));
    call.addAllSites(positions);
    call.start();
  }

  @Override
  void cancelCalls() {
    if (call != null) {
      call.cancel();
      call = null;
    }
  }

  private final class CountCollector implements Call.Handler {
    private final SitePosition[] positions;
    private final Cut countedCut;
    private final Map<String, QueryEngine.SiteCounts> countsBySite = new TreeMap<>();

    CountCollector(SitePosition[] positions) {
      this.positions = positions;
      this.countedCut = sites.toCut(positions);
    }

    @Override
    public void onReply(Reply reply, int[] answeredSites) {
      for (SiteRange range : reply.getRangesList()) {
        long[] counts = range.getLookupCountsList().stream().mapToLong(Long::longValue).toArray();
        long basketCount = countedCut.getPosition(range.getSite()).getBasketCount();
        countsBySite.put(range.getSite(), new QueryEngine.SiteCounts(counts, counts, basketCount));
      }
      if (countsBySite.size() == sites.size()) {
        continueWith(
            session.getPublisher().publish(positions, 0),
            cut -> {
              request.finish();
              onResult.accept(
                  new QueryEngine.ItemsetCounts(
                      cut, sites.getMembership(), countsBySite, List.of(), List.of()));
            });
      }
    }

    @Override
    public void onRefusal(Refusal refusal) {
      if (refusal.getReason() == RefusalReason.HISTORY_RECLAIMED) {
        cancelCalls();
      }
    }
  }
}
