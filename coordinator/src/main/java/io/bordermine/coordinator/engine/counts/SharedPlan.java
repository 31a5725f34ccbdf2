package io.bordermine.coordinator.engine.counts;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.ChainMessages;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.wire.PlanChain;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A plan with the encoded deltas that lead to it. Immutable. */
public final class SharedPlan {
  public static final SharedPlan EMPTY =
      new SharedPlan(Plan.EMPTY, PlanVersion.EMPTY, PlanChain.getDefaultInstance());

  private final Plan plan;
  private final PlanVersion version;
  private final PlanChain chain;
  private final Map<Long, ChainMessages> messagesByVersion = new ConcurrentHashMap<>();

  private SharedPlan(Plan plan, PlanVersion version, PlanChain chain) {
    this.plan = plan;
    this.version = version;
    this.chain = chain;
  }

  /** Decodes a stored chain, and passes each of its versions to {@code onVersion}. */
  public static SharedPlan decode(PlanChain chain, Consumer<PlanVersion> onVersion) {
    Plan plan = Plan.EMPTY;
    PlanVersion version = PlanVersion.EMPTY;
    onVersion.accept(version);
    for (ByteString bytes : chain.getDeltasList()) {
      PlanDelta delta = PlanCodec.decode(plan, bytes);
      plan = plan.extend(delta);
      version = version.extend(plan.getVersion(), delta);
      onVersion.accept(version);
    }
    if (plan.getVersion() != chain.getVersion()
        || chain.getBaseVersionsCount() != chain.getDeltasCount()) {
      throw new IllegalArgumentException(
          "the deltas do not lead to plan version %x".formatted(chain.getVersion()));
    }
    return new SharedPlan(plan, version, chain);
  }

  public SharedPlan extend(PlanDelta delta) {
    Plan extended = plan.extend(delta);
    return new SharedPlan(
        extended,
        version.extend(extended.getVersion(), delta),
        chain.toBuilder()
            .setVersion(extended.getVersion())
            .addBaseVersions(plan.getVersion())
            .addDeltas(PlanCodec.encode(plan, delta))
            .build());
  }

  public Plan getPlan() {
    return plan;
  }

  public PlanVersion getVersion() {
    return version;
  }

  public PlanChain getChain() {
    return chain;
  }

  public List<ByteString> getDeltasAfter(PlanVersion base) {
    return chain.getDeltasList().subList(base.ordinal(), chain.getDeltasCount());
  }

  /** Returns the message that carries version {@code id}, if it is in this chain, to a copy. */
  public Optional<byte[]> findChainMessage(long id, List<Long> knownVersions) {
    int deltaCount =
        id == version.id() ? version.ordinal() : chain.getBaseVersionsList().indexOf(id);
    if (deltaCount < 0) {
      return Optional.empty();
    }
    return Optional.of(
        messagesByVersion
            .computeIfAbsent(
                id,
                _ ->
                    new ChainMessages(
                        PlanChain.newBuilder()
                            .setVersion(id)
                            .addAllDeltas(chain.getDeltasList().subList(0, deltaCount))
                            .addAllBaseVersions(chain.getBaseVersionsList().subList(0, deltaCount))
                            .build()))
            .getMessage(knownVersions));
  }
}
