package io.bordermine.protocol;

import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.PlanChain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The messages that carry the suffixes of one plan chain, each encoded once. Thread-safe. */
public final class ChainMessages {
  private final PlanChain chain;
  private final Map<Integer, byte[]> messages = new HashMap<>();

  public ChainMessages(PlanChain chain) {
    // The deltas of an older checkpoint have no base versions.
    this.chain =
        chain.getBaseVersionsCount() == chain.getDeltasCount()
            ? chain
            : chain.toBuilder().clearBaseVersions().build();
  }

  /** Returns the message with the deltas that a copy with {@code knownVersions} lacks. */
  public synchronized byte[] getMessage(List<Long> knownVersions) {
    int start =
        knownVersions.stream().mapToInt(chain.getBaseVersionsList()::indexOf).reduce(0, Math::max);
    return messages.computeIfAbsent(start, this::encodeSuffix);
  }

  private byte[] encodeSuffix(int start) {
    return DownstreamMessage.newBuilder()
        .setPlanChain(
            PlanChain.newBuilder()
                .setVersion(chain.getVersion())
                .addAllDeltas(chain.getDeltasList().subList(start, chain.getDeltasCount()))
                .addAllBaseVersions(
                    chain.getBaseVersionsList().subList(start, chain.getBaseVersionsCount())))
        .build()
        .toByteArray();
  }
}
