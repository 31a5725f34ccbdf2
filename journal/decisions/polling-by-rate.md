# Growth beside a launch

## Problem

In 0.2.0 a launch that added 750 itemsets stalled a 600-site cluster. Adding 360 itemsets to the 0.005% tier took 14 s, and
25,000 to the deep one 127 s. A tier takes one step at a time, so a long step also delayed the urgent ones behind it.

## How much warning there is

At 150 times real time, 87,000 baskets arrive a second. An itemset in the share `s` of them has the count `87,000 s t` after `t`
seconds. It is invisible until sites exceed their quotas, at about 65% of the threshold, so the warning is about `0.3 t`.

| Tier | The item in 60% of the baskets reaches it after | Steps of 3 s keep ahead from |
|---|---|---|
| 0.002% | 1.7 s | 10 s |
| 0.005% | 4.3 s | 10 s |
| 0.05% | 43 s | The start |

So only the first ten seconds must block anybody, provided that steps are short and start in time. That ruled out nothing but made
the overlay (below) a gain for a few dozen queries of a day.

## What a run of the old rule showed

Three full-size sites, on a machine with a load of 90, so only the order of events counts:

- A step of 25 itemsets on the deep tier took 19 s to prepare. It was background work, and waited at the sites behind a forecast and a recount.
- The step's second request was background work too, although the site's refreshes of that tier waited for it.
- Any trigger polled the whole margin again: 23,279 itemsets, of which a few had moved.
- "New" meant a plan index above the tier's size when it was built. A new leader forgot that, and small tiers had no early polls.
- In a flash sale the old rule collected and sorted millions of joins once a second, only to find that they were too many. That
  was 56% of the leader's worker samples.

## Decision

| Change | Why |
|---|---|
| `ItemTrend` samples the supports of single items. A candidate is polled early if its rarest item's rate takes it to the threshold within 20 s. | It needs no stored state, and at the real rate it does nothing, because the margin is then fast enough |
| The search descends only below rising items, and stops at 50,000 itemsets | Work follows the change |
| A margin step polls the 1,000 highest joins, and doubles while the bound stays high | 1,000 itemsets cost a site 0.34 s, and 20,000 cost 2.2 s ([small-steps.md](small-steps.md)) |
| Short steps of a serving tier are cold work, and their second request has the class of the tier's refreshes | No priority inversion |

These were measured only together. With multiplied sites, the 90 s of the launch took 31 steps and polled 3,570 itemsets, against 30 and 10,409
in 0.2.0. The stage `counting` was 0 at the p99 and 0.87 s at most, in 773 queries. One run each.

## Wrong guess

That any rise is a rate. A bulk load that nearly doubled a window made an item "rise" by 73% of the threshold in a second, and
`BulkGrowthTest` counted the needless poll. A change of the window by more than a quarter now has no rate.

## Not built

| Design | Why not |
|---|---|
| One barrier for a serving tier | Without a preparation the site's refreshes wait for the scan, and a refusal after some sites have moved discards the tier |
| An overlay, in which a query counts the blocking candidates at its own cut | After the changes above, no query of that launch waited a second for growth. A frequent candidate also needs its supersets bounded, so it would be a second miner. It was not compared by measurement. |
| Rates of whole itemsets | They would catch a flash sale of existing items, whose steps read the whole window anyway |

A tier still holds its cut when a query has waited through two steps of the same level.
