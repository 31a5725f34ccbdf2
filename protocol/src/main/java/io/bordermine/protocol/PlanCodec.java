package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.wire.PlanChain;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Encodes plan deltas. */
public final class PlanCodec {
  private PlanCodec() {}

  public static ByteString encode(PlanDelta delta) {
    return VectorCodec.writeBytes(output -> {
      output.writeDoubleNoTag(delta.quotaSupport());
      ScopeCodec.writeStrings(delta.itemNames(), output);
      Optional<long[]> rankedKeys =
          SiblingRanks.encodeKeys(delta.candidateKeys(), delta.itemNames().size());
      output.writeBoolNoTag(rankedKeys.isPresent());
      VectorCodec.writeKeys(rankedKeys.orElse(delta.candidateKeys()), output);
      VectorCodec.writeKeys(encodeRuns(delta.expandedIndexes()), output);
      if (delta.hasTierParameters()) {
        output.writeFixed64NoTag(delta.tierId());
        output.writeUInt32NoTag(delta.minQuota());
        output.writeBytesNoTag(ScopeCodec.encode(delta.scope()));
      }
    });
  }

  /** Decodes a delta, or throws {@link IllegalArgumentException} if the bytes are malformed. */
  public static PlanDelta decode(ByteString bytes) {
    return VectorCodec.readBytes(
        bytes,
        input -> {
          double quotaSupport = input.readDouble();
          List<String> itemNames = ScopeCodec.readStrings(input);
          boolean ranked = input.readBool();
          long[] candidateKeys = VectorCodec.readKeys(input);
          if (ranked) {
            SiblingRanks.decodeKeys(candidateKeys, itemNames.size());
          }
          int[] expandedIndexes = decodeRuns(VectorCodec.readKeys(input));
          return input.isAtEnd()
              ? new PlanDelta(quotaSupport, itemNames, candidateKeys, expandedIndexes)
              : new PlanDelta(
                  quotaSupport,
                  itemNames,
                  candidateKeys,
                  expandedIndexes,
                  input.readFixed64(),
                  input.readUInt32(),
                  ScopeCodec.decode(input.readBytes()));
        });
  }

  /** Returns the start and the end of each run of consecutive indexes. */
  private static long[] encodeRuns(int[] indexes) {
    LongStream.Builder bounds = LongStream.builder();
    for (int offset = 0, start = 0; offset < indexes.length; offset++) {
      if (offset + 1 == indexes.length || indexes[offset + 1] != indexes[offset] + 1) {
        bounds.add(indexes[start]).add(indexes[offset] + 1L);
        start = offset + 1;
      }
    }
    return bounds.build().toArray();
  }

  private static int[] decodeRuns(long[] bounds) {
    return IntStream.range(0, bounds.length / 2)
        .flatMap(run -> IntStream.range((int) bounds[2 * run], (int) bounds[2 * run + 1]))
        .toArray();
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
