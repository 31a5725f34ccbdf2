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

## Decoding during a replay

The first fix failed once in a run of the whole suite on 32 cores: a start with 100 MB ran out of heap. Two stored tiers race for the limit of
75 MiB. Usually the one of 153,000 itemsets wins, and the one of 743,000 is refused at its plan. That time the large one won. Its plan passed at
71 MiB, and the next check came only after a vector had been decoded. The workers decoded all 12 vectors at once, and nothing counted that memory.

More threads alone did not reproduce it (2 runs). A log with one large tier, of 773,000 itemsets, did at the first attempt, and is now a test.

| Cause | Fix |
|---|---|
| The sums' arrays took the tier over the limit, but vectors were still decoded for it | The size is checked before each record or vector is decoded |
| Each tier decoded one vector for each worker | All tiers share a `DecodingQueue`, whose tasks take at most half of what the tiers leave of the limit. A larger task runs alone. |
| The last quarter of a small heap is less than an idle process and one vector need. With only the fixes above, a start with 150 MB had 125 MB live. | The limit leaves at least 64 MiB, which changes it only for heaps below 256 MiB |

With 32 workers, the test starts on that log with eight heaps from 100 to 200 MB, and the largest restore the tier. A task's size is an estimate from
the arrays that it allocates. With a nearly full limit the replay is serial, and a small tier waits for the queued vectors of a large one.

## Encoding a checkpoint

`CoordinatorHeapTest` then failed on a machine three times slower, and its output was lost (C260). On two cores it passed, with no sign of trouble in the logs.
A collector's log showed the margin: with a heap of 180 MB, the restored tier had 103 MB live, and for the next four seconds up to 176 MB. The test killed the coordinator as soon as its
query was answered, which on a fast machine is before that peak. With 8 to 25 s before the kill, heaps of 175, 176 and 178 MB all ended with `OutOfMemoryError`.
That this was the lost failure is an inference; no run with the test's own 180 MB failed here.

The restored tier had no checkpoint, so one was written at once. It copied all totals three times, and encoded the excesses in parts of 2²⁰ entries, at about 60 bytes each. That is 70 MB whatever the heap,
and more than the 64 MiB that the limit leaves for everything else.

| Option | Verdict |
|---|---|
| Add it to the tier's estimate | Refuses tiers for memory that is needed for two seconds |
| A fixed small part | A tier of 100M excesses would have 3,000 records |
| Totals and excesses in parts of a 64th of the tier, and at least 32,768 entries | Chosen. The transient memory is about a byte for each entry. |

| Heap, MB | Largest heap after a full collection, before | After |
|---|---|---|
| 174 | | 126 |
| 175 | Out of memory | |
| 176 | Out of memory | 113 |
| 178 | Out of memory | 135 |
| 180 | 176, 160, 177 | 96, 131 |

Wrong guesses: that the kill had cut the reply log before the tier was stored, and that the client's 20 s of retries had run out. `CountSumsTest` bounds the parts without any timing, and the system test now also starts with 176 MB.

## Rejected

| Option | Why |
|---|---|
| Divide the free memory among the sites as their limit of excesses | Sites mostly name the same candidates, so 600 of them would be refused far too early |
| Refuse at the first overflow | A predicted step can overshoot where careful ones fit. The existing three attempts cover that. |
| Reserve the decoded vectors as part of the tier | A follower would refuse tiers that fit, and which ones would depend on its core count |
| Catch `OutOfMemoryError` | Any thread may get it, and the JVM is told to exit |
| Delete the reply log after a crash | It has the only vectors of absent sites |

## The guarantee

The sizes are estimates, and one vector is decoded whatever its size, so nothing proves that a start succeeds. A file counts the starts in a row that
ended during their replay, and each from the second on divides the limit by 4. The limit thus reaches a value that fits. A process that is
killed repeatedly while it loads only loses tiers that can be counted again.
