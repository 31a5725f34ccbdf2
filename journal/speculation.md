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

## Design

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
preview. `full-scale.md` has the result.

## Not built: pipelined steps

A 2 Mbit/s site needs 3.4 s to receive the plan and about 6 s to send its counts, while all other sites idle. The repair
steps could start from the sums of the other sites, since late replies add up in any order. The estimated gain is 6 s
with link limits and none without. It needs a second kind of step at both ends, with partial sums.
