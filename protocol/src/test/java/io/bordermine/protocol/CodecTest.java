package io.bordermine.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.wire.PlanChain;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static SparseVector createVector(Random random) {
    boolean isByPlanIndex = random.nextBoolean();
    long[] keys =
        LongStream.generate(() ->
                Plan.createKey(
                    isByPlanIndex ? 0 : random.nextInt(1 << random.nextInt(20)),
                    random.nextInt(1 << random.nextInt(isByPlanIndex ? 22 : 31))))
            .limit(random.nextInt(1 << random.nextInt(15)))
            .sorted()
            .distinct()
            .toArray();
    boolean signed = random.nextBoolean();
    double onesFraction = random.nextBoolean() ? 0 : Math.min(1, 0.6 + random.nextDouble(0.5));
    return new SparseVector(
        keys,
        Arrays.stream(keys)
            .map(key ->
                random.nextDouble() < onesFraction
                    ? 1
                    : (1 + random.nextLong(1L << random.nextInt(56)))
                        * (signed && random.nextBoolean() ? -1 : 1))
            .toArray());
  }

  @Test
  void vectorsSurviveEncoding() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 2000; iteration++) {
      SparseVector expected = createVector(random);
      SparseVector actual = VectorCodec.decode(VectorCodec.encode(expected));
      assertArrayEquals(expected.keys(), actual.keys());
      assertArrayEquals(expected.values(), actual.values());
    }
  }

  @Test
  void partsOfAVectorAddUpToIt() {
    Random random = new Random(7);
    for (int iteration = 0; iteration < 500; iteration++) {
      SparseVector expected = createVector(random);
      ByteString bytes = VectorCodec.encode(expected);
      var keys = new LongArrayList();
      var values = new LongArrayList();
      VectorCodec.decodeInParts(
          bytes,
          part -> {
            keys.addElements(keys.size(), part.keys());
            values.addElements(values.size(), part.values());
          });
      assertArrayEquals(expected.keys(), keys.toLongArray());
      assertArrayEquals(expected.values(), values.toLongArray());
      assertEquals(expected.size(), VectorCodec.readSize(bytes));
    }
  }

  @Test
  void longVectorsSurviveTheEncodingForSpeed() {
    Random random = new Random(9);
    for (int iteration = 0; iteration < 16; iteration++) {
      int rowCount = iteration % 2 == 0 ? 1 : 100_000;
      long[] keys =
          LongStream.generate(
                  () -> Plan.createKey(random.nextInt(rowCount), random.nextInt(1 << 20)))
              .limit(250_000)
              .sorted()
              .distinct()
              .toArray();
      int onesPercent = iteration % 4 < 2 ? 0 : 80;
      int sign = iteration % 8 < 4 ? 1 : -1;
      long[] values = new long[keys.length];
      Arrays.setAll(
          values,
          _ ->
              random.nextInt(100) < onesPercent
                  ? 1
                  : sign * (1 + random.nextLong(1L << random.nextInt(57))));
      ByteString bytes = VectorCodec.encode(new SparseVector(keys, values), VectorCodec.Goal.SPEED);
      assertEquals(keys.length, VectorCodec.readSize(bytes));
      var actualKeys = new LongArrayList();
      var actualValues = new LongArrayList();
      VectorCodec.decodeInParts(
          bytes,
          part -> {
            actualKeys.addElements(actualKeys.size(), part.keys());
            actualValues.addElements(actualValues.size(), part.values());
          });
      assertArrayEquals(keys, actualKeys.toLongArray());
      assertArrayEquals(values, actualValues.toLongArray());
      assertThrows(
          IllegalArgumentException.class,
          () -> VectorCodec.decode(bytes.substring(0, bytes.size() - 1)));
    }
  }

  @Test
  void smallValuesByPlanIndexSurviveTheByteFormats() {
    Random random = new Random(10);
    Set<VectorFormat> formats = EnumSet.noneOf(VectorFormat.class);
    for (int iteration = 0; iteration < 80; iteration++) {
      boolean isDense = iteration % 2 == 0;
      boolean isShort = iteration % 4 >= 2;
      long[] values = new long[(isShort ? 7000 : 200_000) + random.nextInt(1000)];
      for (int index = random.nextInt(2) * 255; index < values.length; ) {
        values[index] =
            random.nextInt(100) == 0
                ? random.nextInt(-300, 300)
                : isDense ? random.nextInt(-128, 128) : Math.max(1, random.nextInt(-50, 9));
        index +=
            isDense
                ? 1
                : random.nextInt(50) == 0 ? random.nextInt(253, 513) : 1 + random.nextInt(30);
      }
      SparseVector expected = SparseVector.fromDense(values, 0);
      ByteString bytes =
          VectorCodec.encode(
              expected, isShort ? VectorCodec.Goal.SPEED_AT_ANY_LENGTH : VectorCodec.Goal.SPEED);
      formats.add(VectorFormat.of(bytes));
      assertEquals(expected.size(), VectorCodec.readSize(bytes));
      SparseVector actual = VectorCodec.decode(bytes);
      assertArrayEquals(expected.keys(), actual.keys());
      assertArrayEquals(expected.values(), actual.values());
      long[] sums = new long[values.length];
      int[] elementCount = {0};
      VectorCodec.decodeInParts(
          bytes,
          part -> {
            part.addTo(sums);
            elementCount[0] += part.size();
          });
      assertArrayEquals(values, sums);
      assertEquals(expected.size(), elementCount[0]);
      assertThrows(
          IllegalArgumentException.class,
          () -> VectorCodec.decode(bytes.substring(0, bytes.size() - 1)));
    }
    assertEquals(Set.of(VectorFormat.INCREMENTS, VectorFormat.SIGNED_BYTES), formats);
  }

  @Test
  void denseVectorWithAFifthOfLargeValuesHasAByteForEachIndex() {
    Random random = new Random(11);
    long[] values = new long[100_000];
    Arrays.setAll(values, index -> -1 - random.nextInt(index < 20_000 ? 100_000 : 100));
    ByteString bytes =
        VectorCodec.encode(SparseVector.fromDense(values, 0), VectorCodec.Goal.SPEED);
    assertEquals(VectorFormat.SIGNED_BYTES, VectorFormat.of(bytes));
    assertArrayEquals(values, VectorCodec.decode(bytes).values());
  }

  @Test
  void negationShortensAnExpiryWithAFewInsertsAndKeepsEveryValue() {
    Random random = new Random(12);
    for (long factor : new long[] {1, 8, 1L << 40}) {
      long[] values = new long[50_000];
      Arrays.setAll(
          values,
          _ -> factor * (random.nextInt(200) == 0 ? random.nextInt(300) : -random.nextInt(100)));
      SparseVector expected = SparseVector.fromDense(values, 0);
      ByteString bytes = VectorCodec.encode(expected, VectorCodec.Goal.SIZE_WITH_NEGATION);
      assertArrayEquals(expected.values(), VectorCodec.decode(bytes).values());
      assertTrue(bytes.size() < 0.9 * VectorCodec.encode(expected).size());
    }
    for (long[] values : new long[][] {{-1}, {-1L << 56, -1}, {-1, 1}, {1L << 57}}) {
      ByteString bytes =
          VectorCodec.encode(
              SparseVector.fromDense(values, 0), VectorCodec.Goal.SIZE_WITH_NEGATION);
      assertArrayEquals(values, VectorCodec.decode(bytes).values());
    }
  }

  @Test
  void vectorWithAllContextsAndMagnitudesSurvivesEncoding() {
    Random random = new Random(8);
    long[] values = new long[600_000];
    Arrays.setAll(values, _ -> 1 + random.nextLong(1L << random.nextInt(59)));
    SparseVector actual = VectorCodec.decode(VectorCodec.encode(SparseVector.fromDense(values, 0)));
    assertArrayEquals(values, actual.values());
  }

  @Test
  void denseDecrementsSurviveEncodingWithValuesOfAnySize() {
    Random random = new Random(3);
    for (int iteration = 0; iteration < 300; iteration++) {
      long[] values = new long[random.nextInt(1 << random.nextInt(16))];
      int period = 1 + 50 * (iteration % 2);
      Arrays.setAll(
          values,
          index ->
              random.nextInt(20) == 0
                  ? random.nextInt(-300, 300)
                  : index % period == 0 ? -random.nextInt(18) : 0);
      SparseVector expected = SparseVector.fromDense(values, 0);
      ByteString bytes = DenseDecrements.encode(expected);
      SparseVector actual = VectorCodec.decode(bytes);
      assertArrayEquals(expected.keys(), actual.keys());
      assertArrayEquals(expected.values(), actual.values());
      long[] sums = new long[values.length];
      VectorCodec.decodeInParts(bytes, part -> part.addTo(sums));
      assertArrayEquals(values, sums);
      if (!bytes.isEmpty()) {
        assertThrows(
            IllegalArgumentException.class,
            () -> VectorCodec.decode(bytes.substring(0, bytes.size() / 2)));
      }
    }
  }

  @Test
  void forecastOfRelease040IsRead() {
    ByteString bytes =
        ByteString.fromHex("00060f28b52ffd20063100000000c80000010d0102a300000102000103480014");
    SparseVector actual = VectorCodec.decode(bytes);
    assertArrayEquals(new long[] {0, 2, 5}, actual.keys());
    assertArrayEquals(new long[] {-300, -200, -1}, actual.values());
  }

  @Test
  void corruptVectorsAreRejectedOrWellFormed() {
    Random random = new Random(2);
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 5000; iteration++) {
      byte[] bytes = VectorCodec.encode(createVector(random)).toByteArray();
      if (bytes.length > 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        long[] keys = VectorCodec.decode(ByteString.copyFrom(bytes)).keys();
        assertArrayEquals(
            Arrays.stream(keys).filter(key -> key >= 0).sorted().distinct().toArray(), keys);
      } catch (IllegalArgumentException e) {
        rejectedCount++;
      }
    }
    assertTrue(rejectedCount > 0);
  }

  @Test
  void countDifferencesTakeLittleMoreThanTheirEntropy() {
    Random random = new Random(3);
    long[] differences =
        LongStream.generate(() -> Math.round(random.nextGaussian())).limit(25_000).toArray();
    double entropyBits =
        Arrays.stream(differences)
            .boxed()
            .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
            .values()
            .stream()
            .mapToDouble(
                count -> -count * Math.log((double) count / differences.length) / Math.log(2))
            .sum();
    double ratio =
        8 * VectorCodec.encode(SparseVector.fromDense(differences, 0)).size() / entropyBits;
    assertTrue(ratio < 1.05, "ratio " + ratio);
  }

  @Test
  void runsOfEqualMultiplesTakeLessThanOneBitEach() {
    Random random = new Random(4);
    long[] values =
        random
            .longs(1000, 1, 9)
            .flatMap(value -> LongStream.generate(() -> 128 * value).limit(20))
            .toArray();
    int byteCount = VectorCodec.encode(SparseVector.fromDense(values, 0)).size();
    assertTrue(8 * byteCount < values.length, "byteCount " + byteCount);
  }

  @Test
  void deltasSurviveEncoding() {
    Random random = new Random(5);
    for (int iteration = 0; iteration < 2000; iteration++) {
      int itemCount = random.nextInt(10);
      List<Long> keys = new ArrayList<>(LongStream.range(0, itemCount).boxed().toList());
      for (int parent = 0; parent < keys.size(); parent++) {
        for (int sibling = 0; sibling < parent; sibling++) {
          if (Plan.getKeyParent(keys.get(sibling)) == Plan.getKeyParent(keys.get(parent))
              && random.nextInt(5) > 0) {
            keys.add(Plan.createKey(parent + 1, Plan.getKeyItem(keys.get(sibling))));
          }
        }
      }
      boolean isWholePlan = random.nextBoolean();
      long[] candidateKeys =
          keys.stream()
              .skip(itemCount)
              .filter(_ -> isWholePlan || random.nextInt(9) > 0)
              .mapToLong(Long::longValue)
              .toArray();
      int[] expandedIndexes = random.ints(random.nextInt(30), 0, 20).sorted().distinct().toArray();
      PlanDelta actual =
          PlanCodec.decode(
              PlanCodec.encode(
                  new PlanDelta(
                      0.1, Collections.nCopies(itemCount, "tea"), candidateKeys, expandedIndexes)));
      assertArrayEquals(candidateKeys, actual.candidateKeys());
      assertArrayEquals(expandedIndexes, actual.expandedIndexes());
      assertTrue(
          !isWholePlan
              || SiblingRanks.encodeKeys(Plan.EMPTY, candidateKeys, itemCount).isPresent());
    }
  }

  @Test
  void deltaOnABaseIsRankedAndNeedsThatBase() {
    Random random = new Random(6);
    List<String> names = LongStream.range(0, 12).mapToObj(String::valueOf).toList();
    Plan plan = Plan.EMPTY.extend(new PlanDelta(0.1, names, new long[0], new int[0]));
    for (int step = 0; step < 6; step++) {
      List<String> addedNames = List.of("item-" + step);
      long[] keys =
          chooseJoins(plan.extend(new PlanDelta(0.1, addedNames, new long[0], new int[0])), random);
      PlanDelta delta = new PlanDelta(0.1, addedNames, keys, new int[0]);
      ByteString encoded = PlanCodec.encode(plan, delta);
      assertArrayEquals(keys, PlanCodec.decode(plan, encoded).candidateKeys());
      assertThrows(IllegalArgumentException.class, () -> PlanCodec.decode(encoded));
      plan = plan.extend(delta);
    }
  }

  /** Returns the keys of some untracked joins, whose operands may be among them. */
  private static long[] chooseJoins(Plan base, Random random) {
    LongStream.Builder keys = LongStream.builder();
    Plan plan = base;
    for (int parent = 1; parent < plan.size(); parent++) {
      for (int item = 0; item < plan.getItem(parent); item++) {
        if (plan.findChild(plan.getParent(parent), item) != Plan.ABSENT
            && plan.findChild(parent, item) == Plan.ABSENT
            && random.nextInt(3) == 0) {
          long key = Plan.createKey(parent, item);
          keys.add(key);
          plan = plan.extend(new PlanDelta(0.1, List.of(), new long[] {key}, new int[0]));
        }
      }
    }
    return keys.build().toArray();
  }

  @Test
  void chainRebuildsThePlanAndVersionCoversTheQuota() {
    PlanDelta first =
        new PlanDelta(0.1, List.of("tea", "jam", "rye"), new long[0], new int[] {1, 2, 3});
    PlanDelta second =
        new PlanDelta(
            0.1,
            List.of("oil"),
            new long[] {Plan.createKey(3, 0), Plan.createKey(3, 1)},
            new int[] {5});
    Plan expected = Plan.EMPTY.extend(first).extend(second);
    PlanChain chain =
        PlanChain.newBuilder()
            .setVersion(expected.getVersion())
            .addDeltas(PlanCodec.encode(first))
            .addDeltas(PlanCodec.encode(second))
            .build();
    Plan actual = PlanCodec.decodeChain(chain);
    assertEquals(List.of("tea", "jam", "rye", "oil"), actual.getItemNames());
    assertEquals(6, actual.findChild(3, 1));
    assertTrue(actual.isExpanded(5));
    assertFalse(actual.isExpanded(6));
    ByteString otherQuota =
        PlanCodec.encode(
            new PlanDelta(0.2, first.itemNames(), first.candidateKeys(), first.expandedIndexes()));
    assertThrows(
        IllegalArgumentException.class,
        () -> PlanCodec.decodeChain(chain.toBuilder().setDeltas(0, otherQuota).build()));
  }
}
