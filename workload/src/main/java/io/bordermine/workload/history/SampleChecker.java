package io.bordermine.workload.history;

import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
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

  private final List<ReceivedAnswer> answers;
  private final BatchSource source;
  private final ItemsetCounter counter;

  /** Selects up to {@code queryCount} queries, whose first, early and last answers are checked. */
  public SampleChecker(History history, int queryCount, BatchSource source, int maxItemCode) {
    this.source = source;
    answers =
        selectQueries(history, queryCount).stream()
            .flatMap(query ->
                Stream.concat(
                    Stream.of(query.answers().getFirst(), query.answers().getLast()),
                    Query.findEarlyAnswer(query.sentNanos(), query.answers()).stream()))
            .distinct()
            .sorted(Comparator.comparingLong(ReceivedAnswer::receivedNanos))
            .toList();
    Set<Itemset> itemsets = ConcurrentHashMap.newKeySet();
    IntStream.rangeClosed(1, maxItemCode).forEach(code -> itemsets.add(new Itemset(code)));
    answers.parallelStream()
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
                .sorted(Comparator.comparing(Itemset::items, Arrays::compare))
                .toList());
  }

  /** Returns the slowest query, the one with the largest result, and evenly spaced others. */
  private static List<Query> selectQueries(History history, int queryCount) {
    List<Query> answered =
        history.getQueries().stream()
            .filter(query -> !query.answers().isEmpty() && query.answers().getLast().isComplete())
            .sorted(Comparator.comparingLong(Query::sentNanos).reversed())
            .toList();
    List<Query> selected = new ArrayList<>();
    answered.stream()
        .max(Comparator.comparingLong(query -> query.answers().getLast().line().itemsetCount()))
        .ifPresent(selected::add);
    answered.stream()
        .max(
            Comparator.comparingLong(
                query -> query.answers().getLast().receivedNanos() - query.sentNanos()))
        .ifPresent(selected::add);
    for (int index = 0; index < queryCount - 2 && !answered.isEmpty(); index++) {
      selected.add(answered.get(index * answered.size() / (queryCount - 2)));
    }
    return selected.stream().limit(queryCount).toList();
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

  public List<Itemset> getItemsets() {
    return counter.getItemsets();
  }

  public List<Map<String, Long>> getCuts() {
    return answers.stream().map(answer -> answer.line().cut()).toList();
  }

  /** Compares the answers with {@code counts[cut index][itemset index]}. */
  public void compareCounts(long[][] counts, CheckReport report) {
    IntStream.range(0, answers.size())
        .parallel()
        .forEach(index -> {
          ReceivedAnswer answer = answers.get(index);
          // Accuracy is relative to the sample, which includes the same query's exact result.
          new AnswerComparison(answer, source, counter, counts[index], report).compareAnswer(1);
          report.addCheckedAnswer(answer);
        });
  }
}
