# The oracle and the replay driver

## Problem

A p99 needs 1,000 queries, and every answer must be checked: over 100 million listed itemsets, at nearly as many cuts as
there are queries. The oracle must share no mining code with the engine and be simple enough to trust. The check must
not disturb the timing.

## Checking every answer

| Option | Cost at 20M baskets |
|---|---|
| Mine each answer's cut | 25 s at 0.05% and 73 s at 0.005% on 4 shared cores, so about 7 hours for 1,000 queries (extrapolated) |
| Count each result and its negative border | 99 million itemsets at 0.005%; not built |
| Mine once, then move counts between cuts | 36 s for 2,299 whole results down to 0.05%, on 8 shared cores |

The last was chosen. The superset is mined from the **union of all windows** at the lowest count that any answer needs.
An itemset that reaches that count at some cut reaches it in the union, so there is no margin to tune and no second
border to maintain. Mining the first window at a somewhat lower threshold would miss a flash sale.

Two cases need care. An approximate answer may list itemsets outside the superset, so a second pass counts those. In
tiny windows, a `minCount` of 1 at one cut and a long basket at another give an exponential union, so windows under
50,000 baskets share a superset only at equal cuts.

The small ordinary day down to 0.005% (1,313 results, 124 million itemsets) was checked in 36 s.

## The counter

Regenerating 7.5M baskets and counting 729,538 itemsets on one core; both give 683,912,476 increments.

| Design | Time |
|---|---|
| Walk the prefix tree for each basket | 59 s |
| Walk it once for each batch of 80,000, carrying the baskets that contain the prefix | 25 s |

The first was expected to take 25 s. It touches tree nodes and counts all over memory for every basket; the second
touches each once a batch. It was not tuned further, because a second kernel would be as hard to trust as the first.

## Full scale

No machine holds the window, so the sites' processes recount a sample and the analysts' process adds the counts. A
uniform sample of the border would be nearly all pairs of rare items, which cannot be missing. The sample instead favors
extensions of high-count rows. All checked results are also counted at all checked cuts, so the result at 0.005% is a
dense sample of the near border at 0.05%.

Freshness compares times on two machines. Each sites' process bounds the clock offset from above by the analysts' clock
minus its own send time. An acknowledgement can then appear late but never early, so there is no false alarm.

A rehearsal used TLS, per-site tokens and three processes with one counting thread and a 1 GiB heap each, at a load of 40
to 50 on 32 cores. The site with 7.5M baskets loaded in 33 s (14 CPU s in the driver). Its process used 41 CPU s for the
run and the recount, and the whole check took 48 s.

## Keeping the driver out of the measurement

A timed download only copies into recycled buffers. Each analyst has its own HTTP client, because a JDK client has one
selector thread. The report includes the driver's CPU and collection time for each phase. With 40 analysts it used about
one core. Those counters also showed 556 ms of collection in one 9-second phase under the parallel collector, so
`replay` now runs on G1 with a pause target of 20 ms. Its pauses add up to 2% to 3% of a small run with three
collector threads; single pauses were not measured.

## The demo

With a process for each of 7 nodes the demo took 59 s on two shared cores (117 CPU s). With 4 sites packed into two
processes and no count-ahead it takes 36 s (69 CPU s). The two changes were not measured apart.

## Scopes and converged answers

A scope changes the oracle's input, not its miner. `ScopedBatches` empties the batches outside the scope, maps items to a level,
and drops the baskets without the `include` items, which lets a rare item's partners be mined at a threshold where the whole
window could not be. For `topK`, the bound on omitted itemsets is the lowest listed count, not the `minCount` that the engine reports.

`REFINEMENT` holds only within one stream, and a client that fails over appends a second stream to the same query. The recorder
therefore says whether the rule applies. My first test for a delisted itemset passed wrongly: with a high `unlistedUpperBound` the
oracle had mined nothing, so it did not know that the itemset was frequent. Delisted itemsets are now counted in the second pass.
