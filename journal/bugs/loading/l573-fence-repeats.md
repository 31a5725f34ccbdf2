# L573, C574: fences missed repeats, and refused too much

**Found by** the independent test of the fixes of loading. C574 was a regression of [the fences](../../decisions/write-fences.md), and no release had it.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| L573 | A late expiry or overwrite undid a rerun of `ingest --batch-id`, and a late correction undid a till's second void | The write queue answered a known batch id without an event, and a void counted only if its reply had a count | Both are recorded; any request with a void is a confirmation |
| C574 | A till that resent one receipt every 2 s made a slow `ingest --replace` of other receipts fail | Any skipped receipt of the date refused an upsert | Only other items for one of the upsert's own receipts do |

**Cost.** Up to about 4 MiB of heap on each primary. If more than 262,144 lines are confirmed during one request, the date decides again.

**Left.** An upsert was still accepted after a later expiry of a till's batch with that receipt: [L778](l772-uncertain-order.md).

**Tests.** Three cases of `FenceTest`, which failed before the fix. `LateRequestModelTest` always repeated the abandoned command, which made the fence stale by itself; each seed now ends with a command that nobody repeats, and that
arrives after a repeated batch id. With the earlier site, 6 of 6 seeds fail; now 15 pass. Only `FenceTest` has C574 and the second void, because that model has no request that is slow and still awaited.
