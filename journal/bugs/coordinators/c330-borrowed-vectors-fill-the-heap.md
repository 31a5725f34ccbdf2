# C330: a new tier beside many unreachable sites filled the leader's heap

**Found** in two multiplied days of 600 sites, in which the sites connected a few seconds after the restarted leader had restored its tiers.

**How it showed.** In both, the leader lost its term to collection pauses about 22 s after the restore, and then ended with `OutOfMemoryError` in a heap of 16 GiB. No query had needed a new tier.

**Cause.** Its profile showed the decoding of borrowed vectors. The 0.05% tier was due for a rebuild, which started while no site was reachable. Four decisions added up:

| Decision | Effect | Fix |
|---|---|---|
| A background build ignored whether any site could count | It borrowed 600 vectors that were obsolete seconds later | None starts while most sites are unreachable |
| A tier borrows the vector with the narrowest bounds | That is the deep tier's, with 9M itemsets | If those do not all fit the budget, it borrows none deeper than the smallest tier that covers its support |
| The budget for decoded vectors used the size of the borrowing tier, which was 1 | All were kept | It uses each vector's own size. A follower's budget had the same fault. |
| A discarded tier went on decoding | The heap filled after the term had ended | The next vector is not started |

The third is the cause of the crash, and could have met any rebuild or first rung in an outage of a quarter of the sites. With that fix alone, each step would decode again whatever does not fit, which the second avoids.

With the fix, the next start from the same data kept its leader, and rebuilt the tier in 13 s (one run).

**What remains.** If only a deep tier covers the new one, each step decodes again the vectors beyond the budget, at about 0.15 CPU seconds each. That costs time, and no heap.

**Tests.** `WideOutageTest`. Three of its four cases failed before the fix. The fourth passed, because everything was kept, and guards the choice of the source. No test covers the last row.
