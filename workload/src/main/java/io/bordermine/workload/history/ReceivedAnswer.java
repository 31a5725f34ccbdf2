package io.bordermine.workload.history;

import io.bordermine.client.QueryAnswer;
import io.bordermine.core.ItemsetTable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One line of a query stream.
 *
 * @param wholeResult null if it was not downloaded; then only the line's own itemsets are checked
 */
public record ReceivedAnswer(
    long receivedNanos, QueryAnswer line, @Nullable Supplier<ItemsetTable> wholeResult) {
  /** Returns whether every itemset of the result is available. */
  public boolean isComplete() {
    return wholeResult != null || line.itemsets().size() == line.itemsetCount();
  }
}
