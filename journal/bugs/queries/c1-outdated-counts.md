# C1: outdated or partial counts refused a query, or kept it from ending

Found by the independent test of 0.3.0, with five scripts.

| Script | Cause | Fix |
|---|---|---|
| `date_scope_query_loops_after_expiry`, `date_scope_watch_never_sends_snapshot` | The support of a build came from the basket count of a tier that had not seen an expiry. The build met the limit at a lower `minCount` than the query's, which refused nothing, so the same build followed. | A query with dates refreshes the tiers that size its build. After a failure it takes the basket count of the failed tier. |
| `date_scope_refusal_ignores_new_baskets` | The same stale count matched a remembered failure, and a refused query refreshed nothing. | The same refresh |
| `absent_site_makes_date_scope_too_large` | Without an absent site's baskets, `minSupport` gave a far lower `minCount`. | That refusal is withheld. The query waits for the site, and ends with `SITE_UNREACHABLE` if it stays away. A query with `stopWhenConverged` is still refused, because its converged answer is too large. |
| `refusal_outlasts_expiry_of_dense_batch` | A size curve counted as current while under 5% of the baskets had changed, but 70 baskets can hold 131,000 itemsets. | A curve records the expired baskets at its cut. It proves only the itemsets that exceed `minCount` by all that have expired since. |

Other users of a basket count were checked. Without dates it comes from the verified positions, which the query's probe makes current.
Remembered failures already ended with an expiry. Forks have the same fault: [C19](c19-fork-at-the-size-limit.md).

The first tests used a bundle of 12 items, and passed without the fix: its 4,095 itemsets were simply counted, so no step met a limit. They
now use 30 items.

Cost: a cold query with dates waits for one refresh before its build. After an expiry, a refusal may need a build where a curve gave it
at once.

Tests in `OutdatedCountsTest`, each seen to fail before: `dateRangeIsAnsweredAfterAnExpiry`, `dateRangeIsRefusedAfterAnExpiry`,
`refusalOfADateRangeEndsWithNewBaskets`, `dateRangeWaitsForTheBasketsOfAnAbsentSite` and `refusalEndsWithTheExpiryOfADenseBatch`.

## The checked property

`QueryTerminationTest.everyQueryGetsThePromisedLastLine` draws inserts, expiries, date ranges, site sets, levels and restrictions, and makes
one site at a time slow, paused or stopped. Each query must end within its timeout and 20 builds, in one of these ways:

- Exact. The history check verifies the rows and the cut.
- `RESULT_TOO_LARGE`, if an independent count of the current window exceeds the limit.
- With the faulty site in scope and named: `TIMEOUT` if it is slow, else `SITE_UNREACHABLE`.

The repeat of an exact query must stay exact under the fault, unless its tier grows in place. That exemption came from a seed whose first
answer was exact by chance, below the support of a bloated tier that was then rebuilt. The queries come one at a time, and no watch runs.

Without these fixes, 2 of the 24 default seeds failed. Larger runs found five more causes, which are in
[C5](c5-slow-site-with-backlog.md) and [C6](c6-blocked-exact-answers.md). Seeds 0 to 1,999 then passed.
With later timing, seeds 1,000 to 1,299 found [C46](c46-refusal-from-lagging-counts.md) and [C47](c47-most-sites-slow.md).
