package io.bordermine.site.border;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.core.SitePosition;
import io.bordermine.core.plan.ItemMapping;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.PlanScope;
import io.bordermine.protocol.PlanCodec;
import io.bordermine.protocol.Positions;
import io.bordermine.protocol.ScopeCodec;
import io.bordermine.protocol.wire.DownstreamMessage;
import io.bordermine.protocol.wire.ForecastTask;
import io.bordermine.protocol.wire.ItemNames;
import io.bordermine.protocol.wire.LookupTask;
import io.bordermine.protocol.wire.ProbeTask;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.protocol.wire.Request;
import io.bordermine.protocol.wire.SampleTask;
import io.bordermine.protocol.wire.UpstreamMessage;
import io.bordermine.site.border.TestCoordinator.Step;
import io.bordermine.site.border.resources.BorderTuning;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the replies to concurrent random requests with brute force. */
class BorderPropertyTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("bordermine.seeds", 200));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void repliesEqualReference(long seed) {
    Scenario scenario = new Scenario(seed, BorderTuning::drawRandom);
    for (int action = 0; action < 120; action++) {
      scenario.runRandomAction();
    }
    scenario.checkOutcomes();
  }

  /** Random actions rarely have tiers of one scope at one position, or an expiry of a forecast. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void repliesFromDeeperTiersAndForecastsEqualReference(long seed) {
    new Scenario(seed, _ -> TestCoordinator.createTuning(Integer.MAX_VALUE, 1))
        .growTiersAroundAForecast();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void newTiersWithAndWithoutItemGroupsEqualReference(long seed) {
    new Scenario(seed, _ -> TestCoordinator.createTuning(Integer.MAX_VALUE, 1))
        .startTiersBesideADeeperOne();
  }

  /** Background scans overlap steps, bulk expiries, outages and changes of the asked copy. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void repliesBesideMaintenanceEqualReference(long seed) {
    new Scenario(seed, BorderTuning::drawRandom).growTierBesideMaintenance();
  }

  private static final class Scenario {
    private final SplittableRandom random;
    private final TestCoordinator coordinator;
    private final InMemoryLog log;
    private final List<String> itemNames;
    private final double itemProbability;
    private final int maxBatchSize;
    private final List<Step> steps = new ArrayList<>();
    private final Map<Long, SitePosition> countedPositions = new HashMap<>();
    private final Map<Long, Consumer<Reply>> checks = new HashMap<>();
    private final Set<Long> pendingIds = new TreeSet<>();

    private Supplier<PlanScope> scopeSource = this::createScope;

    Scenario(long seed, Function<SplittableRandom, BorderTuning> tuningFactory) {
      random = new SplittableRandom(seed);
      coordinator =
          new TestCoordinator(
              seed, chooseElement(List.of(0, 64, 256, 1024, 1 << 26)), tuningFactory.apply(random));
      log = coordinator.log;
      itemNames = IntStream.range(0, random.nextInt(2, 16)).mapToObj(item -> "i" + item).toList();
      itemProbability = random.nextDouble(0.05, 0.6);
      maxBatchSize = chooseElement(List.of(2, 8, 40));
      if (random.nextBoolean()) {
        log.insertBatch(Stream.generate(this::createBasket).limit(200).toList());
      }
    }

    void runRandomAction() {
      int action = random.nextInt(100);
      if (action < 22) {
        insertBatch();
      } else if (action < 36) {
        List<Long> batches = log.listLiveBatches(log.getHead());
        if (!batches.isEmpty()) {
          log.expireBatch(chooseElement(batches));
        }
      } else if (action < 44 || steps.isEmpty()) {
        sendExpansion();
      } else if (action < 72) {
        sendRefresh();
      } else if (action < 75) {
        chooseElement(List.<Runnable>of(this::sendProbe, this::sendLookup, this::sendSample)).run();
      } else if (action < 81) {
        coordinator.sendActivePlans(
            steps.stream().map(Step::plan).filter(_ -> random.nextInt(4) > 0).toList());
      } else if (action < 87) {
        coordinator.simulation.runFor(Duration.ofMillis(1L << random.nextInt(16)));
      } else {
        checkOutcomes();
        if (action == 99) {
          coordinator.restartSite();
        }
      }
    }

    private void insertBatch() {
      int size = 1 + random.nextInt(maxBatchSize);
      log.insertBatch(
          random.nextInt(6) == 0
              ? Collections.nCopies(4 * size, createBasket())
              : Stream.generate(this::createBasket).limit(size).toList());
    }

    void growTiersAroundAForecast() {
      log.listLiveBatches(log.getHead()).forEach(log::expireBatch);
      long oldest =
          log.insertBatch(Stream.generate(this::createBasket).limit(16).toList()).sequence();
      while (log.getHead().sequence() < 4 * InMemoryLog.SEQUENCES_PER_DAY) {
        log.expireBatch(log.insertBatch(List.of(createBasket())).sequence());
      }
      log.insertBatch(
          Stream.generate(this::createBasket).limit(20L * log.getHead().getBasketCount()).toList());
      List<Plan> tiers = Arrays.asList(Plan.EMPTY, Plan.EMPTY);
      scopeSource = () -> PlanScope.ALL;
      for (int round = 0; round < 8; round++) {
        int tier = round % 2;
        Step step = coordinator.extendPlan(tiers.get(tier), createDelta(tiers.get(tier)));
        tiers.set(tier, step.plan());
        SitePosition from = log.getHead();
        if (random.nextBoolean()) {
          insertBatch();
        }
        expectReport(
            coordinator.createAdvance(step.base(), from, step.plan(), log.getHead()),
            coordinator.computeAdvance(step.base(), from, step.plan(), log.getHead()));
        checkOutcomes();
        if (random.nextInt(3) == 0) {
          sendRequest(
              coordinator
                  .createRequest(from, log.getHead())
                  .setForecast(ForecastTask.newBuilder().setPlanVersion(step.plan().getVersion())),
              _ -> {});
        }
      }
      SitePosition from = log.getHead();
      insertBatch();
      SitePosition to = log.expireBatch(oldest);
      for (Plan plan : tiers) {
        expectReport(
            coordinator.createRefresh(plan, from, to), coordinator.computeRefresh(plan, from, to));
      }
      checkOutcomes();
    }

    void growTierBesideMaintenance() {
      scopeSource = () -> PlanScope.ALL;
      IntStream.range(0, 40).forEach(_ -> insertBatch());
      Plan summed = Plan.EMPTY;
      Plan newest = coordinator.extendPlan(summed, createDelta(summed)).plan();
      SitePosition from = SitePosition.ORIGIN;
      for (int round = 0; round < 30; round++) {
        if (random.nextBoolean()) {
          coordinator.holdScans();
        }
        if (random.nextInt(6) > 0) {
          coordinator.sendActivePlans(List.of(newest), List.of(summed));
        }
        coordinator.simulation.runFor(Duration.ofMillis(1L << random.nextInt(9, 15)));
        List<Long> batches = log.listLiveBatches(log.getHead());
        batches.subList(0, random.nextInt(3) * batches.size() / 8).forEach(log::expireBatch);
        IntStream.range(0, random.nextInt(8)).forEach(_ -> insertBatch());
        if (random.nextInt(3) == 0) {
          newest = coordinator.extendPlan(newest, createDelta(newest)).plan();
        }
        SitePosition to = random.nextInt(4) == 0 ? from : log.getHead();
        if (random.nextInt(4) > 0) {
          expectReport(
              coordinator.createAdvance(summed, from, newest, to),
              coordinator.computeAdvance(summed, from, newest, to));
        }
        coordinator.simulation.runFor(Duration.ofMillis(200));
        coordinator.releaseScans();
        checkOutcomes();
        // Otherwise the reply is lost. Without a request, the other copy has answered.
        if (random.nextInt(6) > 0) {
          summed = newest;
          from = to;
        }
      }
    }

    private Set<String> createBasket() {
      // The last items first occur late in the log.
      List<String> names =
          itemNames.subList(0, (int) Math.min(itemNames.size(), 8 + log.getHead().sequence() / 3));
      Set<String> basket = new TreeSet<>(List.of(chooseElement(names)));
      names.stream().filter(_ -> random.nextDouble() < itemProbability).forEach(basket::add);
      return basket;
    }

    private void sendExpansion() {
      Plan base = steps.isEmpty() || random.nextInt(5) == 0 ? Plan.EMPTY : chooseStep().plan();
      Step step =
          !steps.isEmpty() && random.nextInt(8) == 0
              ? chooseStep()
              : coordinator.extendPlan(base, createDelta(base));
      steps.add(step);
      // Some plans reach the site only as a chain, as they reach a standby copy.
      if (random.nextInt(5) > 0) {
        sendAdvance(step);
      }
    }

    /** Advances from any earlier version, with or without the deltas and a preparation. */
    private void sendAdvance(Step step) {
      Plan base = step.base();
      for (Step earlier : steps.reversed()) {
        if (earlier.plan().getVersion() == base.getVersion() && random.nextInt(4) == 0) {
          base = earlier.base();
        }
      }
      if (random.nextBoolean()) {
        Request.Builder preparation =
            coordinator.createAdvance(base, choosePosition(), step.plan(), choosePosition());
        preparation.getAdvanceBuilder().setPrepareOnly(true);
        expectReport(preparation, ReferenceReport.decode(Reply.getDefaultInstance()));
        insertBatch();
      }
      SitePosition from = countedPositions.getOrDefault(base.getVersion(), choosePosition());
      SitePosition to = choosePosition();
      countedPositions.put(step.plan().getVersion(), to);
      Request.Builder request = coordinator.createAdvance(base, from, step.plan(), to);
      // The exact number must not be refused.
      request
          .getAdvanceBuilder()
          .setMaxExcessCount(
              ReferenceReport.countAddedExcesses(
                  base, step.plan(), log.listBaskets(to, step.plan().getScope())));
      if (random.nextInt(3) == 0) {
        request.getAdvanceBuilder().clearDeltas();
      }
      expectReport(request, coordinator.computeAdvance(base, from, step.plan(), to));
    }

    void startTiersBesideADeeperOne() {
      log.insertBatch(Stream.generate(this::createBasket).limit(300).toList());
      for (int tier = 0; tier < 5; tier++) {
        scopeSource = tier % 3 == 0 ? () -> PlanScope.ALL : this::createGroupScope;
        Plan plan = Plan.EMPTY;
        for (int round = 0; round < (tier == 0 ? 4 : 2); round++) {
          Step step = coordinator.extendPlan(plan, createDelta(plan));
          plan = step.plan();
          SitePosition position = log.getHead();
          expectReport(
              coordinator.createAdvance(step.base(), position, plan, position),
              coordinator.computeAdvance(step.base(), position, plan, position));
          checkOutcomes();
        }
        SitePosition from = log.getHead();
        insertBatch();
        expectReport(
            coordinator.createRefresh(plan, from, log.getHead()),
            coordinator.computeRefresh(plan, from, log.getHead()));
        checkOutcomes();
      }
    }

    /** The group has the name of an item, which then counts as a member. */
    private PlanScope createGroupScope() {
      Map<String, String> members = Map.of(chooseElement(itemNames), chooseElement(itemNames));
      return new PlanScope(LocalDate.MIN, LocalDate.MAX, new ItemMapping(members, true), List.of());
    }

    private PlanScope createScope() {
      if (random.nextBoolean()) {
        return PlanScope.ALL;
      }
      Map<String, String> values = new HashMap<>();
      // Values are named like items, which must not confuse the two.
      itemNames.stream()
          .filter(_ -> random.nextInt(5) > 0)
          .forEach(name -> values.put(name, chooseElement(itemNames)));
      return new PlanScope(
          random.nextBoolean() ? LocalDate.MIN : LocalDate.ofEpochDay(random.nextInt(4)),
          random.nextBoolean() ? LocalDate.MAX : LocalDate.ofEpochDay(random.nextInt(2, 10)),
          random.nextBoolean() ? null : new ItemMapping(values),
          Stream.generate(() -> chooseElement(itemNames)).limit(random.nextInt(3)).toList());
    }

    /** Returns a delta of up to three levels. */
    private PlanDelta createDelta(Plan base) {
      double quotaSupport =
          base.getVersion() == 0 || random.nextInt(6) == 0
              ? chooseElement(List.of(0.0, 0.02, 0.1, 0.2, 0.4))
              : base.getQuotaSupport() * chooseElement(List.of(1.0, 1.0, 0.9, 0.7));
      PlanScope scope = base.getVersion() == 0 ? scopeSource.get() : PlanScope.ALL;
      long tierId =
          base.getVersion() == 0 || random.nextInt(6) == 0 ? random.nextLong() : base.getTierId();
      int minQuota = random.nextInt(4) == 0 ? random.nextInt(17) : base.getMinQuota();
      if (base.getVersion() != 0 && random.nextInt(8) == 0) {
        return new PlanDelta(
            quotaSupport, List.of(), new long[0], new int[0], tierId, minQuota, scope);
      }
      List<String> names =
          itemNames.stream()
              .filter(name -> !base.getItemNames().contains(name) && random.nextInt(4) > 0)
              .toList();
      TreeSet<Long> keys = new TreeSet<>();
      TreeSet<Integer> expandedIndexes = new TreeSet<>();
      for (int remainingLevels = random.nextInt(4); ; remainingLevels--) {
        IntStream.range(1, base.size() + names.size() + keys.size())
            .filter(index -> !base.isExpanded(index) && random.nextInt(3) > 0)
            .forEach(expandedIndexes::add);
        PlanDelta delta =
            new PlanDelta(
                quotaSupport,
                names,
                keys.stream().mapToLong(Long::longValue).toArray(),
                expandedIndexes.stream().mapToInt(Integer::intValue).toArray(),
                tierId,
                minQuota,
                scope);
        if (remainingLevels == 0) {
          return delta;
        }
        Set<Long> candidates = ReferenceReport.listCandidates(base.extend(delta));
        for (long key : candidates) {
          if (keys.higher(key) == null && random.nextInt(candidates.size() + 15) < 15) {
            keys.add(key);
          }
        }
      }
    }

    private void sendRefresh() {
      Plan plan = chooseStep().plan();
      SitePosition to = choosePosition();
      SitePosition counted = countedPositions.put(plan.getVersion(), to);
      SitePosition from = counted == null || random.nextInt(4) == 0 ? choosePosition() : counted;
      expectReport(
          coordinator.createRefresh(plan, from, to), coordinator.computeRefresh(plan, from, to));
    }

    private void sendProbe() {
      long sequence = log.getHead().sequence();
      SitePosition from = choosePosition();
      sendRequest(
          coordinator
              .createRequest(from, SitePosition.ORIGIN)
              .setProbe(ProbeTask.getDefaultInstance()),
          reply -> {
            SitePosition to = SitePosition.max(from, Positions.decode(reply.getRanges(0).getTo()));
            assertTrue(to.sequence() >= sequence);
            assertEquals(log.getPosition(to.sequence()), to);
          });
    }

    private void sendLookup() {
      SitePosition position = choosePosition();
      PlanScope scope = random.nextBoolean() ? createScope() : chooseStep().plan().getScope();
      LookupTask.Builder task = LookupTask.newBuilder().setScope(ScopeCodec.encode(scope));
      List<Long> expected = new ArrayList<>();
      for (Set<String> itemset :
          List.of(createBasket(), createBasket(), Set.of("absent"), Set.<String>of())) {
        task.addItemsets(ItemNames.newBuilder().addAllNames(itemset));
        expected.add(
            ReferenceReport.createCounter(log.listBaskets(position, scope)).applyAsLong(itemset));
      }
      sendRequest(
          coordinator.createRequest(position, position).setLookup(task),
          reply -> assertEquals(expected, reply.getRanges(0).getLookupCountsList()));
    }

    /** Samples the whole window, so that the reply must be its frequent itemsets. */
    private void sendSample() {
      SitePosition position = choosePosition();
      PlanScope scope = createScope();
      int maxLength = random.nextInt(4);
      List<Set<String>> baskets = log.listBaskets(position, scope);
      Map<Set<String>, Long> expected = new HashMap<>();
      mineItemsets(Set.of(), 0, baskets, Math.max(30, Math.ceilDiv(baskets.size(), 4)), expected);
      expected.keySet().removeIf(itemset -> maxLength > 0 && itemset.size() > maxLength);
      expected.replaceAll((_, count) -> (count + 1) / 4 * 4);
      SampleTask.Builder task =
          SampleTask.newBuilder()
              .setScope(ScopeCodec.encode(scope))
              .setMaxLength(maxLength)
              .setMinSupport(0.25)
              .setMinCount(30)
              .setMaxBaskets(100_000)
              .setMaxItemsets(100_000);
      sendRequest(
          coordinator.createRequest(position, position).setSample(task),
          reply -> {
            Plan plan = Plan.EMPTY.extend(PlanCodec.decode(reply.getSamplePlan()));
            Map<Long, Long> counts = ReferenceReport.decode(reply).counts();
            Map<Set<String>, Long> actual = new HashMap<>();
            for (int index = 0; index < plan.size(); index++) {
              actual.put(
                  Set.copyOf(ReferenceReport.listNames(plan, index)),
                  counts.getOrDefault((long) index, 0L));
            }
            assertEquals(expected, actual);
          });
    }

    private void mineItemsets(
        Set<String> itemset,
        int firstItem,
        List<Set<String>> matches,
        int minCount,
        Map<Set<String>, Long> result) {
      result.put(itemset, (long) matches.size());
      for (int item = firstItem; item < itemNames.size(); item++) {
        String name = itemNames.get(item);
        List<Set<String>> remaining =
            matches.stream().filter(basket -> basket.contains(name)).toList();
        if (remaining.size() >= minCount) {
          Set<String> extended = new TreeSet<>(itemset);
          extended.add(name);
          mineItemsets(extended, item + 1, remaining, minCount, result);
        }
      }
    }

    private void expectReport(Request.Builder request, ReferenceReport expected) {
      sendRequest(
          request,
          reply -> {
            assertEquals(expected, ReferenceReport.decode(reply));
            assertEquals(
                List.of(
                    request.getRanges(0).toBuilder()
                        .clearFrom()
                        .setEpoch(InMemoryLog.EPOCH)
                        .build()),
                reply.getRangesList().stream()
                    .map(range -> range.toBuilder().clearBasketCount().build())
                    .toList());
          });
    }

    /** Sends a request, and sometimes repeats or cancels it. */
    private void sendRequest(Request.Builder request, Consumer<Reply> check) {
      checks.put(request.getId(), check);
      coordinator.sendRequest(request.setBackground(random.nextInt(4) == 0));
      coordinator.simulation.runFor(Duration.ofMillis(random.nextInt(10)));
      if (random.nextInt(8) == 0) {
        coordinator.sendMessage(
            DownstreamMessage.newBuilder().setCancelledRequestId(request.getId()));
        return;
      }
      pendingIds.add(request.getId());
      if (random.nextInt(8) == 0) {
        coordinator.sendRequest(request.setBackground(false));
      }
    }

    void checkOutcomes() {
      while (!pendingIds.isEmpty()) {
        coordinator.simulation.waitUntil(
            () -> !coordinator.outcomes.isEmpty(), TestCoordinator.TIMEOUT);
        UpstreamMessage outcome = coordinator.outcomes.removeFirst();
        assertTrue(outcome.hasReply(), outcome::toString);
        pendingIds.remove(outcome.getReply().getRequestId());
        Objects.requireNonNull(checks.get(outcome.getReply().getRequestId()))
            .accept(outcome.getReply());
      }
    }

    private Step chooseStep() {
      return random.nextInt(3) > 0 ? steps.getLast() : chooseElement(steps);
    }

    private SitePosition choosePosition() {
      long head = log.getHead().sequence();
      return log.getPosition(random.nextInt(3) > 0 ? head : random.nextLong(head + 1));
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
