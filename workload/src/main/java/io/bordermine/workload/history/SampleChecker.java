package io.bordermine.workload.history;

import static java.util.stream.Collectors.groupingBy;

import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import io.bordermine.workload.oracle.ScopedBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks a few queries when the data is too large to mine. Their results, every single item and a
 * sample of each negative border are counted elsewhere, at each of their cuts.
 */
public final class SampleChecker {
  private static final int MIN_BORDER_DRAWS = 50_000;
  private static final int MAX_LOOKUPS = 3;

  private final List<CheckedAnswer> answers;
  private final List<Lookup> lookups;
  private final ScopedBatches source;
  private final ItemsetCounter counter;

  /**
   * Returns one checker for each search in the sample. The sample has up to {@code queryCount}
   * plain queries, one query for each combination of scope fields and filters, and a few count
   * requests.
   */
  public static List<SampleChecker> selectSamples(
      History history, int queryCount, BatchSource source, int maxItemCode) {
    Search plain = new Search(Scope.DEFAULT, Restriction.NONE, 0);
    List<Boolean> plainFields = listUsedFields(plain.scope(), plain.restriction());
    List<Query> selected = new ArrayList<>();
    history.getQueries().stream()
        .collect(groupingBy(query -> listUsedFields(query.scope(), query.restriction())))
        .forEach((fields, queries) ->
            selected.addAll(
                selectQueries(
                    queries, fields.equals(plainFields) ? queryCount : Math.min(1, queryCount))));
    List<SampleChecker> checkers = new ArrayList<>();
    selected.stream()
        .flatMap(CheckedAnswer::streamAnswers)
        .filter(SampleChecker::isSampled)
        .sorted(Comparator.comparingLong(answer -> answer.getAnswer().receivedNanos()))
        .collect(groupingBy(CheckedAnswer::getSearch))
        .forEach((search, answers) ->
            checkers.add(
                new SampleChecker(
                    answers,
                    history.getLookups().reversed().stream()
                        .filter(lookup -> Search.of(lookup).equals(search))
                        .limit(MAX_LOOKUPS)
                        .toList(),
                    search.selectBatches(source, history),
                    maxItemCode)));
    return checkers;
  }

  private static List<Boolean> listUsedFields(Scope scope, Restriction restriction) {
    return List.of(
        scope.sites() != null,
        scope.fromDate() != null || scope.toDate() != null,
        scope.weekdays() != null,
        scope.tags() != null,
        scope.level() != null,
        !restriction.equals(Restriction.NONE));
  }

  /** Selects the first, the early and the last answer of a query. */
  private static boolean isSampled(CheckedAnswer answer) {
    Query query = answer.query();
    return answer.index() == 0
        || answer.index() == query.answers().size() - 1
        || Query.findEarlyAnswer(query.sentNanos(), query.answers())
            .filter(answer.getAnswer()::equals)
            .isPresent();
  }

  private SampleChecker(
      List<CheckedAnswer> answers, List<Lookup> lookups, ScopedBatches source, int maxItemCode) {
    this.answers = answers;
    this.lookups = lookups;
    this.source = source;
    Set<Itemset> itemsets = ConcurrentHashMap.newKeySet();
    int[] required =
        source.getRestriction().include().stream().mapToInt(source::getItemCode).toArray();
    for (int code = 1; code <= maxItemCode; code++) {
      itemsets.add(
          new Itemset(
              IntStream.concat(IntStream.of(code), IntStream.of(required)).distinct().toArray()));
    }
    itemsets.addAll(LookupChecker.listItemsets(lookups, source));
    answers.parallelStream()
        .map(CheckedAnswer::getAnswer)
        .forEach(answer -> {
          List<Itemset> listed =
              ListedItemset.streamResult(answer, source).map(ListedItemset::itemset).toList();
          itemsets.addAll(listed);
          if (answer.line().isExact()) {
            itemsets.addAll(sampleBorder(listed));
          }
        });
    // Sorted itemsets compress well.
    counter =
        new ItemsetCounter(
            itemsets.parallelStream()
                .filter(source::matchesItemset)
                .sorted(Comparator.comparing(Itemset::items, Arrays::compare))
                .toList());
  }

  /** Returns the slowest query, the one with the largest final result, and evenly spaced others. */
  private static List<Query> selectQueries(List<Query> queries, int queryCount) {
    List<Query> answered =
        queries.stream()
            .filter(query -> !query.answers().isEmpty() && query.answers().getLast().isComplete())
            .sorted(Comparator.comparingLong(Query::sentNanos).reversed())
            .toList();
    List<Query> selected = new ArrayList<>();
    answered.stream()
        .max(
            Comparator.comparing(
                query -> query.answers().getLast().line(),
                Comparator.comparing((QueryAnswer line) -> line.isExact() || line.converged())
                    .thenComparingLong(QueryAnswer::itemsetCount)))
        .ifPresent(selected::add);
    answered.stream()
        .max(
            Comparator.comparingLong(
                query -> query.answers().getLast().receivedNanos() - query.sentNanos()))
        .ifPresent(selected::add);
    for (int index = 0; index < queryCount - 2 && !answered.isEmpty(); index++) {
      selected.add(answered.get(index * answered.size() / (queryCount - 2)));
    }
    return selected.stream().distinct().limit(queryCount).toList();
  }

  /** Favors the rows with high counts, whose extensions are the likeliest to be frequent. */
  private static Set<Itemset> sampleBorder(List<Itemset> frequent) {
    Set<Itemset> members = new HashSet<>(frequent);
    int[] items =
        frequent.stream().filter(row -> row.size() == 1).mapToInt(row -> row.items()[0]).toArray();
    SplittableRandom random = new SplittableRandom(frequent.size());
    Set<Itemset> sample = new HashSet<>();
    for (int draw = 0; items.length > 0 && draw < MIN_BORDER_DRAWS + frequent.size() / 2; draw++) {
      Itemset base = frequent.get(drawLowIndex(random, frequent.size()));
      int item = items[drawLowIndex(random, items.length)];
      if (Arrays.binarySearch(base.items(), item) < 0) {
        Itemset candidate = base.addItem(item);
        if (!members.contains(candidate) && candidate.streamSubsets().allMatch(members::contains)) {
          sample.add(candidate);
        }
      }
    }
    return sample;
  }

  private static int drawLowIndex(SplittableRandom random, int size) {
    return (int) (size * Math.pow(random.nextDouble(), 3));
  }

  public ScopedBatches getSource() {
    return source;
  }

  public List<Itemset> getItemsets() {
    return counter.getItemsets();
  }

  public List<Map<String, Long>> getCuts() {
    return Stream.concat(
            answers.stream().map(CheckedAnswer::getCut),
            lookups.stream().map(lookup -> lookup.reply().cut()))
        .toList();
  }

  /** Compares the answers with {@code counts[cut index][itemset index]}. */
  public void compareCounts(long[][] counts, CheckReport report) {
    IntStream.range(0, answers.size())
        .parallel()
        .forEach(index -> {
          CheckedAnswer answer = answers.get(index);
          // Accuracy is relative to the sample, which must include the same query's exact result.
          long completeFrom =
              answer.query().answers().getLast().line().isExact() ? 1 : Long.MAX_VALUE;
          new AnswerComparison(answer, source, counter, counts[index], report)
              .compareAnswer(completeFrom);
          report.addCheckedAnswer(answer.getAnswer());
        });
    for (int index = 0; index < lookups.size(); index++) {
      new LookupChecker(source, report)
          .compareCounts(lookups.get(index), counter, counts[answers.size() + index]);
    }
  }
}
