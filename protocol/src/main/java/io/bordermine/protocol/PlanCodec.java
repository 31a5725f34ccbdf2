package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.wire.PlanChain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes plan deltas. */
public final class PlanCodec {
  private PlanCodec() {}

  public static ByteString encode(PlanDelta delta) {
    return VectorCodec.writeBytes(output -> {
      output.writeDoubleNoTag(delta.quotaSupport());
      output.writeUInt32NoTag(delta.itemNames().size());
      for (String name : delta.itemNames()) {
        output.writeStringNoTag(name);
      }
      VectorCodec.writeKeys(delta.candidateKeys(), output);
      VectorCodec.writeKeys(
          Arrays.stream(delta.expandedIndexes()).asLongStream().toArray(), output);
    });
  }

  /** Decodes a delta, or throws {@link IllegalArgumentException} if the bytes are malformed. */
  public static PlanDelta decode(ByteString bytes) {
    return VectorCodec.readBytes(
        bytes,
        input -> {
          double quotaSupport = input.readDouble();
          List<String> itemNames = new ArrayList<>();
          for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            itemNames.add(input.readStringRequireUtf8());
          }
          long[] candidateKeys = VectorCodec.readKeys(input);
          int[] expandedIndexes =
              Arrays.stream(VectorCodec.readKeys(input)).mapToInt(key -> (int) key).toArray();
          return new PlanDelta(quotaSupport, itemNames, candidateKeys, expandedIndexes);
        });
  }

  /** Builds the plan of a chain that starts at the empty plan. */
  public static Plan decodeChain(PlanChain chain) {
    return decodeChain(Plan.EMPTY, chain);
  }

  /** Builds the plan of a chain that starts at {@code base}, and verifies its version. */
  public static Plan decodeChain(Plan base, PlanChain chain) {
    Plan plan = base.extendAll(chain.getDeltasList().stream().map(PlanCodec::decode).toList());
    if (plan.getVersion() != chain.getVersion()) {
      throw new IllegalArgumentException(
          "plan chain has version %x, expected %x"
              .formatted(plan.getVersion(), chain.getVersion()));
    }
    return plan;
  }
}
