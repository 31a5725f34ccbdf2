# W2: an interrupted and renamed load counted twice

**Found** by the independent test of 0.3.0. With the replica paused, `ingest day.dat` was terminated, and `day.dat.gz` was loaded while the replica returned: 600 baskets for 300.

**Cause.** The first write was in the primary's log but not committed, so the second command's listing lacked it. The check after the load looked only at its own source.

**Fix.** A listing must not show an uncommitted write, so no client can solve this. The [condition on inserts](w20-concurrent-loads.md) is checked against the
whole log, committed or not. Its refusal is withheld until that is committed, so the next listing has the batch. If the first write is still on the network instead, its own
condition fails. The check after the load is gone.

**Other places.** Undated and spread receipts are planned from a listing too, and carry the same condition.

**Tests.** `IngestCommandTest.loadThatAnotherHasOvertakenIsComparedAgain` has the same order of events: a write that the listing lacks precedes the command's own. The
[model test](../../decisions/loading-model-test.md) kills commands.
