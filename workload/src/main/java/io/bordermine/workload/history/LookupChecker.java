package io.bordermine.workload.history;

import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Itemset;
import io.bordermine.workload.oracle.ItemsetCounter;
import io.bordermine.workload.oracle.Oracle;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Compares the replies to count requests of one scope with the true counts. */
record LookupChecker(BatchSource source, CheckReport report) {
  static List<Itemset> listItemsets(List<Lookup> lookups, BatchSource source) {
    return lookups.stream()
        .flatMap(lookup -> lookup.reply().counts().stream())
        .map(count -> encodeItemset(count, source))
        .distinct()
        .toList();
  }

  void checkLookups(List<Lookup> lookups, Oracle oracle) {
    ItemsetCounter counter = new ItemsetCounter(listItemsets(lookups, source));
    long[] counts = new long[counter.getItemsets().size()];
    Map<String, Long> previousCut = Map.of();
    for (Lookup lookup :
        lookups.stream().sorted(Comparator.comparingLong(Lookup::receivedNanos)).toList()) {
      oracle.addDifference(counter, previousCut, lookup.reply().cut(), counts);
      compareCounts(lookup, counter, counts);
      previousCut = lookup.reply().cut();
    }
  }

  void compareCounts(Lookup lookup, ItemsetCounter counter, long[] counts) {
    Lookup.Reply reply = lookup.reply();
    boolean exact = reply.laggingSites().isEmpty() && reply.unreachableSites().isEmpty();
    for (Lookup.Count count : reply.counts()) {
      long expected = counts[counter.findIndex(encodeItemset(count, source))];
      if (expected < count.lowerBound()
          || expected > count.upperBound()
          || (exact && count.lowerBound() != count.upperBound())) {
        report.addViolation(
            exact ? Rule.EXACTNESS : Rule.SOUND_BOUNDS,
            lookup.toAnswer().line(),
            count + " has the true count " + expected);
      }
    }
    report.addCheckedLookup();
  }

  private static Itemset encodeItemset(Lookup.Count count, BatchSource source) {
    return new Itemset(count.items().stream().mapToInt(source::getItemCode).distinct().toArray());
  }
}
