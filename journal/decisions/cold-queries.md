# Cold queries

## Problem

Scoped and deep queries are 7% of the day, and a first scoped one took 5 to 15 s at 600 sites. Some queries never ended: a refused step or a
discarded tier was tried again unchanged. All times here are single runs on a machine with a load of 40 to 70 on 32 cores, unless noted.

## Queries that never ended

| Cause | Fix | Result |
|---|---|---|
| Predicted supersets doubled the step that a refusal had halved | Shrink the planned step | Ends, but only by counting up to the limit |
| Dense windows were counted level by level up to the limit | `SizeBounds`: if `k` children of an itemset lose at most its slack together, `2^k` itemsets are frequent | 300 baskets: `topK` that tries `minCount` 1 in 3.8 s, instead of a timeout; the next refusal at once |
| Restricted spaces had no size curve | Count their itemsets in an unrestricted tier | 0.3 s instead of 11 to 42 s; suggestions of 14 to 43 instead of 44,400 |
| The same unreadable parent was forked again | `BuildHistory`: each defect changes the strategy | 1 discarded tier instead of 1,045 |
| A support was capped at 1, so `minCount` 18 on 17 equal baskets built the failing tier of 17 for ever | Supports up to 1.25 | Found by `QueryTerminationTest` |
| A query waited for statistics that an absent site without a vector keeps outdated | Wait only for a backlog | Our own regression; found by the outage simulation |

Of 250 seeds of the property test, 3 got a suggestion over four times too high. The upper bound behind it gives an uncounted itemset all
combinations of its siblings, which is loose for sparse baskets with a few long ones.

| Option | Decision |
|---|---|
| Count the cliques of the frequent pairs | Rejected by estimate: the 20 most popular items of those seeds form one clique |
| Estimate supersets by independence | Rejected: it underestimates repeated long baskets among sparse ones, and the suggestion would not fit |
| **Count toward half of the suggestion**, while it is over twice the highest threshold that is proven too large and the plan is below 20,000 itemsets | Kept. 500 seeds pass within the same limit of 40 steps. |

After other changes, seed 189 failed in another way. A date range's predicted plan proved the excess at a count of 32, but was complete only from 239 on, which the
policy suggested. It now leaves such a refusal to a build.

## Words and categories with `topK`

With few matches, the search lowered the threshold of all itemsets for 12 to 47 s and then failed at the size limit.

| Option | Decision |
|---|---|
| One `include` query for each matching item | Rejected: a category has hundreds |
| Give the matching items the highest ids, and expand only their subtrees | Rejected: an item that arrives later breaks that order |
| **Count only the baskets that have an item of each word and category** | Kept. Matching itemsets get their true counts. The others get partial ones, which the result's own filter drops, so a snapshot need not hide them. |

A group lists the catalog's matches and also carries its word, because only the sites know the codes that the catalog lacks. An absent site adds
at most its highest count of a group's item. That bound does not hold for the other itemsets, so a stream drops them before it intersects two answers.
Rules ask the sites for their subsets, as with `include`.

## No tierless protocol

The design proposed distributed top-k for one item's partners, and a matrix for category pairs. We did not build them. Each would need its own
handling of absent and slow sites, approximate answers and repeats, which a tier has. The cost of a tier was its round trips: two for each level, and
one tier for each threshold of a search. So we removed those:

| Change | Gain |
|---|---|
| Predict the plan from a warm tier (`TemplatePrediction`) | One scan and usually one small repair, instead of a sketch, a sample or a scan for each level |
| Small steps of a build skip the preparation | One round trip a step instead of two |
| No margin while a scoped query waits | The repair of two sites fell from 12,859 itemsets to 5,700, and a week's from 4,083 to 86 |
| The first threshold of `topK` comes from the warm tiers | One tier, and no count request |
| Cache a catalog's codes for each revision of the dictionary | They were 79% of the sites' CPU time on 457 small stores, and each refresh paid them too |

On 16 sites with 24M baskets and emulated links, where a warm query takes 0.14 s:

| First query | Steps | Wait, s |
|---|---|---|
| Two sites | 1 or 2 | 0.33, 0.35 |
| A week | 2 | 1.2, 1.3 |
| Category pairs | 2 | 2.4, 2.7. The first delta has 283 KB, most of it the catalog, which takes 1.1 s on the slowest link. |
| Top 20 partners of the item of rank 6,000; 600; 50 | 1 to 3; 2; 0 | 0.5 to 0.8; 0.6 to 0.7; 0.15 |

A repeat takes as long as a warm query. With 600 multiplied sites, before the first three of the wrong guesses below were fixed, the first week took 2.4 s and the first
category pairs 4.9 s.

## Wrong guesses

- **A warm tier is always the cheapest answer.** A rare item's top 20 lay within the deep tier. At 600 sites it took 1.8 to 3.3 s each time, for that
  tier's refresh over slow links and for storing 3M rows. It now has its own tier. That lacks an absent site's vector, so the site could add its
  whole window to each count; `AbsentItemBounds` limits that to its count of the item. Borrowing the vector would store a 1.6M plan with each such tier.
- **Scoped tiers should refresh only on demand.** A repeat then took 1 to 1.9 s at 600 sites and 150 commits a second. The five most recently repeated
  now follow the commits.
- **A refusal is quick once the policy knows it.** A mistyped threshold took 8.7 s, because its first approximate answer stored the whole deep tier.
- **The lowest exponent of three octaves is a safe extrapolation.** It is too low to be useful on categories, whose growth accelerates: the Complete
  Journey has 16,878, 109,153, 748,442 and 2.66M itemsets at 0.5, 0.25, 0.125 and 0.08%. We use three half octaves, and an error that grows with the
  distance. With a first stage, 0.05% is refused after 16 s instead of timing out; `mine` takes 6 s.
- **A plan that doubles is bloated.** An absent site's widths doubled it, and it was rebuilt seconds after its build. Rebuilds now have a budget of time.
- **Any tier of up to 200,000 itemsets can replace the usual one.** Lowering analysts then made the usual query read four times the plan. The limit is now 50,000, or
  2.5 times its size. Forty analysts who abandon cold queries still raise its p99 from 0.034 to 0.22 s, at a machine load of 160. The slow queries stall for about 200 ms in
  every stage alike, which suggests collection pauses of the coordinator; we did not confirm that.

## Tiny sites

60 sites of 33,000 baskets in two processes of 3.5 GB, 0.005% after 0.05%. The waits are not comparable, because the load varied.

| Version | Steps | CPU, s | MB | Plan |
|---|---|---|---|---|
| Before; five steps were refused | 15 | 295, 296 | 99 | 0.92M |
| Resize refused steps by 4 instead of 2, and omit the margin | 11 | 234, 246 | 97 | 0.90M |
| Also a quota of 1 at every site, taken from the larger ones | 9 | 206 | 73 | 1.25M |

[small-steps.md](small-steps.md) rejected a quota of 1 on top of the others, which doubled the plan. The target, a quarter of 0.1.0's time, is far away: the sites keep
every candidate's count whatever their quota is, and their profile is flat.

## Not built

- Reading a region's new counts from the deep tier's counters at the site. It would save the scan of its repair step, about 1 s at a full-size site.
- Sending a catalog once, and naming it by its digest afterwards.

[cold-limits.md](../measurements/cold-limits.md) has the later measurements, and the limits of each target.
