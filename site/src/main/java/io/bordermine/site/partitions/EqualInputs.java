package io.bordermine.site.partitions;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Refuses baskets without ids that the site has, as a whole, under another date or name. See
 * journal/decisions/equal-inputs.md.
 */
record EqualInputs(PartitionLog log, Load load, List<Partition> partitions) {
  /** Fewer baskets may be equal by chance. */
  private static final int MIN_BASKET_COUNT = 20;

  /** Baskets that a load may repeat. {@code holder} continues "the same baskets" in a message. */
  private record Candidate(Content content, String holder) {}

  /** Throws, or changes the action of each input whose hash must decide to {@code COMPARE}. */
  void checkInputs(NavigableMap<Integer, Content> inputs, Map<Integer, LoadAction> actions) {
    if (load.idFields().isStated()
        || load.statesAdditional()
        || !actions.containsValue(LoadAction.WRITE)) {
      return;
    }
    List<Candidate> candidates = listStoredCandidates();
    List<Integer> days =
        inputs.keySet().stream().filter(day -> actions.get(day) == LoadAction.WRITE).toList();
    for (int day : days) {
      Content input = requireNonNull(inputs.get(day));
      List<Candidate> others = new ArrayList<>(candidates);
      if (load.operation() == Load.Operation.CREATE) {
        // Each date is its own commit, so the first would be stored when the second is refused.
        days.stream()
            .filter(other -> other != day)
            .map(other ->
                new Candidate(
                    requireNonNull(inputs.get(other)),
                    "in the input for " + DayRange.formatDay(other)))
            .forEach(others::add);
      }
      if (needsHash(day, input, others)) {
        actions.put(day, LoadAction.COMPARE);
      }
    }
    if (inputs.size() > 1 && load.operation() != Load.Operation.CREATE) {
      Content total =
          inputs.values().stream().allMatch(input -> input.contentHash() != null)
              ? inputs.values().stream().reduce(Content.EMPTY, Content::add)
              : new Content(
                  inputs.values().stream().mapToLong(Content::basketCount).sum(), null, 0);
      if (needsHash(inputs.firstKey(), total, candidates)) {
        days.forEach(day -> actions.put(day, LoadAction.COMPARE));
      }
    }
  }

  /** Throws if {@code input} equals a candidate. */
  private boolean needsHash(int epochDay, Content input, List<Candidate> candidates) {
    if (input.basketCount() < MIN_BASKET_COUNT) {
      return false;
    }
    for (Candidate candidate : candidates) {
      if (input.mayEqual(candidate.content.withoutIds())) {
        if (!input.isKnown()) {
          return true;
        }
        throw log.createConflict(
            epochDay,
            "would count the input twice: the same %d baskets are %s; correct --date or --source, expire those, or pass --additional (additional=true) if they are other sales"
                .formatted(input.basketCount(), candidate.holder));
      }
    }
    return false;
  }

  private List<Candidate> listStoredCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    SortedMap<String, Content> sourceTotals = new TreeMap<>();
    DayRange range = load.range();
    for (Partition partition : partitions) {
      if (partition.basketCount == 0 || (range != null && range.containsDay(partition.epochDay))) {
        continue;
      }
      String date = DayRange.formatDay(partition.epochDay);
      partition.sources.forEach((source, state) -> {
        if (state.content != null && !state.superseded) {
          candidates.add(new Candidate(state.content, "in source " + source + " of " + date));
          sourceTotals.merge(source, state.content, Content::add);
        }
      });
      partition.namedContents.forEach((batchId, content) ->
          candidates.add(new Candidate(content, "in batch " + batchId + " of " + date)));
      if (partition.snapshot.content != null) {
        candidates.add(new Candidate(partition.snapshot.content, "stored for " + date));
      }
      candidates.add(new Candidate(partition.activeContent, "stored for " + date));
    }
    sourceTotals.forEach(
        (source, content) -> candidates.add(new Candidate(content, "in source " + source)));
    return candidates;
  }
}
