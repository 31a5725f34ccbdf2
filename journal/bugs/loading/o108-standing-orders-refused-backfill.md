# O108: eight standing orders refused a dated backfill

**Found by** the independent test of the fix of [W92](w92-python-dated-reload.md), which caused it. No release has it.

**How it showed.** Each day had 300 unique receipts and 8 standing orders with constant ids, and a later date had the dated batch `till-77`. `ingest` and Python refused an earlier day, and `ingest` advised expiring that batch.

**Cause.** Another client's batch is only possibly undated, but got the rule for a known undated one: 8 different equal receipts, if they outnumber the changed ones. Unmatched ids did not count.

**Fix.** The equal receipts must also be more than half of the input date's compared receipts, or of the other client's batch. A lookup names no batch, so the date's smallest such batch with at least 8 receipts is used.
A date with an undated or an earlier release's batch of `ingest` keeps its rule.

**Not chosen.** The sum or the largest of the date's batches: an unrelated batch would hide an undated part of the input, which would count twice.

**Limit.** The refusal remains beside a possibly undated batch of at least 8 receipts and fewer than twice the standing orders, and [beside several smaller ones](w124-small-undated-batches.md). `--additional` loads the input.

**Cost.** No further request. Another client's undated receipts count twice if they are at most half of both sides, as before the fix of W92.

**Tests.** `ArrivalDateTest.standingOrdersDoNotRefuseABackfill` and `partialReloadOfUndatedReceiptsIsRefused`, and their equivalents in Python's `test_arrival_dates.py`.
Expected to fail: `ArrivalDateTest.standingOrdersBesideASmallBatchDoNotRefuseABackfill`.
