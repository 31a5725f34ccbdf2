package io.bordermine.systemtests.loading.drivers;

import io.bordermine.systemtests.loading.model.Counts;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an interface has reported: the counts of each site, or the message of a refusal. */
public record Outcome(Map<String, Counts> counts, @Nullable String refusal) {
  static Outcome ofCounts(Map<String, Counts> counts) {
    return new Outcome(counts, null);
  }

  static Outcome ofRefusal(String message) {
    return new Outcome(Map.of(), message);
  }

  @Override
  public String toString() {
    return refusal == null ? counts.toString() : "refused: " + refusal.strip();
  }
}
