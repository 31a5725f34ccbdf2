package io.bordermine.coordinator.api.disclosure;

import io.bordermine.coordinator.Answer;
import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.engine.counts.CutChanges;
import io.bordermine.coordinator.engine.counts.TierSnapshot;
import io.bordermine.core.Cut;
import io.bordermine.core.Threshold;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Takes the counts of the {@link SitePools} out of a converged answer that has only a part of one.
 * A sum cannot be undone, so it queries the other sites again.
 *
 * @param runQuery returns the last answer of a query
 */
public record AnswerFilter(Permit permit, Function<QueryEngine.Query, Answer> runQuery) {
  /** Returns {@code answer}, or one with wider bounds at its cut. */
  public Answer withholdSites(QueryEngine.Query query, Answer answer) {
    Set<String> withheld = new TreeSet<>();
    Answer shown = answer;
    // Another site may go off during the second query.
    while (withheld.addAll(permit.selectWithheldSites(shown))) {
      Cut remaining = WithheldCounts.removeSites(answer.cut(), withheld);
      shown =
          WithheldCounts.widenAnswer(
              answer,
              remaining.getBasketCount() == 0
                  ? null
                  : runQuery.apply(createQuery(query, answer, remaining)),
              withheld,
              query.threshold(),
              answer.getBasketCountBounds(query.scope()));
    }
    return shown;
  }

  /** Its threshold is lower by what the withheld sites may add, within the engine's allowance. */
  private QueryEngine.Query createQuery(QueryEngine.Query query, Answer answer, Cut remaining) {
    long allowance =
        Math.min(
            CutChanges.between(remaining, answer.cut()).inserted(),
            TierSnapshot.computeAllowance(answer.minCount()));
    return new QueryEngine.Query(
        permit.raiseThreshold(new Threshold.MinCount(Math.max(1, answer.minCount() - allowance))),
        query.allowLag(),
        query.timeout(),
        /* exactOnly= */ true,
        /* stopWhenConverged= */ true,
        new QueryEngine.Scope(
            Set.copyOf(remaining.positions().keySet()), query.scope().baskets(), true),
        query.restriction(),
        query.expectsFewRows(),
        /* masksSmallCounts= */ true);
  }
}
