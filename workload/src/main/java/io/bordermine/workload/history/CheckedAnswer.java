package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Restriction;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The answer at {@code index} in the stream of {@code query}. */
record CheckedAnswer(Query query, int index) {
  static Stream<CheckedAnswer> streamAnswers(Query query) {
    return IntStream.range(0, query.answers().size())
        .mapToObj(index -> new CheckedAnswer(query, index));
  }

  ReceivedAnswer getAnswer() {
    return query.answers().get(index);
  }

  Map<String, Long> getCut() {
    return getAnswer().line().cut();
  }

  Search getSearch() {
    return Search.of(query, getAnswer());
  }

  /** Returns the highest count of a matching itemset that this exact answer may omit. */
  long computeExactBound(BatchSource source) {
    QueryAnswer line = getAnswer().line();
    if (query.restriction().topK() == Restriction.UNLIMITED) {
      return line.minCount() - 1;
    }
    return line.itemsetCount() < query.restriction().topK()
        ? query.computeMinCount(line.basketCount()) - 1
        : ListedItemset.streamResult(getAnswer(), source)
            .mapToLong(ListedItemset::estimate)
            .min()
            .orElse(0);
  }

  /** Returns the answer that this one must refine. A correct exact answer refines any other. */
  Optional<ReceivedAnswer> findPredecessor() {
    QueryAnswer line = getAnswer().line();
    // The threshold of a topK search changes within its stream, and rows displace each other.
    if (index == 0
        || line.isExact()
        || !query.refining()
        || query.restriction().topK() != Restriction.UNLIMITED) {
      return Optional.empty();
    }
    CheckedAnswer previous = new CheckedAnswer(query, index - 1);
    return previous.getCut().equals(line.cut()) && previous.getSearch().equals(getSearch())
        ? Optional.of(previous.getAnswer())
        : Optional.empty();
  }
}
