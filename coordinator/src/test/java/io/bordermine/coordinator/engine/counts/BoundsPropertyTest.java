package io.bordermine.coordinator.engine.counts;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.counts.TierModel.ModelSite;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random histories of sites at different plan versions, checked against brute force after each
 * event.
 */
class BoundsPropertyTest {
  private static final String ITEMS = "abcde";
  private static final List<String> ALL_ITEMSETS =
      IntStream.range(1, 1 << ITEMS.length()).mapToObj(BoundsPropertyTest::selectItems).toList();

  private static String selectItems(int mask) {
    return IntStream.range(0, ITEMS.length())
        .filter(bit -> ((mask >> bit) & 1) != 0)
        .mapToObj(bit -> ITEMS.substring(bit, bit + 1))
        .collect(Collectors.joining());
  }

  @Test
  void boundsHoldAndAnswersOnlyImprove() {
    for (int seed = 0; seed < Integer.getInteger("bounds.seeds", 150); seed++) {
      Random random = new Random(seed);
      assertDoesNotThrow(() -> checkHistory(random, _ -> false), "seed " + seed);
    }
  }

  @Test
  void boundsFromTheSumsHold() {
    for (int seed = 0; seed < Integer.getInteger("bounds.seeds", 300); seed++) {
      Random random = new Random(seed);
      boolean hasDecodedSite = seed % 3 == 0;
      assertDoesNotThrow(
          () -> checkHistory(random, site -> !(hasDecodedSite && site.name.equals("site-0"))),
          "seed " + seed);
    }
  }

  @Test
  void planAboveTheSitesCapacityPollsOnlyWhatTheThresholdRequires() {
    // The empty itemset, four items and ab; the margin adds cd.
    assertEquals(7, growWithCapacity(7));
    assertEquals(6, growWithCapacity(6));
    assertEquals(6, growWithCapacity(1));
  }

  /** Returns the size of the plan, whose answer must be complete. */
  private static int growWithCapacity(long siteCapacity) {
    ModelSite site = new ModelSite("site").insertBaskets(100, "ab").insertBaskets(99, "cd");
    var tier = new TierModel(List.of(site.insertBaskets(10, "c").insertBaskets(10, "d")));
    tier.siteCapacity = siteCapacity;
    tier.growTo(100);
    assertEquals(
        Set.of("a", "b", "c", "d", "ab"), TierModel.listIntervals(tier.approximate(100)).keySet());
    return tier.plan.getPlan().size();
  }

  @Test
  void cohortsOfDifferentVersionsAddOneResidualOnce() {
    List<ModelSite> sites =
        IntStream.range(0, 4)
            .mapToObj(index -> new ModelSite("site-" + index).insertBaskets(100, "a"))
            .toList();
    sites.get(0).insertBaskets(40, "ac");
    var tier = new TierModel(sites);
    tier.growTo(200);
    sites.get(0).absent = true;
    sites.get(3).insertBaskets(200, "b");
    tier.growTo(200);
    sites.get(1).absent = true;
    sites.get(3).insertBaskets(200, "ac");
    tier.growTo(200);
    Map<String, SiteReport.Interval> decoded = TierModel.listIntervals(tier.approximate(200));

    tier.usesSums = _ -> true;
    Approximation answer = tier.approximate(200);
    tier.assertBounds(answer, ALL_ITEMSETS);
    Map<String, SiteReport.Interval> intervals = TierModel.listIntervals(answer);
    assertEquals(decoded.keySet(), intervals.keySet());
    decoded.forEach((itemset, interval) ->
        assertEquals(interval.upper(), requireNonNull(intervals.get(itemset)).upper(), itemset));
  }

  @Test
  void answerBesideAnAbsentSiteIsTheSameForEachSmallCount() {
    for (int countedMinCount : List.of(0, 100, 400, 900)) {
      for (int tierMinCount : List.of(1, 5)) {
        for (String itemset : List.of("b", "ac")) {
          Set<String> answers =
              IntStream.range(1, 5)
                  .mapToObj(count -> describeAnswer(itemset, count, countedMinCount, tierMinCount))
                  .collect(Collectors.toSet());
          assertEquals(
              1,
              answers.size(),
              List.of(itemset, countedMinCount, tierMinCount, answers)::toString);
        }
      }
    }
  }

  /** The absent site has counted at {@code countedMinCount}, or never if that is 0. */
  private static String describeAnswer(
      String itemset, int count, int countedMinCount, int tierMinCount) {
    int pairCount = itemset.equals("ac") ? count : 0;
    ModelSite reachable =
        new ModelSite("reachable")
            .insertBaskets(count, itemset)
            .insertBaskets(20 - pairCount, "a")
            .insertBaskets(20 - pairCount, "c");
    reachable.insertBaskets(50 - reachable.baskets.size(), "");
    ModelSite absent = new ModelSite("absent").insertBaskets(1000, "d");
    var tier = new TierModel(List.of(reachable, absent));
    if (countedMinCount > 0) {
      tier.growTo(countedMinCount);
    }
    absent.absent = true;
    tier.growTo(tierMinCount);
    Approximation answer = tier.approximate(5, 5);
    tier.assertBounds(answer, ALL_ITEMSETS);
    return new TreeMap<>(TierModel.listIntervals(answer)) + " " + answer.getUnlistedBound();
  }

  private static void checkHistory(Random random, Predicate<ModelSite> usesSums) {
    List<ModelSite> sites =
        IntStream.range(0, random.nextInt(2, 6))
            .mapToObj(index -> new ModelSite("site-" + index))
            .toList();
    TierModel tier = new TierModel(sites);
    for (int round = 0; round < 6; round++) {
      sites.forEach(site -> changeSite(site, random));
      if (random.nextInt(4) == 0) {
        tier = rebuildTier(tier, random);
      } else if (random.nextInt(6) == 0) {
        tier.removeContribution(sites.getFirst());
      }
      tier.usesSums = usesSums;
      // A step with few expansions leaves tracked itemsets for a later step to expand.
      tier.maxExpansions = usesSums.test(sites.getLast()) && random.nextInt(4) == 0 ? 3 : 1000;
      if (!tier.settled.isEmpty()) {
        tier.finishStep();
      }
      checkGrowth(
          tier,
          1 + random.nextInt(1 + sites.stream().mapToInt(site -> site.baskets.size()).sum() / 3));
    }
  }

  private static void changeSite(ModelSite site, Random random) {
    site.absent = random.nextInt(3) == 0 ? !site.absent : site.absent && random.nextBoolean();
    if (!site.absent || random.nextInt(5) == 0) {
      site.expireBaskets(random.nextInt(1 + site.baskets.size() / 2));
      for (int batch = random.nextInt(7); batch > 0; batch--) {
        site.insertBaskets(
            random.nextInt(1, 30),
            selectItems(random.nextInt() & ~(1 << random.nextInt(ITEMS.length()))));
      }
    }
  }

  private static TierModel rebuildTier(TierModel previous, Random random) {
    TierModel rebuilt = new TierModel(previous.sites);
    rebuilt.itemRanks =
        random.nextBoolean() ? Map.of() : PlanMapping.indexItems(previous.plan.getPlan());
    previous.sites.stream()
        .filter(site -> site.absent)
        .forEach(site -> rebuilt.borrowVector(site, previous));
    return rebuilt;
  }

  private static void checkGrowth(TierModel tier, long minCount) {
    Approximation answer = tier.approximate(minCount);
    long minDisclosedCount = Math.min(minCount, 20);
    Approximation masked = tier.approximate(minCount, minDisclosedCount);
    for (int stepCount = 0; tier.startStep(minCount); stepCount++) {
      assertTrue(stepCount < 40, "the growth does not end");
      tier.sites.stream().filter(site -> !site.absent).limit(1).forEach(tier::advanceSite);
      answer = checkNextAnswer(tier, answer, minCount, 1);
      masked = checkNextAnswer(tier, masked, minCount, minDisclosedCount);
      tier.finishStep();
    }
    answer = checkNextAnswer(tier, answer, minCount, 1);
    checkNextAnswer(tier, masked, minCount, minDisclosedCount);
    TierSnapshot snapshot = tier.takeSnapshot();
    assertFalse(snapshot.needsGrowth(minCount, tier.getUncountedChanges()));
    boolean isExact =
        snapshot.isExact(minCount) && tier.getUncountedChanges().equals(CutChanges.NONE);
    assertTrue(isExact || tier.sites.stream().anyMatch(site -> site.absent));
    if (isExact) {
      assertEquals(
          ALL_ITEMSETS.stream()
              .filter(itemset -> tier.countInChain(itemset) >= minCount)
              .collect(
                  Collectors.toMap(
                      itemset -> itemset,
                      itemset ->
                          new SiteReport.Interval(
                              tier.countInChain(itemset), tier.countInChain(itemset)))),
          TierModel.listIntervals(answer));
    }
    tier.sites.forEach(site ->
        tier.readReport(site).ifPresent(entry -> checkReport(entry.getKey(), entry.getValue())));
  }

  private static Approximation checkNextAnswer(
      TierModel tier, Approximation previous, long minCount, long minDisclosedCount) {
    Approximation recomputed = tier.approximate(minCount, minDisclosedCount);
    tier.assertBounds(recomputed, ALL_ITEMSETS);
    Approximation next = recomputed.intersect(previous);
    tier.assertBounds(next, ALL_ITEMSETS);
    assertTrue(next.getUnlistedBound() <= Math.max(previous.getUnlistedBound(), minCount - 1));
    Map<String, SiteReport.Interval> intervals = TierModel.listIntervals(next);
    TierModel.listIntervals(previous)
        .forEach((itemset, before) -> {
          SiteReport.Interval after = intervals.get(itemset);
          assertTrue(
              after == null
                  ? tier.countInChain(itemset) < minCount
                  : after.lower() >= before.lower() && after.upper() <= before.upper(),
              itemset);
        });
    return next;
  }

  private static void checkReport(SiteReport report, List<Set<String>> baskets) {
    for (String itemset : ALL_ITEMSETS) {
      long count = TierModel.countBaskets(baskets, TierModel.parseItems(itemset));
      SiteReport.Interval interval =
          report.boundItemset(List.copyOf(TierModel.parseItems(itemset)));
      assertTrue(interval.lower() <= count && count <= interval.upper(), itemset);
    }
  }
}
