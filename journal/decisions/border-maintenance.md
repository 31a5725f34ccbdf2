# Border maintenance at a site

## Problem

A reply must hold the exact excess of every candidate above the quota, so that both copies give the same reply. At 0.005%
a site with 7.5M baskets has over 100M candidates and a quota of 244. A batch of 580 baskets must cost the same whatever
the window's size. A round waits for the slowest of 600 sites, so even a recount in one refresh of 600 would delay most
rounds: recounts must run in the background, before they are needed.

## Method

`BorderBenchmark` (package `io.bordermine.benchmarks.border`) drives one `BorderService` on one thread, through the
protocol and its codecs. The plan comes from a sample of a 600-site chain, and the site is another 7.5M baskets (seed 1) in
12,960 batches. A refresh inserts one batch and expires one. A sale batch has about 32,000 baskets.

| Name | `--floor` | Tracked itemsets | Quota | Candidates above half the quota |
|---|---|---|---|---|
| 0.05% | 0.000435 | 21,662 | 2,446 | 58,705 |
| 0.005% | 0.0000435 | 914,209 | 244 | 2,253,064 |

All times are single runs on a 32-core machine with a load average of 20 to 45, so differences below about 30% are noise.
The kernel became faster meanwhile; times within one table used the same kernel unless the table says otherwise.

## Explicit counts or a watermark

| | 0.05%, explicit | 0.05%, quota/2 | 0.005%, explicit | 0.005%, quota/2 | 0.005%, budget 12 MiB |
|---|---|---|---|---|---|
| Counts, MB | 18.1 | 0.9 | 185 | 14.9 | 10.7 |
| Refresh, median ms | 19.8 | 12.5 | 92 | 50 | 45 |
| One scan of the whole plan, s | 3.7 | 4.2 | 9.6 | 7.5 | 7.0 |
| Refresh after a sale batch, s | 0.12-0.16 | 0.38-0.50 | 0.38-0.64 | 0.69-1.18 | 0.74-6.6 |

The explicit columns were measured with the two entry limits in `MemoryBudget` lifted. Explicit counts cost less than
expected, because rows of 16-bit items and 8- or 16-bit counts take 3 or 4 bytes an entry. They win in a flash sale. They
lose in every ordinary refresh, where new candidates force a copy of most blocks, and a plan's growth forks them. So a site
with a quota of 16 or more leaves watermark 0 at 5M entries. Under the 12 MiB budget the third sale batch overflowed the
suspect map, and that refresh waited for a recount.

Small sites are the opposite case. With 33,000 baskets at 0.005% the quota is 1 and a bound has no margin:

| Budget | Watermark | Counts, MB | Refresh, median ms | Scans in 288 refreshes |
|---|---|---|---|---|
| 8 MiB | 1 | 5.0 | 25.7 | 284 |
| 256 MiB | 0 | 14.4 | 3.9 | 0 |

The first version applied the 5M limit to all sites. The small ordinary-day workload then made 536 scans in its steady
phase, nearly all for suspects. With the limit only from quota 16 on, a 20-second run made none for suspects, at 25 MB a
copy.

## The bound on implicit candidates

`BoundComparison` runs the two rejected designs. The watermark is half the quota, and a day has 144 batches.

| Design | 0.005% | 0.05% |
|---|---|---|
| One bound for each prefix, raised by its row's largest increment | 825 rows are above the quota after 256 batches, 30,098 after 2,048 | 33 rows after 1,024 batches, 1,072 after 2,048 |
| Misra-Gries summary of the increments, 390,000 keys | Passes the quota after about 1,150 batches | Has used 9% of the margin after 2,048 |
| One-row count-min sketch of the increments, and suspects (chosen) | 4 recounts in 6,480 batches; 3.7 MB | 1 recount in 6,480 batches; 0.4 MB at first |

A prefix bound rises by at least 1 in every batch that touches the row, and the busiest rows, which are the most expensive
to recount, fail first. The summary is nearly as good as the sketch, but its figure is the hard limit while the sketch's
recounts start early, and it needs a hash table entry where the sketch needs a byte. The sketch cannot subtract expiries:
one candidate's decrease would hide another's increase in the same cell.

A candidate whose bound passes half the margin becomes a suspect with its own bound. One unlucky cell therefore costs one
map entry instead of a recount.

At first a background scan started when one suspect passed 3/4 of the margin, and counted the suspects above that same
level. In 6,480 batches at 0.005% that made about 856 scans and 38 ms of background work a batch. Starting at 7/8 instead
made 35 scans and 8.8 ms. At 0.05% there were none.

## Flash sale

Refresh after each of four sale batches, in seconds:

| Change | 0.05% | 0.005% |
|---|---|---|
| First version: an update was limited to 3M candidates (first kernel, an earlier and smaller sale) | 0.1 | up to 41.5: a recount |
| Count a batch in slices; count all suspects when one passes the quota | 0.4-2.7 | 1.1-7.0 |
| Count only suspects above 3/4 of the margin | 0.6-1.0 | 1.0-2.3 |
| Also keep large increments out of the sketch (no clear gain; removed) | 0.8-1.0 | 1.6-2.0 |
| Stream candidates from the kernel instead of slicing (the kernel also improved) | 0.44-0.54 | 0.7-1.1 |

Wrong guess: that counting all suspects together would save later passes. Most suspects are collisions, spread over all
items, so the pass could discard almost no basket. The real ones share the sale's items. Streaming alone shows in the
expiry of a sale batch, which needs no scan: 0.25 to 0.10 s at 0.05%, and 0.8 to 0.32 s at 0.005%.

## Large moves

In the `growth` workload on 48 full-size sites, the 0.005% tier took 27 to 45 s to catch up. A move ran in steps of 4,096
baskets or one batch, on one thread, and sorted, searched and hashed every candidate that occurred at all.

A move is now one pass over the inserted batches and one over the expired. The kernel omits implicit candidates up to a
quarter of the quota of the moved baskets (4 for 6% of the window), and all bounds rise by that number. Explicit candidates
are exempt, because their counts must stay exact. A move of more than 50,000 baskets works on a copy, so it can be cancelled
and use all threads. `BorderBenchmark` at 0.005%, one thread, this change alone:

| Inserted baskets | Steps, s | One pass with a watermark, s |
|---|---|---|
| 75,000 (1%) | 1.28 | 0.53 |
| 225,000 (3%) | 3.05 | 0.91 |
| 450,000 (6%) | 6.91 | 1.32 |
| A sale batch, with its suspect scan | 0.49-0.94 | 0.27-1.04 |
| An ordinary batch | 0.042 | 0.041 |

A window scan took 5.5 to 6.9 s in these runs, so the 6% move still costs 3 to 4 times a scan for each basket. A move
therefore becomes a recount at a quarter of the window. An ordinary batch omits nothing: raising all bounds by 1 for 580
baskets would use the margin up in a day. A successor plan still counts the backlog since its pinned cut again.
[new-items.md](new-items.md) continues from here.

## Cold expansion

Level by level, 0.005% took 21.5 s (0.4, 4.1, 5.3, 3.9, 2.8, 1.8, 1.0, 0.8 and four steps of 0.3 to 0.5), against 7.5 s for
the same plan in one delta. At 0.05% it was 8.6 s against 4.2 s. In a profile, 95% was the kernel, which sorts and gathers
the baskets again for each level. A site cannot avoid that by counting ahead, because it must also report itemsets that are
frequent in the chain and rare locally. The remedy is the coordinator's speculation.

## Cost of a refresh

It is 11 ms at 0.05% and 50 ms at 0.005%, and stayed there over 45 days of batches. In a profile at 0.005%, 43% was the
kernel, 19% the search for explicit candidates, 15% the sketch, 8% sorting and 5% encoding. The search and the sketch are
cache misses. Overlapping them was not tried: a refresh takes under 3% of the latency target.

## Scheduling

Counts are mutable and belong to one operation at a time. Every long operation (growth, a background recount, a checkpoint)
works on a fork, which shares the keys and copies the counters. A fork may be installed at an old position, because any
counts can move to any position. A background scan that delays a foreground scan by 20 ms is cancelled and repeated later;
suspending it would hold two scans' temporary memory.

Foreground scans at first shared one FIFO queue, so on one core a lookup waited for a cold query's whole scan. Cancelling
that scan would lose seconds each time. Instead its thread runs the smaller scan from within the cancellation poll, and then
works for at least a quarter of the time that it was suspended. This holds two scans' temporary memory. A unit test shows the
order; the gain in latency has not been measured by itself.

## Tests

The property test passed 3,000 seeds. Of six planted bugs it caught four in its 200 default seeds, two of them in only one
or two seeds. A fork that loses its suspects and a checkpoint that loses its bound survived, because random counts are
rarely at their bounds. `ImplicitBoundsTest` starts all counts at the watermark for that reason.
