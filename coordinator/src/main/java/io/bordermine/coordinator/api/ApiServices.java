package io.bordermine.coordinator.api;

import io.bordermine.coordinator.QueryEngine;
import io.bordermine.coordinator.results.ResultStore;
import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;

/** What the endpoints of one coordinator share. */
record ApiServices(
    QueryEngine engine,
    ResultStore results,
    ResultWorkspace workspace,
    DisclosurePolicy disclosure,
    ScopeResolver scopes) {
  /** Leases a result that the current request has just stored. */
  ResultStore.Lease leaseNewResult(String resultId) {
    ResultStore.Lease lease = results.findResult(resultId);
    if (lease == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE, "the result expired while the coordinator was paused");
    }
    return lease;
  }
}
