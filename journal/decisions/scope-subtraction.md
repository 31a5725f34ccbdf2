# Subtracting scopes

## Problem

With `k` = `minDisclosedCount`, every count that an analyst saw was at least `k`. Still, four scopes (with and without one site,
with and without one day) gave the exact count of any frequent itemset in a single store day, and so the whole basket of a
one-basket day. Separately, `topK` with `include` began at a tenth of the item's true count. In a small scope that is
`minCount` 1, so it timed out exactly if the item was in a large basket. The check of a support in a date range had the same
flaw, because it learned the basket count from a query at 100%.

## Options

A *period* is a run of one site's days with at least `k` baskets. All options were judged by reasoning; only the last was built.

| Option | Outcome |
|---|---|
| Refuse scopes below `k` baskets | All four scopes are large. |
| A scope that names sites may not divide their periods; the chain is free | The chain minus a scope of all *other* sites divides no named site's period, and isolates the day. So do the per-site counts of `/v1/counts` in two chain scopes. |
| No scope may divide any site's period | Safe, but with hundreds of small stores nearly every date divides some period, so the chain loses date ranges. |
| Sites move the baskets of a small day to a neighbour | The answer for a date range is then not exact. |
| A date may divide periods only in a scope with *all* sites that it divides, and only if these are large enough together | Chosen |

## Why it holds

Write a date range as the difference of two prefixes, each ending at a boundary `b`. Let `D(b)` be the sites with a period
that `b` divides. A permitted scope has all of `D(b)` or none, so in any linear combination those sites share one coefficient
`c(b)`, while the other sites' coefficients are free.

- If every `c(b)` is 0, the coefficient of a basket is constant within its period. The combination covers whole periods.
- Otherwise take the first `b` with `c(b)` not 0, and the next permitted boundary `b'`. In each divided period the baskets
  before `b` and those from `b` to `b'` differ in their coefficients by `c(b)`, so one of the two parts is covered.
  `ScopeIsolation` permits `b` only if the smaller parts add up to `k`, and so selects the boundaries from the last one backward.

A site with fewer than `k` baskets has no period. Such sites, and if necessary the next smallest, act as one site.
`ScopeIsolationTest` checks the claim without the proof: for 1,000 random chains it computes the rank of all permitted scopes
with and without each set of store days below `k` baskets.

## Cost

The coordinator needs the baskets of each site and day. Heartbeats could carry them, at about 300 bytes each for ever. Instead
a `DateCountTask` runs beside the probe, and only for sites whose position has changed since the last one. A scoped request
of an analyst waits one more round trip. Sites outside the scope are asked only if the scope divides a period.

## What exact answers still allow

- Differences between itemsets: 12 baskets have {a} and 11 have {a, b}.
- Differences between cuts: before and after a small batch, before and after the nightly expiry of a small day, or a converged
  answer and the exact one after a site's return. Periods also move when days arrive and expire. Within a period of `k`
  baskets, equal counts show what all of them have.
- A tier polls a little below its threshold, so `k - 1` equal large baskets can slow a query down. The sizes of tiers are in
  the status and the metrics.
- Results that an administrator saves are checked for their threshold only.

The audit log is there because these remain: each of them needs many requests of one token.

## Under faults

The dates are only in the leader's memory, but the vectors are on every coordinator. `SecuredFailoverTest` showed the leak: an
administrator queries a forbidden date range, the small site goes off, the leader is killed, and the successor gives an analyst the exact
answer. The first version had assumed that a site without dates also has no counts.

| Remedy | Verdict |
|---|---|
| Refuse every dated scope with a site of unknown dates | With 1% of the sites off, each failover ends analysts' dated queries |
| Replicate the dates with the vectors | Still needs a rule for a vector that is newer than the dates, and a new record in the log |
| Refuse only if the answer has counts from beyond the known dates (chosen) | An answer carries the cut at which its sites were counted. It also refuses if a write arrived between the check and the site's last count. |

Rules of a restricted result count their subsets later, when the absent site may be back. For an approximate result with dates, that
repeats the check. Comparisons and substitutes mask their further counts in the same way as `/v1/counts`.

The failover test also found that a partial line in the audit log, as after a full disk, made the next request's line unreadable.
