package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.PlanChain;
import org.jspecify.annotations.Nullable;

/** A plan with the forms that are derived from it once and shared. Thread-safe. */
final class SharedPlan {
  static final SharedPlan EMPTY = new SharedPlan(Plan.EMPTY, PlanChain.getDefaultInstance());

  private final Plan plan;
  private final PlanChain chain;
  private volatile byte @Nullable [] chainMessage;
  private @Nullable PlanItemsets itemsets;

  private SharedPlan(Plan plan, PlanChain chain) {
    this.plan = plan;
    this.chain = chain;
  }

  static SharedPlan decode(PlanChain chain) {
    return new SharedPlan(PlanCodec.decodeChain(chain), chain);
  }

  SharedPlan extend(PlanDelta delta) {
    Plan extended = plan.extend(delta);
    return new SharedPlan(
        extended,
        chain.toBuilder()
            .setVersion(extended.getVersion())
            .addDeltas(PlanCodec.encode(delta))
            .build());
  }

  Plan getPlan() {
    return plan;
  }

  PlanChain getChain() {
    return chain;
  }

  /** Returns the message that carries the plan to a site. */
  byte[] getChainMessage() {
    byte[] message = chainMessage;
    if (message == null) {
      message = DownstreamMessage.newBuilder().setPlanChain(chain).build().toByteArray();
      chainMessage = message;
    }
    return message;
  }

  synchronized PlanItemsets getItemsets() {
    if (itemsets == null) {
      itemsets = new PlanItemsets(plan);
    }
    return itemsets;
  }
}
