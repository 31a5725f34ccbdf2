package io.bordermine.benchmarks.multiplied;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.JoinCodec;
import io.bordermine.protocol.LruMap;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.PlanChain;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.site.border.resources.BorderTuning;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Codes the refreshes of clones on slow links along their plan, which it fetches from the leader.
 * Until the plan has arrived, they get the larger encoding. Thread-safe.
 */
final class JoinCoding {
  private static final int PLAN_CAPACITY = 8;
  private static final Duration FETCH_INTERVAL = Duration.ofSeconds(5);

  private final Consumer<UpstreamMessage> leaderSender;
  private final Map<Long, Plan> plans = Collections.synchronizedMap(new LruMap<>(PLAN_CAPACITY));
  private final Map<Long, Long> fetchNanosByVersion = new HashMap<>();

  JoinCoding(Consumer<UpstreamMessage> leaderSender) {
    this.leaderSender = leaderSender;
  }

  private static boolean isRequested(Request request) {
    return request.getSlowLink() && request.getAdvance().getAcceptsJoinCoding();
  }

  static Request clearRequest(Request request) {
    Request.Builder cleared = request.toBuilder().clearSlowLink();
    if (request.hasAdvance()) {
      cleared.getAdvanceBuilder().clearAcceptsJoinCoding();
    }
    return cleared.build();
  }

  /** Returns whether it has replaced the counts of {@code reply} with {@code counts}. */
  boolean tryEncode(Request request, SparseVector counts, Reply.Builder reply) {
    if (!isRequested(request)
        || reply.getRanges(0).getForecastId() != 0
        || !BorderTuning.DEFAULT.allowsJoinCoding(counts.size())) {
      return false;
    }
    Optional<ByteString> encoded =
        findPlan(request.getAdvance().getPlanVersion())
            .flatMap(plan -> JoinCodec.encode(plan, counts));
    encoded.ifPresent(bytes -> reply.clearCounts().setJoinCodedCounts(bytes));
    return encoded.isPresent();
  }

  private synchronized Optional<Plan> findPlan(long version) {
    Plan plan = plans.get(version);
    Long fetchNanos = fetchNanosByVersion.get(version);
    if (plan == null
        && (fetchNanos == null || System.nanoTime() - fetchNanos > FETCH_INTERVAL.toNanos())) {
      fetchNanosByVersion.put(version, System.nanoTime());
      leaderSender.accept(
          UpstreamMessage.newBuilder()
              .setMissingPlanVersion(version)
              .addAllKnownPlanVersions(List.copyOf(plans.keySet()))
              .build());
    }
    return Optional.ofNullable(plan);
  }

  /** Decodes a plan that it has asked for, which takes seconds for a large one. */
  void acceptChain(PlanChain chain) {
    synchronized (this) {
      if (!fetchNanosByVersion.containsKey(chain.getVersion())) {
        return;
      }
    }
    long baseVersion =
        chain.getBaseVersionsCount() == 0 ? Plan.EMPTY.getVersion() : chain.getBaseVersions(0);
    Plan plan = baseVersion == Plan.EMPTY.getVersion() ? Plan.EMPTY : plans.get(baseVersion);
    if (plan != null) {
      for (ByteString delta : chain.getDeltasList()) {
        plan = plan.extend(PlanCodec.decode(plan, delta));
      }
      plans.put(plan.getVersion(), plan);
    }
  }
}
