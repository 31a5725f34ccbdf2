package io.bordermine.coordinator.engine;

import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.ChainMessages;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.PlanChain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A plan with the forms that are derived from it once and shared. Thread-safe. */
final class SharedPlan {
  static final SharedPlan EMPTY = new SharedPlan(Plan.EMPTY, PlanChain.getDefaultInstance());

  private final Plan plan;
  private final PlanChain chain;
  private final ChainMessages chainMessages;
  private @Nullable PlanItemsets itemsets;

  private SharedPlan(Plan plan, PlanChain chain) {
    this.plan = plan;
    this.chain = chain;
    this.chainMessages = new ChainMessages(chain);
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
            .addBaseVersions(plan.getVersion())
            .addDeltas(PlanCodec.encode(delta))
            .build());
  }

  Plan getPlan() {
    return plan;
  }

  PlanChain getChain() {
    return chain;
  }

  /** Returns the message that carries the plan to a copy that has {@code knownVersions}. */
  byte[] getChainMessage(List<Long> knownVersions) {
    return chainMessages.getMessage(knownVersions);
  }

  synchronized PlanItemsets getItemsets() {
    if (itemsets == null) {
      itemsets = new PlanItemsets(plan);
    }
    return itemsets;
  }
}
