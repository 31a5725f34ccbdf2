# Plan versions, scopes and scheduling at a site

## Problem

A tier became a chain of plan versions with changing quotas, and a copy now holds three tiers of about 35,000, 1.5M and 7M
itemsets beside scoped ones. The old design copied a plan and its counts for each step, tied a scan to its request, restarted
a preempted scan, and ran all short refreshes in one FIFO queue.

## Method

`TierBenchmark` drives one site of 7.5M baskets on one thread, through the protocol. Its plans are the top itemsets of a
sample of the chain, all expanded. Times are thread CPU time from single runs on a shared machine. The same build varied by
up to 60% with the load, so the table gives the range of three runs.

| Task | CPU | Request | Reply |
|---|---|---|---|
| Build 35,000; fork 1.5M; fork 7M | 3.4-5.2; 4.8-7.9; 10.5-14.6 s | 33; 482; 1,542 KB | 58; 1,735; 5,528 KB |
| Refresh of one batch, each tier | 9-14; 35-54; 72-113 ms | | 5; 35; 75 KB |
| 20 more itemsets, any tier | 0.20-0.46 s | 130 bytes | 65 bytes |
| 1.5M, quota lower by 10% | 0.10-0.16 s | 46 bytes | 267 KB |
| 1.5M + 300,000, quota lower by 11% | 3.7-6.8 s | 189 KB | 587 KB |
| A day's expiry, each tier | 0.05-0.10; 0.8-0.9; 2.1-2.5 s | | 32; 882; 2,413 KB |
| The same after a forecast | 0.04-0.07; 0.7-0.8; 1.7-2.0 s | | 0.5; 67; 194 KB |
| A week at 0.05% | 0.19-0.25 s | | |
| Pairs of 300 categories | 3.1-4.3 s | | |
| Partners of a rare item | 0.08-0.10 s | | |

These runs precede the kernel's work on incremental scans. The last step of growth and the category pairs were over 75%
kernel in the profile.

## An advance compares two sets of counts

The reply could be a refresh of the base plus the transition at `to`. After a preparation, that counts the batches in between
twice, once for each version. Instead the base stays at `from`, only the new counts move, and the reply is their difference.
That is one pass over the counters, which skips equal pages. A repeated advance then needs no move, and a recount uses the same
function. The first variant was not built.

A lower quota needs no scan while the bounds of the implicit candidates stay below it. Its reply is not small, though: every
excess changes with the quota, so a cut of 10% sent as many bytes as all excesses of the tier (267 against 262 KB).

## Sharing between versions

- **Counters** are copied on write, by page. A count of owners lets the last one write in place.
- **Plans** have spare capacity. A step appends its nodes and moves only the child lists that it extends. 20 itemsets on 7M
  take 2 ms, against 114 ms for a step that rebuilds the arrays. A page table for the offsets was rejected on paper, because
  it adds a dependent load to the kernel's inner loop; the bit set of moved lists stays in the cache.
- **Deltas** rank each item among the siblings in the base too: 482 instead of 700 KB from 35,000 to 1.5M, and 1,542 instead
  of 1,838 KB from there to 7M. Wrong guess: that every step would gain. 300,000 on 7M gains 2%, probably because its bytes go
  to the parents.

## Scopes

A filter writes temporary segments, so the kernel knows nothing of scopes. A required item costs one pass over the codes. A
Bloom filter for each page would avoid it for an estimated quarter of the window's memory; at 0.1 s it was not built.

## Scheduling

The simulation has one thread, so no task may wait. A suspended scan therefore stays on the stack while its yield hook runs
the urgent task. A scan's further threads are queue entries too, so an urgent scan can borrow all threads of a background
one. This holds the memory of several scans, so a copy starts only one for each class and size, even with idle threads.

A request waits for a version's counts, which another job may hold or be building. Jobs inherit the class of their waiters,
which also demotes a scan whose request was cancelled.

With 40 concurrent count requests on one core and 5M baskets, a query that needs growth took 0.3 s, against 0.2 s alone. In
0.1.0 it took 44 s. Classes and shared lookups changed together, and were not measured apart.

## Forecasts

An id that names a log position would let both copies recompute a forecast, but gives wrong counts once a restore reuses the
sequence. The id is a hash of the counts instead, and a copy that lacks it sends the whole difference. Only the tracked counts
are forecast. The candidates' differences depend on which are explicit at midnight, so the expiry's CPU time remains.

## A refusal during an update

A short update changes the counters in place. If the candidate limit refused it halfway, the changes so far were not recorded,
and the next recount reported its difference from the partial state. The test
`refusedUpdateLeavesNoUnrecordedChange` got three excesses of -9 instead of none. Any failure during such an update now
discards the counts.

## The minimum quota and the bounds

A real node made 24 suspect scans in 190 batches, which `TierBenchmark` did not show because its plans have no minimum quota.
Wrong guess: a sketch that was sized for an early, small version. A log of each scan showed a watermark of 2,237 under a quota
of 2,249 instead. An update omits candidates up to about its baskets' quota, and that had become the minimum of 16 for every
batch. With the proportional quota alone, a similar run made no suspect scan. A recount now also starts once omissions have
taken a quarter of the quota, and the sketch grows with its plan; neither gain was measured.

## Item codes and small batches

A second dictionary with a reload of the window would stall the site for seconds, and mark and sweep races with forks of
the counts. Reference counts for all codes would cost a pass over each segment. Only codes from 65,535 on are counted: a page
already lists them apart, so ordinary data pays nothing. With one unique item in each basket, 11 bytes of heap remain for each
expired item.

Batches of one basket take 48 bytes of heap each with the log's index, because each range of 256 sequences shares a segment.
