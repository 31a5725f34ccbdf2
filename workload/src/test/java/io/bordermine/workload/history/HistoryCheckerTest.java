package io.bordermine.workload.history;

import static io.bordermine.workload.oracle.Restriction.UNLIMITED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.bordermine.client.LogEntry;
import io.bordermine.client.QueryAnswer;
import io.bordermine.client.WriteReply;
import io.bordermine.core.Amounts;
import io.bordermine.core.Threshold;
import io.bordermine.core.analysis.ItemsetValues;
import io.bordermine.core.analysis.SizeProfiles;
import io.bordermine.workload.oracle.RecordedBatches;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Each test injects one defect into a correct history. Every letter is an item. */
class HistoryCheckerTest {
  private static final long CATALOG_VERSION = 7;
  private static final Map<String, Long> OLD_CUT = Map.of("east", 1L, "west", 0L);
  private static final Map<String, Long> NEW_CUT = Map.of("east", 1L, "west", 1L);
  private static final QueryAnswer OLD_ANSWER = createExact(OLD_CUT, 3, "a 3", "b 2", "ab 2");
  private static final QueryAnswer NEW_ANSWER =
      createExact(NEW_CUT, 5, "a 4", "b 3", "ab 2", "c 2");

  private final History history = new History();
  private final RecordedBatches batches = new RecordedBatches();
  private final Map<String, List<LogEntry>> logs = new TreeMap<>();

  @BeforeEach
  void insertBatches() {
    insertBatch("east", "first", 10, List.of("ab", "ab", "ac"));
    insertBatch("west", "first", 20, List.of("ad", "bc"));
  }

  private List<LogEntry> getLog(String site) {
    return logs.computeIfAbsent(site, _ -> new ArrayList<>());
  }

  private void insertBatch(String site, String batchId, long nanos, List<String> baskets) {
    int count =
        batches.addBatch(
            site, batchId, baskets.stream().map(HistoryCheckerTest::splitItems).toList());
    commitOperation(site, batchId, "insert", count, nanos);
  }

  private void commitOperation(String site, String batchId, String type, int count, long nanos) {
    LogEntry entry = new LogEntry(getLog(site).size() + 1L, type, batchId, count);
    getLog(site).add(entry);
    history.addWrite(
        new Write(
            site,
            batchId,
            entry.isInsert(),
            count,
            nanos,
            nanos + 1,
            new WriteReply(entry.sequence(), count, false)));
  }

  private static List<String> splitItems(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  /** A row is "ITEMS COUNT" or "ITEMS LOWER UPPER". */
  private static QueryAnswer createLine(
      String status,
      Map<String, Long> cut,
      long basketCount,
      long unlistedUpperBound,
      List<String> heldSites,
      String... rows) {
    List<QueryAnswer.Itemset> itemsets = new ArrayList<>();
    for (String row : rows) {
      String[] fields = row.split(" ", -1);
      long lower = Long.parseLong(fields[1]);
      itemsets.add(
          new QueryAnswer.Itemset(
              splitItems(fields[0]),
              lower,
              lower,
              Long.parseLong(fields[fields.length - 1]),
              lower));
    }
    return new QueryAnswer(
        status.equals("exact") ? "exact" : "approximate",
        status,
        cut,
        basketCount,
        2,
        rows.length,
        unlistedUpperBound,
        heldSites,
        heldSites,
        itemsets,
        status.equals("converged"),
        CATALOG_VERSION);
  }

  private static QueryAnswer createExact(Map<String, Long> cut, long basketCount, String... rows) {
    return createLine("exact", cut, basketCount, 0, List.of(), rows);
  }

  private static QueryAnswer createApproximate(long unlistedUpperBound, String... rows) {
    return createLine("approximate", NEW_CUT, 5, unlistedUpperBound, List.of(), rows);
  }

  private void addQuery(long sentNanos, String allowLag, QueryAnswer... lines) {
    history.addQuery(
        new Query(
            new Threshold.MinCount(2),
            allowLag,
            sentNanos,
            Stream.of(lines).map(line -> new ReceivedAnswer(sentNanos + 1, line, null)).toList()));
  }

  private void addStream(Scope scope, Restriction restriction, QueryAnswer... lines) {
    history.addQuery(
        new Query(
            new Threshold.MinCount(2),
            "slow",
            30,
            Stream.of(lines).map(line -> new ReceivedAnswer(31, line, null)).toList(),
            scope,
            restriction,
            true));
  }

  private void addStream(QueryAnswer... lines) {
    addStream(Scope.DEFAULT, Restriction.NONE, lines);
  }

  /** Adds a count request for the item "a". */
  private void addLookup(
      Map<String, Long> cut,
      long basketCount,
      List<String> absentSites,
      long lowerBound,
      long upperBound) {
    history.addLookup(
        new Lookup(
            Scope.DEFAULT,
            "unreachable",
            30,
            31,
            new Lookup.Reply(
                cut,
                basketCount,
                0,
                absentSites,
                absentSites,
                List.of(new Lookup.Count(List.of("a"), lowerBound, upperBound)))));
  }

  private CheckReport assertViolatedRules(Rule... expected) {
    CheckReport report = HistoryChecker.checkHistory(history, logs, batches);
    assertEquals(
        Set.of(expected), report.getViolationCounts().keySet(), report.getViolations().toString());
    return report;
  }

  @ParameterizedTest
  @CsvSource({
    "12, 15, 2, 4, true",
    "11, 15, 2, 4, false",
    "12, 12, 2, 4, false",
    "12, 15, 0, 4, false",
    "12, 15, 2, 3, false"
  })
  void comparesValuesAndSizes(
      long value, long basketValue, long unvaluedCount, long pairCount, boolean isCorrect) {
    batches.setAmounts("east", "first", new long[] {3, 1, 4, 1, 5, 1});
    var sums =
        new ItemsetValues.Sums(
            BigDecimal.valueOf(value, Amounts.SCALE),
            BigDecimal.valueOf(basketValue, Amounts.SCALE));
    history.addLookup(
        new Lookup(
            Scope.DEFAULT,
            "none",
            30,
            31,
            new Lookup.Reply(NEW_CUT, 5, 0, List.of(), List.of(), List.of()),
            new ItemsetValues(Map.of(List.of("a"), sums), unvaluedCount, List.of()),
            new SizeProfiles(Map.of("a", new long[] {0, 0, pairCount}), List.of())));
    assertViolatedRules(isCorrect ? new Rule[0] : new Rule[] {Rule.EXACTNESS});
  }

  @Test
  void acceptsCorrectHistory() {
    addQuery(15, "none", OLD_ANSWER);
    addQuery(30, "none", createApproximate(3, "a 3 5", "ad 0 1", "z 0 1"), NEW_ANSWER);
    commitOperation("west", "first", "expire", 2, 40);
    history.addWrite(new Write("west", "first", true, 2, 42, 43, new WriteReply(1, 2, true)));
    history.addWrite(new Write("west", "lost", true, 2, 44, 45, null));
    addQuery(50, "none", createExact(Map.of("east", 1L, "west", 2L), 3, "a 3", "b 2", "ab 2"));
    assertEquals(new CheckReport.Totals(3, 1, 0, 13), assertViolatedRules().getTotals());
  }

  @Test
  void detectsDoubleCount() {
    addQuery(30, "slow", createExact(NEW_CUT, 5, "a 5", "b 3", "ab 2", "c 2"));
    assertViolatedRules(Rule.EXACTNESS);
  }

  @Test
  void detectsMissingItemset() {
    addQuery(30, "slow", createExact(NEW_CUT, 5, "a 4", "b 3", "ab 2"));
    assertViolatedRules(Rule.EXACTNESS);
  }

  @Test
  void detectsInfrequentItemsetWithInflatedCount() {
    addQuery(30, "slow", createExact(NEW_CUT, 5, "a 4", "b 3", "ab 2", "c 2", "d 2"));
    assertViolatedRules(Rule.EXACTNESS);
  }

  @Test
  void detectsItemsetThatIsFrequentOnlyBetweenTwoCutsOfSharedSuperset() {
    insertBatch("east", "large", 30, Collections.nCopies(60_000, "a"));
    insertBatch("east", "sale", 40, List.of("x", "x"));
    commitOperation("east", "sale", "expire", 2, 50);
    for (long sequence = 2; sequence <= 4; sequence++) {
      addQuery(
          15 + 10 * sequence,
          "none",
          createExact(
              Map.of("east", sequence, "west", 1L),
              sequence == 3 ? 60_007 : 60_005,
              "a 60004",
              "b 3",
              "ab 2",
              "c 2"));
    }
    assertEquals(1, assertViolatedRules(Rule.EXACTNESS).getViolations().size());
  }

  @Test
  void detectsOperationThatIsLoggedTwice() {
    commitOperation("west", "first", "insert", 2, 30);
    assertViolatedRules(Rule.EXACTLY_ONCE, Rule.DURABILITY);
  }

  @Test
  void detectsUnmarkedDuplicate() {
    history.addWrite(new Write("west", "first", true, 2, 30, 31, new WriteReply(1, 2, false)));
    assertViolatedRules(Rule.EXACTLY_ONCE);
  }

  @Test
  void detectsLostAcknowledgement() {
    getLog("west").clear();
    assertViolatedRules(Rule.DURABILITY);
  }

  @Test
  void detectsPublishedSequenceBeyondLog() {
    addQuery(30, "slow", createExact(Map.of("east", 1L, "west", 2L), 5));
    assertViolatedRules(Rule.DURABILITY);
  }

  @Test
  void detectsOperationThatNobodyRequested() {
    getLog("west").add(new LogEntry(2, "expire", "first", 2));
    assertViolatedRules(Rule.SEQUENCE_ORDER);
  }

  @Test
  void detectsSequenceGap() {
    history.addWrite(new Write("west", "first", false, 2, 30, 31, null));
    getLog("west").add(new LogEntry(3, "expire", "first", 2));
    assertViolatedRules(Rule.SEQUENCE_ORDER);
  }

  @Test
  void detectsOmittedSiteUnlessRetired() {
    addQuery(30, "slow", createExact(Map.of("east", 1L), 3, "a 3", "b 2", "ab 2"));
    assertViolatedRules(Rule.NO_OMITTED_SITE);
    history.allowAbsence("west", 25, Long.MAX_VALUE);
    assertViolatedRules();
  }

  @Test
  void detectsCutThatGoesBackwardsBetweenQueries() {
    addQuery(12, "slow", NEW_ANSWER);
    addQuery(15, "slow", OLD_ANSWER);
    assertViolatedRules(Rule.MONOTONIC_CUTS);
  }

  @Test
  void detectsCutThatGoesBackwardsWithinStream() {
    addQuery(20, "slow", createApproximate(5), OLD_ANSWER);
    assertViolatedRules(Rule.MONOTONIC_CUTS);
  }

  @Test
  void detectsStaleCut() {
    addQuery(30, "unreachable", OLD_ANSWER);
    assertViolatedRules(Rule.FRESHNESS);
  }

  @Test
  void acceptsHeldSiteOnlyIfAllowed() {
    QueryAnswer held = createLine("exact", OLD_CUT, 3, 0, List.of("west"), "a 3", "b 2", "ab 2");
    addQuery(30, "unreachable", held);
    assertViolatedRules();
    addQuery(40, "slow", held);
    assertViolatedRules(Rule.FRESHNESS);
  }

  @Test
  void detectsUnsoundInterval() {
    addQuery(30, "slow", createApproximate(5, "a 1 3"));
    assertViolatedRules(Rule.SOUND_BOUNDS);
  }

  @Test
  void detectsUnsoundUnlistedUpperBound() {
    addQuery(30, "slow", createApproximate(2, "a 3 5"));
    assertViolatedRules(Rule.SOUND_BOUNDS);
  }

  @Test
  void detectsUnsortedItems() {
    addQuery(30, "slow", createExact(NEW_CUT, 5, "a 4", "b 3", "ba 2", "c 2"));
    assertViolatedRules(Rule.ANSWER_FORMAT);
  }

  @Test
  void requiresFreshConvergedCutAtReachableSites() {
    addStream(
        createLine("approximate", OLD_CUT, 3, 3, List.of()),
        createLine("converged", OLD_CUT, 3, 3, List.of("west")));
    assertViolatedRules();
    addStream(createLine("converged", OLD_CUT, 3, 3, List.of()));
    assertViolatedRules(Rule.FRESHNESS);
  }

  @Test
  void requiresAnUnreachableSiteWithAnOldCutToBeListedAsLagging() {
    addStream(
        editLine(
            createLine("converged", OLD_CUT, 3, 3, List.of("west")), "{\"laggingSites\": []}"));
    assertViolatedRules(Rule.FRESHNESS);
  }

  @ParameterizedTest
  @CsvSource({
    "converged, slow, 1800, west, true",
    "converged, slow, 1800, east west, true",
    "exact, slow, 1800, west, true",
    "converged, slow, 1799, west, false",
    "exact, slow, 1799, west, false",
    "converged, none, 1800, west, false",
    "exact, unreachable, 1800, east west, false"
  })
  void limitsTheLagOfReachableSites(
      String status, String allowLag, long waitMillis, String lateSites, boolean isValid) {
    List<String> sites = List.of(lateSites.split(" ", -1));
    QueryAnswer line =
        status.equals("exact")
            ? createLine(status, NEW_CUT, 5, 0, sites, "a 4", "b 3", "ab 2", "c 2")
            : createLine(status, OLD_CUT, 3, 3, sites);
    var answer =
        new ReceivedAnswer(
            30 + 1_000_000 * waitMillis, editLine(line, "{\"unreachableSites\": []}"), null);
    history.addQuery(new Query(new Threshold.MinCount(2), allowLag, 30, List.of(answer)));
    assertViolatedRules(isValid ? new Rule[0] : new Rule[] {Rule.FRESHNESS});
  }

  @Test
  void rejectsAConvergedAnswerThatLacksNoSite() {
    addStream(createLine("converged", NEW_CUT, 5, 5, List.of()));
    assertViolatedRules(Rule.FRESHNESS);
  }

  @Test
  void requiresBoundsAroundAnEstimatedBasketCount() {
    LocalDate date = LocalDate.of(2027, 1, 1);
    batches.setDate("east", "first", date);
    batches.setDate("west", "first", date);
    Scope scope = new Scope(null, date, date, null);
    QueryAnswer estimate = createLine("approximate", NEW_CUT, 3, 5, List.of());
    addStream(
        scope,
        Restriction.NONE,
        editLine(estimate, "{\"basketCountBounds\": {\"lowerBound\": 3, \"upperBound\": 5}}"));
    assertViolatedRules();
    addStream(scope, Restriction.NONE, estimate);
    assertViolatedRules(Rule.SOUND_BOUNDS);
  }

  private static QueryAnswer editLine(QueryAnswer line, String changedFields) {
    ObjectNode json = JsonMapper.shared().valueToTree(line);
    return QueryAnswer.parseJson(
        json.setAll(JsonMapper.shared().readTree(changedFields).asObject()));
  }

  @Test
  void acceptsRefinedAnswersAndWiderBoundsAtNewCut() {
    addStream(
        createLine("approximate", OLD_CUT, 3, 2, List.of(), "a 3 3"),
        createApproximate(5, "a 3 5", "d 0 2"),
        createApproximate(3, "a 4 5", "c 1 3"),
        NEW_ANSWER);
    assertViolatedRules();
  }

  @Test
  void detectsWidenedInterval() {
    addStream(createApproximate(5, "a 4 5"), createApproximate(5, "a 3 5"));
    addStream(createApproximate(5, "a 3 4"), createApproximate(5, "a 4 5"));
    assertEquals(2, assertViolatedRules(Rule.REFINEMENT).getViolations().size());
  }

  @Test
  void detectsRisingUnlistedUpperBound() {
    addStream(createApproximate(4), createApproximate(5));
    assertViolatedRules(Rule.REFINEMENT);
  }

  @Test
  void detectsDelistedFrequentItemset() {
    addStream(createApproximate(5, "c 1 3"), createApproximate(5));
    assertViolatedRules(Rule.REFINEMENT);
  }

  @Test
  void checksIntervalOfCountThatLacksSite() {
    addLookup(NEW_CUT, 5, List.of(), 4, 4);
    addLookup(NEW_CUT, 5, List.of("west"), 3, 5);
    assertEquals(2, assertViolatedRules().getLookupCount());
    addLookup(NEW_CUT, 5, List.of("west"), 3, 3);
    assertViolatedRules(Rule.SOUND_BOUNDS);
  }

  @Test
  void requiresExactAndFreshCountIfNoSiteIsNamed() {
    addLookup(NEW_CUT, 5, List.of(), 3, 5);
    addLookup(OLD_CUT, 3, List.of(), 3, 3);
    assertViolatedRules(Rule.EXACTNESS, Rule.FRESHNESS);
  }

  @Test
  void requiresExactlyTheSitesOfScope() {
    Scope scope = new Scope(Set.of("east"), null, null, null);
    addStream(scope, Restriction.NONE, createExact(Map.of("east", 1L), 3, "a 3", "b 2", "ab 2"));
    assertViolatedRules();
    addStream(scope, Restriction.NONE, createExact(NEW_CUT, 3, "a 3", "b 2", "ab 2"));
    assertViolatedRules(Rule.NO_OMITTED_SITE);
  }

  @Test
  void countsOnlyBatchesInInclusiveDateRange() {
    LocalDate date = LocalDate.of(2027, 1, 1);
    batches.setDate("east", "first", date);
    batches.setDate("west", "first", date.plusDays(1));
    Scope firstDay = new Scope(null, date, date, null);
    addStream(firstDay, Restriction.NONE, createExact(NEW_CUT, 3, "a 3", "b 2", "ab 2"));
    addStream(
        new Scope(null, date.plusDays(1), null, null), Restriction.NONE, createExact(NEW_CUT, 2));
    assertViolatedRules();
    addStream(firstDay, Restriction.NONE, createExact(NEW_CUT, 3, "a 3", "b 3", "ab 2"));
    assertViolatedRules(Rule.EXACTNESS);
  }

  @Test
  void countsEqualLevelValuesOnceAndDropsItemsWithoutValue() {
    history.addCatalogLevel(CATALOG_VERSION, "category", Map.of("a", "x", "b", "x", "c", "y"));
    history.addCatalogLevel(CATALOG_VERSION + 1, "category", Map.of("a", "z"));
    Scope scope = new Scope(null, null, null, "category");
    addStream(scope, Restriction.NONE, createExact(NEW_CUT, 5, "x 5", "y 2", "xy 2"));
    assertViolatedRules();
    addStream(scope, Restriction.NONE, createExact(NEW_CUT, 5, "x 7", "y 2", "xy 2"));
    assertViolatedRules(Rule.EXACTNESS);
  }

  @Test
  void requiresExactlyTheMatchingItemsets() {
    Restriction withItem = new Restriction(Set.of("b"), UNLIMITED, UNLIMITED);
    Restriction singleItems = new Restriction(Set.of(), 1, UNLIMITED);
    addStream(Scope.DEFAULT, withItem, createExact(NEW_CUT, 5, "b 3", "ab 2"));
    addStream(Scope.DEFAULT, singleItems, createExact(NEW_CUT, 5, "a 4", "b 3", "c 2"));
    assertViolatedRules();
    addStream(Scope.DEFAULT, singleItems, NEW_ANSWER);
    assertViolatedRules(Rule.ANSWER_FORMAT);
    addStream(Scope.DEFAULT, withItem, createExact(NEW_CUT, 5, "b 3"));
    assertViolatedRules(Rule.ANSWER_FORMAT, Rule.EXACTNESS);
  }

  @Test
  void requiresTheHighestCountsForTopK() {
    Restriction topTwo = new Restriction(Set.of(), UNLIMITED, 2);
    addStream(Scope.DEFAULT, topTwo, createExact(NEW_CUT, 5, "a 4", "b 3"));
    assertViolatedRules();
    addStream(Scope.DEFAULT, topTwo, createExact(NEW_CUT, 5, "a 4", "c 2"));
    assertViolatedRules(Rule.EXACTNESS);
  }
}
