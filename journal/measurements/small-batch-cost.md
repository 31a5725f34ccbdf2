# The cost of a 10-minute batch with receipt ids

**Problem.** The target of 500,000 baskets a second and core allows 1,160 microseconds for a batch of 578 baskets. A busy
machine showed [225,000](../decisions/receipt-identity.md#speed).

Method: `IngestionBenchmark --ids`, 7.5M baskets from 32 clients into fresh processes, without TLS. Each copy was pinned to one
core of a 32-core EPYC virtual machine, with `-Xmx2g -XX:ActiveProcessorCount=1`. The machine ran four to eight such clusters
side by side, and nothing else. A row gives the primary's CPU seconds for each third of the load; the target is 5.0.

## Profile and floor

Sampled microseconds for each request of a whole load, before the changes below. This run was unpinned on a busy machine, and
async-profiler sampled 39 of its 57 CPU seconds, so only the shares carry over.

| Work | Microseconds | Share |
|---|---|---|
| Jetty, Javalin, sockets and routes | 840 | 28% |
| JIT compilers | 540 | 18% |
| Encoding and hashing, with all of Zstandard | 310 | 10% |
| Parsing | 280 | 9% |
| Reading the batch again for its counting segment | 280 | 9% |
| Log, replication and event loop | 370 | 12% |
| Receipt check | 130 | 4% |
| Collector and the rest | 270 | 9% |

Daily batches do the work for each basket with almost no requests, in 640 microseconds for 578 baskets. That is the floor of this
design: 900,000 baskets a second. It leaves 520 microseconds for a request and its 2,646 names, which took 840 in the last third.

## JVM options

The guess was that the generated options keep hot code from C2. They hardly do: the parser, the codec and the receipt tables ran
as C2 code, and for the request plumbing C2 costs about what it saves. Medians of three runs, or of six for the first row:

| Options, each by itself | CPU seconds | Sum |
|---|---|---|
| Generated | 13.1, 7.8, 6.4 | 27.3 |
| C2 for every package | 13.4, 7.9, 6.2 | 27.5 |
| **C2 also for `java.lang.invoke` and `java.util.concurrent`** | 11.8, 7.4, 6.1 | 25.3 |
| `Tier4InvocationThreshold=600` | 13.1, 8.1, 6.1 | 27.3 |
| The same without load feedback | 19.2, 8.7, 5.7 | 33.6 |
| A threshold of 250, without load feedback for C1 either | 14.9, 9.4, 6.7 | 31.0 |
| Loops compiled earlier, with less unrolling | 12.5, 7.8, 6.3 | 26.6 |
| A young generation of 128 MB instead of 32 | 13.8, 7.2, 6.0 | 27.0 |
| Generated, 4 clients | 17.1, 10.1, 7.8 | 35.0 |
| Generated, daily batches from 2 clients | 4.9, 2.7, 2.8 | 10.4 |

The bold row was kept. It took 3, 4 and 10% less than the run beside it, which is near the noise, and it removes two options.

## Code

Each change affects one part of the profile. Sampled microseconds for each request, in two side-by-side pairs:

| Change | Part | Before | After |
|---|---|---|---|
| A socket buffer of 64 KiB instead of 8 | Reading the body | 94, 98 | 60, 63 |
| In a bulk load, a date's table starts at the size of the previous one | Receipt check | 139, 153 | 114, 126 |
| Small NDJSON bodies reuse their builder | Collector | 139, 137 | 119, 121 |

The builder's effect on parsing itself was lost in the noise. Together the three changes save 4% of a load: 35.7 against 37.2 CPU
seconds, as the mean of six runs each, and every run took less than both runs beside it. Those runs used all 32 cores of a
contended host, so they do not compare with the table above.

**Ten-minute batches still miss the target.** With the kept options and before the code changes, a primary made 296,000 baskets a
CPU second from a cold start and 410,000 in the last third. Not built: a Jetty handler that bypasses the servlet layer and Javalin
(an estimated 14%, for a second copy of the access checks), handing the parsed batch to counting (3%), and several batches in a request.

## Acknowledgements during count-ahead

Default settings, `--ids --rate 10 --turnovers 0.031`, reported as one row: 401 inserts and as many expiries in 40 s, during which
the primary's core was 84 to 95% busy. At 20 a second the writes nearly count as a bulk load, which postpones count-ahead.

| p99 in ms, for each run | 0.1.0, without ids | Now |
|---|---|---|
| After the load | 25, 28, 28 | 30, 24, 24 |
| After a restart | 35, 36, 34 | 38; two runs reached the script's timeout |

## A cold query under writes

`--clients 4 --supports 0.05%,0.005%` without ids or count-ahead, at 20 inserts and 20 expiries a second. Two clusters of each
build ran side by side, unpinned, on a busy machine. The regression's cause was not isolated.

| | 0.1.0 | Commit 738b235 |
|---|---|---|
| Seconds at 0.05% | 11.1, 9.9 | 14.0, 13.0 |
| Seconds at 0.005% | 25.0, 24.3 | 59.0, 65.1 |
| CPU seconds of the primary and the replica at 0.005% | 41, 14 | 104, 49 |

## A fourth attempt: the limit

A 10-minute batch needs about 540 microseconds for its baskets on an idle core with warm caches: 164 to parse, 165 to encode and hash, and by
the profile's shares 60 for the receipts and 150 for its counting segment. That is 7.0 s for the load. Compiling takes 5 to 7 s whatever
the options, and the target allows 15 s. **From a cold start, a request, its log record and its replication would have to cost under 0.2 ms,
unoptimized code included.** The system calls alone take about 0.1 ms. A profile of the last third is flat: baskets 55%, compilers 13%,
Jetty and its threads 15%, log and replication 14%.

| Design | Result | Kept |
|---|---|---|
| One parser of small bodies for each core | With 32 runnable threads, C2 reached the parser's loops only after 11 to 23 s. First third 18.4, 13.4, 13.6 s without, and 14.2, 13.0, 10.9 s with; the other thirds are no faster | Yes |
| Writes bypass Javalin and the servlet layer | The request threads' share outside the handler fell from 16% of the process to 10% | Yes |
| Small writes wait for the replica's reply | 13 writes a sync instead of 7; 0.5, 6 and 4% less. It removes the state in which a primary has two unreplicated groups, which `RecoveryTest` sets up | No |
| A 15 ms delay before each group | No better than that | No |
| A loop for short items with one branch | 164 microseconds before and after | No |
| Zstandard `hashLog` 6 or 9; a plain loop for the ids' prefixes | 164 to 171 microseconds either way | No |
| Several batches in one request | Not built: by the limit above it ends near 15 s too, and no till sends one | No |

JVM options, each in three runs of eight clusters side by side. Equal runs differed by up to 25%, and the default's median is 27 to 28 s.

| Option | Median CPU s | Of which C2 |
|---|---|---|
| `FreqInlineSize=80` | 24.8 | 3.4 instead of 4.8 |
| C2 at niceness 0 | 26.2 | 5.2 |
| No second tier of C1 | 26.9 | 5.5 |
| C1 only for ten more packages | 26.9 | 4.8 |
| The parser compiled 10 times as early | 27.9 | 4.9 |
| C1 later; C2 later; a young generation of 96 MB | 27.0; 26.1; 25.3 | 4.5; 2.7; 4.3 |
| C1 alone | 26.0 | 0 |

Only the first shows a gain in its own figure. It was not adopted, because the counting kernel depends on inlining and was not measured with it.
Wrong guess: that C2 pays for itself within one load. It does not; C1 alone takes as long in all.

The result, in alternating runs on an otherwise idle machine with three clusters. CPU seconds of the primary: median and range.

| Build | Whole load | Last third | Daily batches |
|---|---|---|---|
| Before (six runs, three of daily batches) | 27.8 (26.3 to 31.7) | 6.1 | 9.5 |
| Without the servlet layer (three runs) | 24.7 (24.4 to 25.4) | 5.9 | |
| Also one parser for each core (three runs) | 24.5 (22.3 to 24.7) | 5.6 | 9.2 |

That is 306,000 baskets a second from a cold start instead of 270,000, and 449,000 in the last third. **The target is still missed.** The parser
limit is within the noise by itself: it was faster in four of six pairs, by 4% on average. It stays because it bounds the runnable threads.
