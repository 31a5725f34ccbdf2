package io.bordermine.coordinator.engine.contributions;

import io.bordermine.coordinator.engine.counts.Floor;
import io.bordermine.coordinator.engine.counts.JoiningExcesses;
import io.bordermine.coordinator.engine.counts.PlanVersion;
import io.bordermine.coordinator.engine.sites.Call;
import io.bordermine.coordinator.engine.sites.RequestDispatcher;
import io.bordermine.coordinator.engine.sites.Site;
import io.bordermine.coordinator.engine.sites.VerifiedPosition;
import io.bordermine.core.SitePosition;
import io.bordermine.protocol.wire.AdvanceTask;
import io.bordermine.protocol.wire.Refusal;
import io.bordermine.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One tier's replies from a site that is not a member yet. They stay in memory, outside the sums
 * and the reply log, until the site joins. Confined to the event loop.
 */
public final class StagedVector {
  private final RequestDispatcher dispatcher;
  private final TierCounts counts;
  private final SiteAdvancer advancer;
  private final Site site;
  private final List<StagedReply> replies = new ArrayList<>();
  private @Nullable Call call;
  private boolean refused;

  private record StagedReply(PlanVersion version, VerifiedPosition position, Reply reply) {}

  public StagedVector(
      RequestDispatcher dispatcher, TierCounts counts, SiteAdvancer advancer, Site site) {
    this.dispatcher = dispatcher;
    this.counts = counts;
    this.advancer = advancer;
    this.site = site;
  }

  /** Returns the version of the last reply. */
  public PlanVersion getVersion() {
    return replies.isEmpty() ? PlanVersion.EMPTY : replies.getLast().version();
  }

  public boolean isAwaitingReply() {
    return call != null && !call.isComplete();
  }

  /** Asks for what the vector lacks of the newest version and the site's verified position. */
  public void requestChanges() {
    PlanVersion base = getVersion();
    PlanVersion newest = counts.getPlan().getVersion();
    SitePosition from =
        replies.isEmpty() ? SitePosition.ORIGIN : replies.getLast().position().getPosition();
    VerifiedPosition to = site.getVerified();
    if (refused
        || to.getSequence() == 0
        || (base.equals(newest) && to.getSequence() == from.sequence())) {
      return;
    }
    AdvanceTask.Builder task =
        AdvanceTask.newBuilder()
            .setBaseVersion(base.id())
            .setPlanVersion(newest.id())
            .addAllDeltas(counts.getPlan().getDeltasAfter(base));
    call =
        dispatcher.createCall(
            Priority.COLD.createRequest().setAdvance(task),
            advancer.getScanRouting(),
            new Call.Handler() {
              @Override
              public void onReply(Reply reply, List<Site> sites) {
                replies.add(new StagedReply(newest, to, reply));
              }

              @Override
              public void onRefusal(Refusal refusal, Site refusingSite) {
                // The tier handles the refusal when the member repeats it.
                refused = true;
                cancelRequest();
              }
            });
    call.addSite(site, from, to.getPosition());
    call.start();
  }

  /** Decodes the excesses of the first reply on a worker, for a tier with {@code support}. */
  public CompletableFuture<JoiningExcesses> readExcesses(double support, long memberBasketCount) {
    if (replies.isEmpty()) {
      return CompletableFuture.completedFuture(JoiningExcesses.NONE);
    }
    StagedReply first = replies.getFirst();
    return CompletableFuture.supplyAsync(
        () ->
            JoiningExcesses.decode(
                first.reply(),
                first.position().getPosition().getBasketCount(),
                Floor.toCount(support, memberBasketCount)),
        counts.getExecutor());
  }

  public void cancelRequest() {
    if (call != null) {
      call.cancel();
    }
  }

  /** Adds the replies to the tier, in which the site must have an empty contribution. */
  public void applyReplies() {
    replies.forEach(
        staged -> advancer.applyStagedReply(site, staged.version, staged.position, staged.reply));
  }
}
