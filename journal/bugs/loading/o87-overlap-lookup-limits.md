# O87: three faults around refusals of overlaps

**Found by** the independent test of the [lookup of overlaps](../../decisions/overlap-lookup.md).

| How it showed | Cause | Fix |
|---|---|---|
| Sites with a heap of 96 MB refused a second file of 250,000 baskets with `LIMIT_EXCEEDED` | A lookup had 3.2 MB, and a site accepts 1/32 of its heap | `OverlapCheck` sends 50,000 hashes instead of 200,000 |
| A refusal of several files advised `--source` | That option takes one path | The advice says that it is for one file or directory |
| With one site paused for 9 s, its refusal came after the other site had inserted | A site that misses the 5 s is compared by itself, for every kind of refusal | Open |

**Why the third stays open.** The other sites must either wait for a site that is down, or insert before its answer is known. Waiting would bring back [O26](o26-down-site-delays-loads.md).
Expiring their batches afterwards cannot undo a replacement, or an answer that has counted them. Each of them has made its own comparison before it inserts.

**Cost.** A large input makes the site read each compared batch four times as often; not timed.

**Tests.** `PartialOverlapTest.lookupFitsTheBodyLimitOfASmallHeap` and `replacementByAnEditedFileOfAnotherDateIsRefused`. Expected to fail: `refusalByALateSiteInsertsNothing`.
