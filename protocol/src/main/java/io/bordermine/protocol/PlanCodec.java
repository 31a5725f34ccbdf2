package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.protocol.wire.PlanChain;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Encodes plan deltas. */
public final class PlanCodec {
  // How the keys are stored: with item ids, or with sibling ranks without or with the base plan.
  private static final int ITEM_KEYS = 0;
  private static final int RANKED_KEYS = 1;
  private static final int BASE_RANKED_KEYS = 2;

  private PlanCodec() {}

  /**
   * Encodes a delta that can be decoded without its base, and is compact only on the empty plan.
   */
  public static ByteString encode(PlanDelta delta) {
    return encode(Plan.EMPTY, delta);
  }

  /** Encodes a delta compactly. Decoding it needs the same {@code base}. */
  public static ByteString encode(Plan base, PlanDelta delta) {
    return VectorCodec.writeBytes(output -> {
      output.writeDoubleNoTag(delta.quotaSupport());
      ScopeCodec.writeStrings(delta.itemNames(), output);
      Optional<long[]> rankedKeys =
          SiblingRanks.encodeKeys(base, delta.candidateKeys(), delta.itemNames().size());
      output.writeUInt32NoTag(
          rankedKeys.isEmpty() ? ITEM_KEYS : base.size() == 1 ? RANKED_KEYS : BASE_RANKED_KEYS);
      VectorCodec.writeKeys(
          rankedKeys.orElse(delta.candidateKeys()), VectorCodec.Goal.SIZE, output);
      VectorCodec.writeKeys(encodeRuns(delta.expandedIndexes()), VectorCodec.Goal.SIZE, output);
      if (delta.hasTierParameters()) {
        output.writeFixed64NoTag(delta.tierId());
        output.writeUInt32NoTag(delta.minQuota());
        output.writeBytesNoTag(ScopeCodec.encode(delta.scope()));
      }
    });
  }

  /** Decodes a delta that was encoded without its base. */
  public static PlanDelta decode(ByteString bytes) {
    return decode(Plan.EMPTY, bytes);
  }

  /** Decodes a delta, or throws {@link IllegalArgumentException} if the bytes are malformed. */
  public static PlanDelta decode(Plan base, ByteString bytes) {
    return VectorCodec.readBytes(
        bytes,
        input -> {
          double quotaSupport = input.readDouble();
          List<String> itemNames = ScopeCodec.readStrings(input);
          int keyFormat = input.readUInt32();
          if (keyFormat < ITEM_KEYS
              || keyFormat > (base.size() == 1 ? RANKED_KEYS : BASE_RANKED_KEYS)) {
            throw new IOException(
                "key format %d does not fit a base of size %d".formatted(keyFormat, base.size()));
          }
          long[] candidateKeys = VectorCodec.readKeys(input);
          if (keyFormat != ITEM_KEYS) {
            SiblingRanks.decodeKeys(
                keyFormat == RANKED_KEYS ? Plan.EMPTY : base, candidateKeys, itemNames.size());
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

  /** Applies encoded deltas to {@code base}, in order. */
  public static Plan extendPlan(Plan base, List<ByteString> deltas) {
    Plan plan = base;
    for (ByteString delta : deltas) {
      plan = plan.extend(decode(plan, delta));
    }
    return plan;
  }

  /** Builds the plan of a chain that starts at the empty plan. */
  public static Plan decodeChain(PlanChain chain) {
    return decodeChain(Plan.EMPTY, chain);
  }

  /** Builds the plan of a chain that starts at {@code base}, and verifies its version. */
  public static Plan decodeChain(Plan base, PlanChain chain) {
    Plan plan = extendPlan(base, chain.getDeltasList());
    if (plan.getVersion() != chain.getVersion()) {
      throw new IllegalArgumentException(
          "plan chain has version %x, expected %x"
              .formatted(plan.getVersion(), chain.getVersion()));
    }
    return plan;
  }
}
