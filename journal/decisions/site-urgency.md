# Urgency at a site and on its link

## Problem

At 600 sites, queries at 0.05% waited 17 s after 199 sites had returned from an outage, although that tier counts a backlog of 90,000 baskets in 0.05 to 0.1 s.
A small reproduction has four sites in two processes, which return with 100,000 baskets each and one step behind. There the small tier waited up to 7 s beside the large ones, and 0.7 s alone.

## The ways in which urgent work waited

Only the first was reproduced on real processes. The others come from reading the code and from a trace of every task, and each has a test.

| Wait | Cause | Change |
|---|---|---|
| Behind a larger tier's catch-up | A step's size was its baskets, whatever the plan | Size is itemsets times the share of the window (`CountMove`) |
| For memory | Background recounts were charged to warm scans, and report permits were first in, first out | Work that a query waits for is not charged for what it overtakes. Permits follow the same rule. |
| For a pass that cannot yield | The only scan thread encoded a deep reply (0.3 to 1.4 s), wrote a checkpoint (0.5 to 0.9 s) or decoded a plan (up to 0.45 s) | An urgent task starts on a spare thread |
| Beneath a preempting task | That task ran on the suspended one's stack, so a promotion could not resume it | A suspended thread blocks, and resumes on its own |
| For the other pool | A background update had five times the CPU weight of a warm scan | One scheduler for both pools. Thread priority follows the task. |
| Behind a count request | Its scan had the least size of the warm class | A short cold scan ranks after the usual refreshes |
| Behind a long reply of its class | All replies above 256 KiB shared a lane, and kept their class once queued | Any number of priorities over the same eight lanes, and promotion in transit (`BulkQueue`) |
| For a second copy of a reply | A reply was presumed delivered after its time at 1 Mbit/s, also while it was queued | The transport says whether it is queued |
| For a reply without the join codec | A new connection counted as fast for its first 130 KB | `Uplink` keeps the last estimate |
| For two replies to one expiry | Long polls fired 100 ms after the first of 14 commits. A slow site sent 0.7 and 1.6 MB for one tier, and 2.5 and 5.8 MB for another. | Polls wait for a pause of 200 ms, and at most 1 s |

The collector was no cause: its longest pause in a traced run was 66 ms.

## Options

| Option | Verdict |
|---|---|
| Only multiply a step's cost by the plan size | Cures the first row alone |
| Order by plan size alone | A small tier's scan of 2 s would delay the 1.6M tier's refresh of 30 ms |
| By plan size for refreshes, and by cost for scans | Not transitive, so threads could wait in a cycle |
| Yield points in the encoders, the checkpoints and the comparison | Many call sites, and nested execution still prevents a promotion |
| Suspend threads | Chosen. A thread waits only for running threads, so the simulation never blocks. It therefore covers the order of starts, and `UrgencyTest` the suspensions. |
| More lanes on the wire | Needs a protocol version. A lane only identifies a message in transit, so the sender may choose any. |

## Measurements

### The reproduction

Four cores of a shared machine, alternating. Its load average rose to 200 during the last pairs, so **these times are a diagnosis**. Each cell has the small tier's wait in two returns.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.5.0 | 7.2, 3.0 | 6.5, 0.9 | 3.5, 0.5 |
| 0.5.0 with only the scheduler | 1.0, 0.5 | 1.0, 0.5 | 1.0, **2.7** |
| All changes up to the link's, an earlier run | 0.5, 0.3 | | |

Without the large tiers it is 0.6 to 0.8 s. The 2.7 s fails the reproduction's limit of 2.5 times that. It may be the machine's load, but was not traced.

### One full-size site

`benchmarks/measure-recovery --phases return-replica expiry --seconds 2 --seed 5`: 7.5M baskets, one core for each copy, 10 Mbit/s, and tiers of about 38,000, 1.3M and 10M itemsets. Eight runs shared an idle machine of 32 cores, with four cores each.
The seconds until an exact answer are for 0.05%, 0.005% and 0.0015%.

| Build | Return with 90,000 baskets | Expiry of 14 days | The copies' CPU seconds in the expiry |
|---|---|---|---|
| 0.5.0 | 0.74, 2.8, 10.9 | 0.79, 5.3, 30.2 | 29, 30 |
| 0.5.0, two more runs | Unfinished after 320 s, in an unknown phase | | |
| 0.5.0 with only the scheduler | 0.45, 1.8, 8.8 | 0.78, 6.7, 32.3 | 32, 32 |
| | 0.82, 2.8, 12.2 | 0.79, 6.3, 32.7 | 32, 32 |
| | 0.61, **17.1**, 29.7 | 0.82, 5.5, 31.1 | 30, 31 |
| All changes of 0.6.0 at that time | 0.34, 2.7, 11.8 | 0.84, 4.7, 25.2 | 19, 12 |
| | 0.56, 2.6, 11.5 | 0.93, 4.9, 26.6 | 20, 13 |

**This shows no gain of the scheduler alone.** With one copy in a process, 0.5.0 loses the race only sometimes. The run of 17 s scanned 53M baskets instead of 15 to 23M, which suggests
[repeated counting](repeated-counting.md); it was not traced. The expiry's middle tier was up to 1.4 s slower than in the one finished run of 0.5.0. The turns of background work and the small tier's precedence may each explain a part.

The changes of the link, the lookup's rank and the hold of long polls have tests, and no timing of their own.

### The limits

CPU seconds of one thread on a shared machine, for plans of 35,000, 1.5M and 7M itemsets. The limit is the share of a scan of the window, which takes 2.7, 5.7 and 16 s.

| Phase | Limit | Measured | Ratio |
|---|---|---|---|
| Expiry of 1.17M baskets | 0.42, 0.89, 2.5 | 0.40 to 0.44, 1.2 to 1.5, 3.7 to 5.2 | 1.0, 1.3 to 1.7, 1.5 to 2.1 |
| Backlog of 83,000 baskets | 0.03, 0.06, 0.18 | 0.05, 0.46, 1.7 | 1.5, **7**, **9** |

The backlog misses twice its limit. It has 1.1% of the baskets, but changes 87% of the middle plan's counts and 68% of the deep plan's, so its cost follows the plan. The profile is flat:
a quarter updates candidates, and no method has more than 12%.

On a slow link the bytes matter more than either.

| Counts, MB | 1.5M itemsets: usual; join codec | 7M itemsets | At 2 Mbit/s, with the excesses |
|---|---|---|---|
| Backlog | 0.65; 0.48 | 2.22; 1.43 | 2.1 s and 9.7 s |
| Expiry, negated | 1.16; 1.15 | 4.32; 4.15 | 5.3 s and 20 s |

So the join codec does not pay for an expiry. For the deep backlog it would save 3.1 s of link, for 0.7 s at the site and 0.6 s at the leader; its limit of two million changes stays.

### A link that several connections fill

`TransportBenchmark`, emulated, one run on a shared machine. Every connection sends a long reply. The cells have the slowest one-way time of 50 bytes and of 30 KB, in ms.

| Link | One connection | Two, as at a site | Eight |
|---|---|---|---|
| 2 Mbit/s, 120 ms | 262; 382 | 482; 775 | 1,594; 2,805 |
| 10 Mbit/s, 60 ms | 118; 142 | 289; 417 | 695; 1,254 |

Each connection keeps at least three chunks in flight, and knows nothing of the others' classes. A site's two copies stay well below the 1.8 s after which it may lag, so nothing was changed.
A window shared by a process would not help them, because they are on two machines. Eight sites behind one link of 2 Mbit/s would need it.

## Costs

- A site process starts 8 threads for each core and 16 more in its two pools, instead of 2 for each core.
- Under contention, the oldest waiting job runs a fifth of the time, and takes up to a tenth of one core from urgent work.
- Foreground scans may hold a further eighth of the heap beside background ones, and one report of each urgency may exceed the limit.
- Background updates now wait for foreground scans when all cores are busy.
- A bulk expiry is answered 100 ms later, and up to 1 s after the start of a burst.
- Short cold scans no longer overtake each other.

## Wrong guesses

- That decoding a short delta is cheap, as the first trace showed. Some copy the whole plan, so its size includes the base.
- That the join codec would shorten an expiry's reply.
- That a benchmark may insert its backlog in one commit. The open long polls counted it in advance, and the catch-up then counted it three more times.
