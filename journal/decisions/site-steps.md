# Steps, restarts and expiries at a site

## Problem

A query waits for the slowest of 600 sites. A rehearsal of the day with 30 sites had timeouts below 0.005% whenever a site returned, a
spare took over or a site was added, and growth by 100,000 itemsets at 0.005% took 28 s. In its 60 s of launch, `expansion` scans read
24.6 windows for each site, lookups 4.9 and suspects 1.0.

A CPU profile of the day with three full-size sites, both copies, had 238 s in the launch. Steps took about 60% of that, recounts a fifth,
refreshes and the standby's updates 11%, and suspects 4%.

Wrong guesses, from reading the code: that forks, `PreparedPlan.create`, `findPredecessor` and `getByteSize` make a small step expensive.
Pages were already shared on write. Of a step of 20 itemsets, 0.29 s, the window pass takes 93%, and all of those together 20 ms.

## Method

`TierBenchmark`: one site of 7.5M baskets, plans of 35,000, 1.5M and 7M itemsets, thread CPU time of one thread. The machine had a load
average of 40 to 190 on 32 cores, so differences below 25% are noise. "Before" has two runs and "after" one to three; the table has their
ranges. Each row is changed by one mechanism only. The replies had the same sizes in all runs, except those of the median refresh.

| Operation, ms | Before | After | Mechanism |
|---|---|---|---|
| 0.05% + 20 itemsets | 388-398 | 68-82 | Deeper tier |
| 0.005% + 20 | 284-289 | 42-43 | Deeper tier |
| 0.005% + 1,000 | 359-409 | 44-52 | Deeper tier |
| 0.005% + 300,000, with a lower quota | 4,320-4,764 | 628-668 | Deeper tier |
| 0.002% + 20 | 319-327 | 370-415 | None helps the deepest tier |
| Restart soon after growth, 0.005% (one run each) | 13,588 with the window's load | 215 | Checkpoints |
| The same, 0.002% | 12,353 | 1,024 | Checkpoints |
| Expiry with a forecast, 0.005% | 623-807 | 263-264 | Prepared expiry |
| The same, 0.002% | 1,630-2,221 | 802-926 | Prepared expiry |
| Its forecast, in the background, 0.002% | 749-1,208 | 1,696-1,730 | The price of that |
| Refresh, 0.005% | 43-45 | 33-38 | Prefetch |
| Refresh, 0.002% | 88-92 | 61-73 | Prefetch |

## Steps from a deeper tier

What a shallow tier adds, the deepest tier has tracked and expanded long ago. Its implicit candidates are at most its quota, about 90, and
the 0.005% tier keeps only candidates above 122. So a step can copy counts instead of scanning. The tiers may number late items differently,
so items are mapped by name. Whatever the deeper tier lacks, such as the itemsets of a flash sale, is scanned as before.

| Option | Decision |
|---|---|
| Look up each new join | Rejected by estimate: 30M lookups for 100,000 expansions |
| Visit the deeper tier's rows under each extended prefix | Chosen |
| Move the deeper tier's fork to the request's position | Rejected: 60 ms a batch and a copy of all pages. The step is taken at the deeper tier's position instead. |
| Use the deeper tier only if it is idle | Rejected: one of 600 sites is always in a refresh |
| Wait for it as long as the scan would take | Built first. That is 18 s for a large step, and a flash sale does keep the deep tier busy for so long. The limit became 1 s, and then 250 ms. |

The existing property test found a planted bug here in 1 of 200 seeds. A second scenario, with two tiers of one scope, finds it in 23, and
a second planted bug in 33.

## Checkpoints

A checkpoint was named by its plan version and written 30 s after that version appeared. Writing one deleted those of all replaced versions,
of other tiers too. So a growing tier had none, and the rehearsal stopped its first sites 20 s after count-ahead.

There is now one file for each tier. A plan knows the versions that it was built from, and the file has the few fields that distinguish its
plan from a prefix of any successor. Keeping the intermediate plans while a chain is decoded was the alternative; it races with the other
copies of a process. Writing the deep tier costs 0.3 to 0.5 s, at most every 30 s unless the plan grows by a 32nd.

## Prepared expiry

The forecast now also counts the explicit candidates, and the copy keeps both tables, 25 MB for three tiers. Of the remaining 0.8 s, the
explicit candidates take 40%. Building the vector of tracked counts only to subtract the forecast from it takes another 40%, and could go.
The standby has no forecast and still counts the day.

Failed: omitting an expiry's implicit candidates up to an eighth of the quota. The deep expiry took 2,344 ms against 2,325.

## Suspects

A new item's candidates pass the quota with every batch, and need only the newest segments. But the scan also took all other urgent suspects,
and one of those made it read the window. It now selects segments for the suspects that force it, and adds only those that these segments
cover. The others get a background scan, which at a copy with requests no longer waits for a quiet period. A unit test shows both;
the gain in latency is not measured by itself.

## Scheduling

A step was ordered by its plan's size, and every scoped query and lookup waited for all warm scans. Tasks are now ordered by the itemsets that
they scan, short cold ones compete with warm ones, and standbys have the lowest class. Unit tests show the orders; their own gain is not measured.

The first version estimated a step's size before it started. When a flash sale had discarded the bounds, a "small" step became a recount of
15 s that nothing could overtake. We noticed it when a growth at 0.005% took 74 s in a run at a load average of 190, which proves little, but
led us back to the code. A step is now two tasks: one moves the counts and copies what is known, and the other has the size of what remains.

## All changes together, in real processes

`replay --workload launch` with two sites of 7.5M baskets, seed 91, two site processes with four threads a pool, on an idle machine. Only
`site/border` and `counting` differ. Three alternating runs each; they were stopped before the report, so only the leader's log remains,
and no answer was checked. With two sites, the flash sale makes about 200,000 itemsets frequent that no tier has.

| The leader's time, s | Before | After |
|---|---|---|
| Building 0.005% | 9.9-12.2 | 9.1-10.0 |
| Building the deep tier, 4.2M itemsets | 16.1-18.1 | 14.8-15.4 |
| Growth of 0.005% by 370 itemsets, beside one of the deep tier | 0.22-0.29 | 0.45-0.60 |
| Growth of 0.005% by the sale's itemsets (two runs before) | 15.1-15.5 | 21.6-24.1 |

**The last two rows are regressions.** Two causes are likely, and neither is confirmed. When both tiers take a step of the same size, the
smaller tier no longer overtakes the larger. And each step waits up to 1 s for a deep tier that is recounting the sale.
A step's size is now a share of its plan, and the wait is at most 250 ms. Three alternating runs of that change were inconclusive.
The sale's growths took 22.0 and 13.5 s in all before it, and 12.1 and 13.0 s after; the third runs timed out before the sale's growth ended. The time from
the first to the last of them did not change (24 to 28 s). The small step took 93 to 139 ms before and 107 to 224 ms after, with no deep step beside it.

## Left

- A step of the deepest tier still reads the whole window at both copies: 0.3 s, and 0.1 ms for each itemset.
- An added site and a new spare count every tier from nothing, about 22 s for 7.5M baskets. The copies of a site share no scan; sending a
  checkpoint to the standby would halve count-ahead's CPU time.
- A support that falls by an eighth still causes a background recount, which a deeper tier could also serve. For a shrinking window, see
  [repeated-counting.md](repeated-counting.md).
