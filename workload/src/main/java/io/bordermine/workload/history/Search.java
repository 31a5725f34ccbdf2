package io.bordermine.workload.history;

import io.bordermine.workload.oracle.BatchSource;
import io.bordermine.workload.oracle.Restriction;
import io.bordermine.workload.oracle.Scope;
import io.bordermine.workload.oracle.ScopedBatches;
import java.util.Map;

/** Everything except the cut and the threshold that determines the true result of an answer. */
record Search(Scope scope, Restriction restriction, long catalogVersion) {
  Search {
    catalogVersion = scope.level() == null ? 0 : catalogVersion;
  }

  static Search of(Query query, ReceivedAnswer answer) {
    return new Search(query.scope(), query.restriction(), answer.line().catalogVersion());
  }

  static Search of(Lookup lookup) {
    return new Search(lookup.scope(), Restriction.NONE, lookup.reply().catalogVersion());
  }

  ScopedBatches selectBatches(BatchSource source, History history) {
    return new ScopedBatches(
        source,
        scope,
        restriction,
        scope.level() == null ? Map.of() : history.getLevelValues(catalogVersion, scope.level()));
  }
}
