# Speculation: one scan instead of eleven

## Problem

The first run on separate machines had 48 sites, 360M baskets, six 8-core virtual machines (one core for each 7.5M
baskets of a primary) and emulated links. Lowering 0.05% to 0.005% took 73.8 s against a target of 30 s. The step log
showed eleven levels of 1.2, 12.5, 16.4, 14.8, 8.5, 5.9, 5.9, 3.1, 1.8, 1.2 and 1.1 s. The plan differences were only
0.6 MB in all, so the time was counting, not transfer.

My estimate before the run was 10 to 12 s, and that speculation would gain little. It assumed that a deep level is
cheap. It is not: every level reads and projects the whole window again to reach its few prefixes.

## Steps, each measured on that cluster (single runs)

| Change | Cold 0.05% | Cold 0.005% | Remark |
|---|---|---|---|
| Level by level | 36.6 s | 73.8 s | One machine did the work of two: requests went to the copy whose node id sorts first |
| Start at each site's primary, and predict the plan from 22 samples | 17.0 s | 43.5 s | Not measured apart. The imbalance alone doubled the slowest machine's work, so most of this gain may be its repair |
| Widen the prediction by its sampling error | 15.3 s | 42.6 s | Missed candidates fell from 13,681 to 4,027 for 11% more plan, but the time did not |
| Build the plan from one pass over the samples; 32 samples | 12.7 s | 40.4 s | Selection to plan fell from 2.4 s to 1.0 s. This run had 40 analysts beside it |
| Wait for 42 of 48 samples (measured at 600 sites) | 14.2 s | 40.2 s | Repair steps fell from seven to five, and their polls after the first from 10,700 to 620 |

On one core and one site of 7.5M baskets, where nothing else differs, the level-wise expansion took 21.5 s and one
predicted step 7.5 s (`border-maintenance.md`). Bytes from an average site fell from about 3.5 MB to 1.8 MB, because a
tracked itemset needs no key.

## First design: random sites

Up to 48 sites, drawn in proportion to their size, each mine a sample in which the quota is 16 baskets (490,000 baskets
at 0.005%) and report what exceeds it. What the coordinator must predict is not the frequent itemsets but those whose
*caps* would sum to the floor, since any of these costs a poll. It therefore adds up the samples' excesses exactly as it
would add the real ones. Samples order their items differently, so an itemset is keyed by the sum of its items' hashes.
A collision could only spoil a guess: the builder admits only joins, and the caps prove the result.

## Wrong guesses

- **The same seven repair steps in every run** (about 5,000, 3,500, 5,680, 1,430, 70, 13 and 2 polls). I took that for
  sampling noise and added samples, which changed nothing. Noise does not repeat. The quorum took the fastest two thirds
  of the samples, and in the workload two of the eight regions lie entirely behind 10 Mbit/s links, so their assortment
  was never sampled. The quorum is now seven eighths.
- **Polling without expanding in the first repair step.** Most missed candidates are regional and not frequent, so
  expanding them looked wasteful. At 600 sites the poll alone took 3.5 s and the expansion that followed 3.8 s, against
  5 to 7 s for both in one step at 48 sites. No gain, so it was removed.
- **`-XX:+AlwaysPreTouch` with a heap that may grow** gave pauses of 2.7 and 4.6 s, because these virtual machines fault
  in fresh memory slowly and the collector did that inside a pause. With a fixed heap the longest pause was 68 ms.

## Estimates during the wait

The prediction also fills `estimate` in an approximate answer. At 600 sites it was ready after 6.3 s: 3.3 s for 42
samples, 1.9 s to add them, 1.1 s to arrange the plan. That misses the target of 5 s, so the first 16 samples now give a
preview. It reached 90.8% and 89.2% precision in two runs, against a target of 90%.

## Second design: strata

I assumed that the estimator was biased, and replayed it offline: 96 samples of a chain of 600 sites (seed 5), against
supports counted over 145M baskets of all sites. The bias was only 2%. The error came from which sites were drawn: in 2 of
11 draws a region was missing or far underweighted, with 42 samples as well as with 24.

Each site now first sends a sketch: 64 sums of the signed square roots of its item supports. A nearest-neighbour path
orders the sites, and is cut into 24 sections of equal weight. No stratum mixed two of the generator's regions in nine
trials, and nothing in the method knows their number. Two sites of each stratum are asked, and the first reply counts with
the stratum's weight.

| Offline, at 0.005% | Precision, % | Recall, % |
|---|---|---|
| 16 random sites | 89.6 to 92.5 | 94.1 to 95.6 |
| 24 random sites | 87.5 to 94.1 | 92.2 to 96.3 |
| 42 random sites | 90.5 and 94.3 | 94.6 and 96.9 |
| 16 strata | 95.7 to 95.9 | 95.4 to 95.9 |
| 24 strata | 96.4 to 96.6 | 95.6 to 95.9 |
| 32 strata | 96.6 to 96.7 | 96.1 to 96.4 |

With regions out of the way the remaining error is Poisson noise, whose size is known. One missed itemset costs a whole
repair step, so the plan is widened until a miss is rare. 922,000 itemsets had caps that sum to the threshold.

| 24 strata, three trials | Plan | Missed |
|---|---|---|
| Down to the floor (87% of the threshold) | 1.16M | 230 to 266 |
| 3 standard errors below the threshold | 1.08M | 955 to 1,129 |
| 4 | 1.16M | 104 to 128 |
| 5 | 1.24M | 4 to 9 |

That table uses each itemset's own error. The engine uses five times the error at the threshold for all itemsets, which is
wider for regional ones. With few sites that margin would admit everything, so they keep the floor and repair. A query also
no longer waits for the repair of the margin: it is answered once the plan is exact at its own threshold.

| Further change | Own gain |
|---|---|
| Sample counts rounded to multiples of 4 | 970 to 600 KB a sample |
| Plans coded by sibling rank (`count-codec.md`) | With the above, 1.97 to 1.21 MB a sample |
| Scatter each sample by hash and sum one partition at a time in the cache | Adding 24 samples on 6 cores: 1.1 to 2.3 s before, 0.4 to 1.2 s after |
| Estimates built from the frequent half of the selection, beside the plan | Half the itemsets to arrange; not timed apart |

- **Failed: a faster plan builder** with one hash table and one lookup in each pass. It took 0.90 instead of 0.99 s in a fresh
  JVM, which is the case that matters, and was 40 lines longer. It was removed.
- **Ending early gave wrong answers.** If a site refused the predicted step, the plan was still empty, and its bound of 0 on
  untracked itemsets looked exact. The simulation passed; the [independent check](../measurements/fault-check.md) found it. The empty plan's bound is
  now the basket count.
- **A mistake that only the cluster showed.** The first sketch mined the items of the whole window with a length limit
  of 1. The miner still sorted and projected every basket, so the round took 4.7 to 5.9 s on 96 sites instead of 0.2 s.

## Not built: pipelined steps

A 2 Mbit/s site needs 3.4 s to receive the plan and about 6 s to send its counts, while all other sites idle. The repair
steps could start from the sums of the other sites, since late replies add up in any order. The estimated gain is 6 s
with link limits and none without. It needs a second kind of step at both ends, with partial sums.
