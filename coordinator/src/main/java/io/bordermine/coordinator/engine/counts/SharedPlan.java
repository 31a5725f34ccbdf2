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
import java.util.function.LongConsumer;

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

  /**
   * Applies the deltas of {@code suffix} from this version on, and passes each new version to
   * {@code onVersion}. {@code checkSize} receives its size before it is built, and may throw.
   */
  public SharedPlan extend(
      PlanChain suffix, LongConsumer checkSize, Consumer<PlanVersion> onVersion) {
    Plan extended = plan;
    PlanVersion last = version;
    PlanChain.Builder joined = chain.toBuilder().setVersion(suffix.getVersion());
    int first = suffix.getBaseVersionsList().indexOf(version.id());
    for (int index = first; first >= 0 && index < suffix.getDeltasCount(); index++) {
      joined.addBaseVersions(last.id()).addDeltas(suffix.getDeltas(index));
      PlanDelta delta = PlanCodec.decode(extended, suffix.getDeltas(index));
      checkSize.accept(
          (long) extended.size() + delta.itemNames().size() + delta.candidateKeys().length);
      extended = extended.extend(delta);
      last = last.extend(extended.getVersion(), delta);
      onVersion.accept(last);
    }
    if (last.id() != suffix.getVersion()) {
      throw new IllegalArgumentException(
          "the deltas do not lead to plan version %x".formatted(suffix.getVersion()));
    }
    return new SharedPlan(extended, last, joined.build());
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

  public PlanChain getChainAfter(PlanVersion base) {
    return PlanChain.newBuilder()
        .setVersion(version.id())
        .addAllDeltas(getDeltasAfter(base))
        .addAllBaseVersions(chain.getBaseVersionsList().subList(base.ordinal(), version.ordinal()))
        .build();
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
