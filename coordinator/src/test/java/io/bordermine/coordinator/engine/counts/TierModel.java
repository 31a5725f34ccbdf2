package io.bordermine.coordinator.engine.counts;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.engine.context.EngineSettings;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.coordinator.routing.ReplySum;
import io.bordermine.core.Cut;
import io.bordermine.core.ItemsetTable;
import io.bordermine.core.SitePosition;
import io.bordermine.core.Threshold;
import io.bordermine.core.plan.Plan;
import io.bordermine.core.plan.PlanDelta;
import io.bordermine.core.plan.SparseVector;
import io.bordermine.protocol.wire.Reply;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A tier over sites that count by brute force, without messages, threads or storage. */
final class TierModel {
  private static final EngineSettings SETTINGS = EngineSettings.create(false, 100_000, 0.75);

  final List<ModelSite> sites;
  final CountSums sums = new CountSums(1);
  SharedPlan plan = SharedPlan.EMPTY;
  PlanVersion settled = PlanVersion.EMPTY;
  Map<String, Integer> itemRanks = Map.of();
  int maxExpansions = 1000;
  long siteCapacity = Long.MAX_VALUE;

  /** Selects the absent sites that are bounded from the sums, unless their vectors are borrowed. */
  Predicate<ModelSite> usesSums = _ -> false;

  private final Map<ModelSite, Share> shares = new HashMap<>();

  /** What the tier has from a site. {@code lender} is the tier that it was borrowed from. */
  private record Share(
      SiteState state,
      List<Set<String>> baskets,
      List<Reply> replies,
      @Nullable TierModel lender) {}

  /** A window of baskets. */
  static final class ModelSite {
    final String name;
    final List<Set<String>> baskets = new ArrayList<>();
    SitePosition position = SitePosition.ORIGIN;
    boolean absent;

    ModelSite(String name) {
      this.name = name;
    }

    /** Each character of {@code items} is one item. */
    ModelSite insertBaskets(int count, String items) {
      baskets.addAll(Collections.nCopies(count, parseItems(items)));
      position =
          new SitePosition(
              position.sequence() + 1,
              0,
              position.insertedBaskets() + count,
              position.expiredBaskets());
      return this;
    }

    void expireBaskets(int count) {
      baskets.subList(0, count).clear();
      position =
          new SitePosition(
              position.sequence() + 1,
              0,
              position.insertedBaskets(),
              position.expiredBaskets() + count);
    }
  }

  TierModel(List<ModelSite> sites) {
    this.sites = sites;
  }

  static Set<String> parseItems(String items) {
    return items.chars().mapToObj(Character::toString).collect(Collectors.toSet());
  }

  static long countBaskets(List<Set<String>> baskets, Set<String> itemset) {
    return baskets.stream().filter(basket -> basket.containsAll(itemset)).count();
  }

  private Share getShare(ModelSite site) {
    return shares.getOrDefault(site, new Share(SiteState.NONE, List.of(), List.of(), null));
  }

  void borrowVector(ModelSite site, TierModel lender) {
    Share share = lender.getShare(site);
    if (!share.state().version().isEmpty()) {
      shares.put(
          site,
          new Share(
              share.state(),
              share.baskets(),
              share.replies(),
              Objects.requireNonNullElse(share.lender(), lender)));
    }
  }

  /** Moves a site to the newest version and its latest position, as an {@code AdvanceTask} does. */
  void advanceSite(ModelSite site) {
    if (getShare(site).lender() != null) {
      shares.remove(site);
    }
    Share old = getShare(site);
    PlanVersion base = old.state().version();
    SiteState target = new SiteState(plan.getVersion(), site.position, site.baskets.size());
    Map<Long, Long> counts = new TreeMap<>();
    Map<Long, Long> excesses = new TreeMap<>();
    Map<String, Long> itemExcesses = new TreeMap<>();
    for (int index = 0; index < target.version().size(); index++) {
      counts.put(
          (long) index,
          countBaskets(site.baskets, getItems(index))
              - (index < base.size() ? countBaskets(old.baskets(), getItems(index)) : 0));
    }
    addExcesses(target.version(), site.baskets, 1, false, excesses, itemExcesses);
    addExcesses(base, old.baskets(), -1, false, excesses, itemExcesses);
    addExcesses(base, site.baskets, 1, true, excesses, itemExcesses);
    itemExcesses.values().removeIf(excess -> excess == 0);
    CountChanges reply = new CountChanges(toVector(counts), toVector(excesses), itemExcesses);
    sums.addAdvance(plan.getPlan(), base, target, reply.encode().build());
    shares.put(
        site,
        new Share(
            target,
            List.copyOf(site.baskets),
            Stream.concat(old.replies().stream(), Stream.of(reply.encode().build())).toList(),
            null));
  }

  private static SparseVector toVector(Map<Long, Long> values) {
    values.values().removeIf(value -> value == 0);
    return CountSums.createVector(
        new LongArrayList(values.keySet()), new LongArrayList(values.values()));
  }

  private void addExcesses(
      PlanVersion version,
      List<Set<String>> baskets,
      int sign,
      boolean onlyPolled,
      Map<Long, Long> excesses,
      Map<String, Long> itemExcesses) {
    if (version.isEmpty()) {
      return;
    }
    Plan tree = plan.getPlan();
    long quota = version.getQuota(baskets.size());
    for (String name : baskets.stream().flatMap(Set::stream).collect(Collectors.toSet())) {
      int item = tree.getItemNames().indexOf(name);
      for (int parent = 0; parent < version.size(); parent++) {
        int index = tree.findChild(parent, item);
        boolean isCandidate = index >= version.size() || (index == Plan.ABSENT && !onlyPolled);
        if (isCandidate
            && (parent == Plan.ROOT
                || (item < tree.getItem(parent) && version.isJoin(tree, parent, item)))) {
          Set<String> itemset = getItems(parent);
          itemset.add(name);
          long excess = sign * Plan.computeExcess(countBaskets(baskets, itemset), quota);
          if (parent == Plan.ROOT) {
            itemExcesses.merge(name, excess, Long::sum);
          } else {
            excesses.merge(Plan.createKey(parent, item), excess, Long::sum);
          }
        }
      }
    }
  }

  private Set<String> getItems(int index) {
    Set<String> items = new HashSet<>();
    for (int node = index; node != Plan.ROOT; node = plan.getPlan().getParent(node)) {
      items.add(plan.getPlan().getItemNames().get(plan.getPlan().getItem(node)));
    }
    return items;
  }

  /** Returns the report of a site and the baskets that it describes, if the site has counted. */
  Optional<Map.Entry<SiteReport, List<Set<String>>>> readReport(ModelSite site) {
    Share share = getShare(site);
    ReplySum sum = new ReplySum(Runnable::run);
    share.replies().forEach(sum::add);
    return share.state().version().isEmpty()
        ? Optional.empty()
        : Optional.of(
            Map.entry(
                new SiteReport(
                    Objects.requireNonNullElse(share.lender(), this).plan.getPlan(),
                    share.state(),
                    sum.computeSum().join()),
                share.baskets()));
  }

  void removeContribution(ModelSite site) {
    readReport(site)
        .filter(_ -> getShare(site).lender() == null)
        .ifPresent(report -> sums.add(report.getKey().toChanges(), -1));
    shares.remove(site);
  }

  /** As in the engine, later versions extend the bounds of a site whose share has not changed. */
  private final IdentityHashMap<Share, AbsentSite> absentSites = new IdentityHashMap<>();

  TierSnapshot takeSnapshot() {
    AbsentBounds absent = new AbsentBounds(plan.getPlan(), settled, 1);
    var cohorts = new AbsentCohorts();
    boolean ownsResiduals = true;
    long newestQuotaSum = 0;
    for (ModelSite site : sites) {
      Share share = getShare(site);
      boolean isBehind =
          share.lender() == null
              && !share.state().version().isEmpty()
              && share.state().version().isBefore(settled);
      if (isBehind && usesSums.test(site)) {
        cohorts.addSite(share.state());
      } else if (share.lender() != null || isBehind) {
        ownsResiduals &= !isBehind;
        readReport(site)
            .map(report ->
                absentSites.computeIfAbsent(
                    share, _ -> new AbsentSite(report.getKey(), share.lender() != null)))
            .ifPresent(absent::addSite);
      } else if (share.state().version().equals(plan.getVersion())) {
        newestQuotaSum += share.state().getQuota();
      }
    }
    if (!cohorts.isEmpty()) {
      cohorts.addTo(absent, sums, ownsResiduals);
    }
    Cut cut = createCut(site -> getShare(site).state().position());
    long quotaSum = sites.stream().mapToLong(site -> getShare(site).state().getQuota()).sum();
    return new TierSnapshot(
        sums,
        new TierLayout(
            plan.getPlan(),
            settled,
            SearchSpace.DEFAULT,
            cut,
            cut.getBasketCount(),
            quotaSum,
            newestQuotaSum,
            absent,
            List.of(),
            List.of()));
  }

  private Cut createCut(Function<ModelSite, SitePosition> positions) {
    return new Cut(sites.stream().collect(Collectors.toMap(site -> site.name, positions)));
  }

  /** Returns what the tier lacks of the sites' latest positions. */
  CutChanges getUncountedChanges() {
    return CutChanges.between(
        createCut(site -> getShare(site).state().position()), createCut(site -> site.position));
  }

  /** Starts the next step toward {@code minCount}, and returns whether there is one. */
  boolean startStep(long minCount) {
    long[] sizes = sites.stream().mapToLong(site -> site.baskets.size()).toArray();
    double support = Floor.toSupport(minCount, Arrays.stream(sizes).sum());
    var goal =
        new StepPlanner.Goal(
            1,
            new Threshold.MinCount(minCount),
            1,
            support,
            support,
            getUncountedChanges(),
            sizes,
            Integer.MAX_VALUE,
            maxExpansions,
            siteCapacity,
            itemRanks,
            0);
    if (new StepPlanner(sums, takeSnapshot(), goal, SETTINGS).planStep(ItemTrend.UNKNOWN)
        instanceof StepPlanner.Step step) {
      startVersion(step.delta());
      return true;
    }
    return false;
  }

  void startVersion(PlanDelta delta) {
    plan = plan.extend(delta);
    sums.ensureCapacity(plan.getPlan().size());
  }

  /** Moves every present site, and settles the newest version. */
  void finishStep() {
    sites.stream().filter(site -> !site.absent).forEach(this::advanceSite);
    settled = plan.getVersion();
  }

  void growTo(long minCount) {
    for (int stepCount = 0; startStep(minCount); stepCount++) {
      assertTrue(stepCount < 40, "the growth does not end");
      finishStep();
    }
  }

  /** Returns the answer at the sites' latest positions. */
  Approximation approximate(long minCount) {
    return approximate(minCount, 1);
  }

  Approximation approximate(long minCount, long minDisclosedCount) {
    return Approximation.create(
        takeSnapshot(), getUncountedChanges(), minCount, minDisclosedCount, new float[0]);
  }

  /** Returns the intervals of an answer, keyed by the concatenated items. */
  static Map<String, SiteReport.Interval> listIntervals(Approximation answer) {
    ItemsetTable table = answer.getListing().toTable();
    ItemsetTable.Bounds bounds = requireNonNull(table.bounds());
    return IntStream.range(0, table.getRowCount())
        .boxed()
        .collect(
            Collectors.toMap(
                row -> String.join("", table.getItems(row)),
                row -> new SiteReport.Interval(bounds.lower()[row], bounds.upper()[row])));
  }

  long countInChain(String itemset) {
    return sites.stream().mapToLong(site -> countBaskets(site.baskets, parseItems(itemset))).sum();
  }

  /** Checks that {@code answer} bounds the true count of each itemset, listed or not. */
  void assertBounds(Approximation answer, List<String> itemsets) {
    Map<String, SiteReport.Interval> intervals = listIntervals(answer);
    for (String itemset : itemsets) {
      SiteReport.Interval interval =
          intervals.getOrDefault(itemset, new SiteReport.Interval(0, answer.getUnlistedBound()));
      long count = countInChain(itemset);
      assertTrue(
          interval.lower() <= count && count <= interval.upper(),
          itemset + " has count " + count + " outside " + interval);
    }
  }
}
