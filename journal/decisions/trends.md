# Counts by group, and trends

## Problem

A rule week by week took 13 count requests, each at its own cut, and each a scan of its dates.

## Options

Only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| Where the groups are counted | One request for each group; tiers with counts by day; one scan that the site divides | The scan. A tier by day would multiply its memory by 90 for a rare question. |
| What a site sends | Its counts by day, which the coordinator adds to weeks; the final groups | The final groups. By day, 1,000 itemsets at 600 sites are 54 million counts. The coordinator keeps only the sums, and adds a site once although both copies may answer. |
| A tag with many values | One filtered scan for each value; one pass that copies each basket to its value's segment | The copy, a date at a time, so the extra memory is one date |
| Where the measures are computed | In each client; once | `Trend` in `core`. `/v1/trends` serves Python and the console. `trend` and `mine` call it themselves, and so have every output format. |

## An absent site

Its stored vector bounds its total, but says nothing about groups, so each group's upper bound rises by that total. One absent site of 600 thus
widens a day of 90 by about 15%. That is sound and marked; a scope without that site is exact.

## Disclosure

Each group is a scope. Refusing the request if any group would be refused was the first plan, but one small store day would then end every daily trend.
Instead the groups on both sides of a forbidden boundary, and the values of a [tie](tags.md#disclosure), form one pool, as small sites do in a count: each
shows only the interval from 0 to their sum. `ScopeIsolationTest` includes the shown groups and the pool in its rank check.

Small counts of an itemset are masked across the groups as they are across the sites. Each of the two masks may widen its own total, which the other would
give away, so in that case every group shows only the interval up to the total.

## Measurements

The site of [the tags' measurements](tags.md#measurements): 7.5M baskets on one core. Six trends of each kind, in two runs; R18 asks for 2 s.

| Groups | Wall time, s |
|---|---|
| 91 days | 0.29 to 0.57 |
| 14 weeks | 0.22 to 0.41 |
| 4 segments | 0.52 to 1.35 |
| 24 hours | 0.75 to 1.31 |

On Complete Journey, 1,092 rows of all six groupings equal pandas, with SciPy's p-values to six digits. With a site killed, 389 rows contain the true values.
