# Heap limits for a step and for the replay of stored tiers

## Problem

A coordinator with 600 MB ended with a full heap on a query for a count of 1, and again at each restart (C59). It had been seen once.

Three attempts to reproduce it with 5 sites and 300 to 1,000 items failed: such data is dense, so the bound on the result refuses it early.
It takes many sites with sparse baskets, each of which names candidates of its own. With 12 sites of 3,000 baskets over 8,000 items, and a tier
of 268,000 itemsets, release 0.4.0 ran out of heap.

| Cause | Fix |
|---|---|
| A step reserves 100 bytes for each itemset, but nothing for the excesses. Each site may name 4M, and their sum was checked only before the next step. | The sums check their size after every 512 excesses, and the tier is discarded at its limit |
| The planner collected all joins in a hash map before it checked whether they fit | It collects at most as many as could be tracked, and counts the rest |
| A start, and each follower, replayed whatever the log held, even from a run with a larger heap | All replayed tiers share a limit, which is checked before each plan version and during the additions |

The same query now gets `RESULT_TOO_LARGE` after 25 s and three attempts, on a shared machine, and the existing tier stays.

## Rejected

| Option | Why |
|---|---|
| Divide the free memory among the sites as their limit of excesses | Sites mostly name the same candidates, so 600 of them would be refused far too early |
| Refuse at the first overflow | A predicted step can overshoot where careful ones fit. The existing three attempts cover that. |
| Catch `OutOfMemoryError` | Any thread may get it, and the JVM is told to exit |
| Delete the reply log after a crash | It has the only vectors of absent sites |

## The guarantee

The sizes omit transient memory, such as a decoded vector, so no estimate proves that a start succeeds. A file counts the starts in a row that
ended during their replay, and each from the second on divides the limit by 4. The limit thus reaches a value that fits. A process that is
killed repeatedly while it loads only loses tiers that can be counted again.
