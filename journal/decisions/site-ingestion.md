# Ingestion speed and memory

Targets: acknowledgement p99 of 50 ms during a cold query, a bulk load of 500,000 baskets/s a core, and
writes within 30 s of losing a copy when there is a spare.

Setup: one site of 7.5M generated baskets, real processes on loopback without TLS, both copies on one ext4
virtual disk. Each copy had a 2 GiB heap and was pinned to one core. The 32-core machine had a load average of 25
to 85 from other work, which also ran on those cores, so CPU seconds are more reliable than wall time. They
include the JIT compiler, the collector and building the counting segments.

```sh
bin/bordermine cluster start --data-dir DIR --sites 1 --no-count-ahead
mvn -q -pl benchmarks -am compile
java -cp 'benchmarks/target/classes:target/current/lib/*' io.bordermine.benchmarks.IngestionBenchmark \
  --cluster DIR/cluster.json --batch-intervals 144 --clients 2
```

## Throughput

Each cell lists the three thirds of one load into fresh processes.

| Batches | Thousand baskets/s, wall | Primary CPU s | Replica CPU s |
|---|---|---|---|
| 83,000 baskets, 2 clients | 255, 286, 855 | 6.9, 3.4, 2.9 | 2.5, 1.2, 0.8 |
| The same, with fewer copies of the body | 398, 594, 869 | 6.0, 4.2, 2.9 | 2.6, 1.1, 0.9 |
| 578 baskets, 4 clients | 101, 187, 220 | 24.5, 12.9, 11.3 | 12.8, 8.3, 4.8 |
| The same, second run, with a spare | 74, 114, 138 | 32.5, 21.0, 17.5 | 14.8, 8.6, 7.3 |

A bulk load reaches 570,000 baskets a CPU second of the primary from a cold start, and 870,000 once compiled.
Counting both copies, that is 425,000 and 680,000. In wall time the whole load made 349,000 and 561,000 a
second. A history that is loaded in 10-minute batches misses the target by a factor of 2 to 4.

Profile of the primary in a bulk load: HTTP threads 6.4 s, JIT compilers 6.0 s (start-up included), collector
3.4 s (2.5 s of it in the kernel), counting segments 1.5 s, disk 0.6 s, replication and event loop 0.8 s. The
largest Java frame is the parser's dictionary lookup (23% of samples); encoding and hashing take 14%. Reading the
body took 8%, so two of its copies were removed, with no measurable gain (13.2 s before, 13.1 s after).

## Small batches

The target allows 1,160 microseconds for a batch of 578 baskets. Such a batch has 5,889 items and 2,646 distinct names,
so the cost of each name matters. Thread CPU microseconds for each batch, in a loop without HTTP or disk (best of
8 passes over 1,008 batches; the three versions ran at the same time):

| Version | Parse | Encode | Decode | Build segment | Stored bytes |
|---|---|---|---|---|---|
| First | 309 | 303 | 113 | 240 | 12,188 |
| Reserved parser dictionary (parse); Zstandard minimum match of 7 (encode, decode, bytes); block lookups in `ItemDictionary` (segment) | 238 | 265 | 104 | 136 | 11,738 |
| Also names in UTF-8 throughout (`PackedNames`), hashed by words, and a branch-free symbol loop | 238 | 165 | 68 | 94 | 11,738 |

Compression alone took 140 microseconds. A reused context took 127 and was not kept. Level -1 took 121 and made
the payload 67% larger.

The gain is much smaller in real processes. These had one active processor but were not pinned, so wall time
is not a figure for one core. The load average was 25 to 120, and each before/after pair ran at the same time.

| Batches | Thousand baskets/s, wall | Primary CPU s | Replica CPU s |
|---|---|---|---|
| 578 baskets, 4 clients, before | 161, 267, 301 | 34.1, 19.9, 14.3 | 13.1, 7.4, 5.0 |
| The same, after | 167, 281, 315 | 30.5, 16.7, 12.1 | 11.4, 5.8, 4.8 |
| After, 32 clients | 306, 543, 610 | 21.9, 11.8, 10.1 | 5.6, 3.2, 2.1 |
| After, 4 clients, C1 compiler only (not kept) | 112, 174, 182 | 22.0, 16.9, 16.6 | 7.7, 5.6, 5.5 |
| 83,000 baskets, 2 clients, before | 708, 1,377, 1,381 | 6.8, 2.9, 2.8 | 2.3, 1.0, 1.0 |
| The same, after | 767, 1,305, 1,384 | 5.9, 2.7, 2.7 | 2.4, 0.9, 0.8 |

"After" also skips the disk queue when a reply leaves nothing to send, with no measurable gain by itself.

**Small batches still miss the target:** 207,000 baskets a CPU second of a compiled primary with 4 clients (174,000
before), and 247,000 with 32, which share more syncs. The guess that names dominate was wrong. Of 54 s on a pinned
primary, the JIT compilers take about 17 s, the kernel 10 s (syncs, sockets, thread switches), our own code 7 s and
Jetty with Javalin 4 s. No Java method exceeds 3%. The remaining cost is for each request, so only fewer requests
can remove it: batches of a day reach 940,000 baskets a CPU second. A request with several batches was not built.

## Small batches, second attempt

Setup: the primary pinned to a core that nothing else used, 32 clients, 12,960 batches into fresh processes. The target is
5.0 s for a third. Equal runs differ by about 10%, so most options ran side by side in two clusters.

| Change, cumulative | Primary CPU s | Replica CPU s |
|---|---|---|
| Before | 19.2, 10.3, 9.2 | 6.8, 3.9, 3.8 |
| No C2 for request plumbing (compilers: 12.6 s to 8.2 s); the [collector options](acknowledgement-latency.md) (1.9 s to 0.9 s); huge pages | 16.4, 8.5, 6.9 | 5.4, 3.4, 2.3 |
| No huge pages; C2 at niceness 5; find or add a name in one probe (mean of 2) | 11.1, 6.1, 5.5 | 4.7, 2.7, 2.5 |
| Pooled Zstandard contexts, cached HTTP timers, no `String.format` for a segment name (median of 4) | 11.4, 5.8, 5.1 | 4.5, 2.6, 2.1 |
| Huge pages (2 runs; 12 and 20% less in the last third than the run beside it) | 11.9, 5.3, 4.6 | 4.5, 2.1, 2.0 |

In a small batch 45% of the items are new names. The block lookup missed each of them, and the fallback then probed
twice more. One probe that also inserts cut parsing from 308 to about 215 microseconds in a loop. Creating a Zstandard
context took 13 to 15 microseconds, on each side. The machine was also less loaded from the third row on, which may
explain part of that step: starting a process took 1.7 to 2.0 s instead of 2.2 s.

That table overstates the gain: its first row ran alone, on a busier machine and with native memory tracking. Huge pages
were also dropped, for their [stalls](acknowledgement-latency.md#packed-processes). The old and the final build side by side:

| Build | Primary CPU s | Replica CPU s |
|---|---|---|
| Old | 15.8, 7.2, 6.0 and 12.6, 8.9, 7.1 | 6.0, 3.2, 2.4 and 5.1, 4.0, 2.6 |
| Final | 11.6, 6.9, 5.8 and 11.1, 7.5, 6.3 | 4.7, 2.7, 2.1 and 4.3, 3.0, 2.5 |

**A load takes 15% less CPU time, and still misses the target.** The primary makes 305,000 baskets a CPU second from a cold
start. The last third of seven runs made 395,000 to 488,000. The compilers take 6.5 s of a load, and Jetty is interpreted for
the first few thousand requests. The benchmark process takes about 20 s, generation included, and was not profiled. The
remaining profile is flat, so the target probably needs a request with several batches.

| Failed option | Primary CPU s | Beside it |
|---|---|---|
| One parser at a time, so that 32 request threads do not starve the compilers | 12.7, 6.9, 5.7 | 12.4, 6.2, 5.3 |
| Compiling the plumbing 5 times as early | 13.8, 5.6, 4.7 | 11.2, 5.9, 5.3 |
| `InlineSmallCode=600`; `Tier4InvocationThreshold=600` | 10.1, 6.2, 4.9; 9.1, 5.5, 4.8 | Within the noise |

The first of these seemed to gain a quarter, against a run with a profiler attached. Only the side-by-side run refuted it.

## Acknowledgement latency

The causes and later figures are in [acknowledgement-latency.md](acknowledgement-latency.md).

One client sends 580 baskets on a new connection, then waits 20 ms.

| Site | Writes | p50 | p99 | Maximum |
|---|---|---|---|---|
| Idle | 300 | 12.0 ms | 27.6 ms | 37 ms |
| During cold queries | 4,154 | 11.9 ms | 36.2 ms | 278 ms |

In that run the query at 0.05% took 21 s, and those at 0.005% and 0.003% reached their 60 s timeouts. The cause was
not isolated: scans run at low priority, the cores were contended, and writes came at 18,000 times the normal rate.

## Recovery

One run each, with 10.1M baskets in 17,414 records.

| Event | Time |
|---|---|
| Launch of a killed replica, to the next acknowledgement | 3.7 s |
| The same with an empty disk | 5.8 s |
| Kill of the primary, to the next acknowledgement with the spare | 18.5 s, of which 15 s is the silence timeout |
| `backup` | 2.3 s |

## Limits

The first memory budget charged 16 times a body's size. That was wrong for a body of distinct short names: 4 MB
of them exhausted a 128 MiB heap. The budget now charges 12 bytes for each body byte and 200 for each possible name,
and `HeapLimitTest` runs the worst bodies under that heap.

The first 413 was sent without reading the body. Python's `http.client`, which sends everything before it reads,
saw a broken pipe instead, and the API tells a client to repeat after that. The server now replies and then discards
up to 1 GiB.

## Small batches with ids, third attempt

`IngestionBenchmark --ids`, the primary pinned to one core of a machine at a load average of 30 to 80. Equal runs differed by up to 40%.
The target is 5.0 CPU seconds for each third.

| Build | Primary CPU s |
|---|---|
| Before | 16.7, 8.6, 7.7 and 15.0, 8.2, 7.7 |
| The changes below | 17.4, 9.8, 7.4; 17.4, 8.4, 6.9; 15.1, 7.7, 5.6; in a quieter minute 10.9, 6.8, 5.7 |
| Also one parser at a time (not kept) | 13.4, 7.6, 6.4 |
| The same, and C2 at niceness 0 (not kept) | 16.4, 8.4, 6.5 |

**The target is still missed, and the changes are within the noise of a whole process.** In a loop, in thread CPU microseconds for a batch:

| Step | Before | After |
|---|---|---|
| Parse, ids as strings | 169 | 159 |
| Parse, ids as integers, which took the general parser | 627 to 757 | 156 to 173 |
| Receipt check, now with overlapping cache misses and one probe to add | 46 to 53 | 30 to 38 |
| Encode and hash | 156 | Unchanged |

That work is 0.35 ms of the 1.3 ms that a batch takes in the last third. The target allows 15 s for the load, of which the compilers
alone take 5 to 7 s. The compilation log shows why the first third is slow: under 32 runnable request threads, C2 finished about 150
methods in its first 10 s, and the receipt check ran with profiling for 11 s. The guess that more CPU for C2 would fix it was wrong:
the compilations cost the same whenever they run. A smaller Zstandard hash table saves 25 microseconds, and was not kept because it
was not measured on large batches.

A request with several batches would remove the remaining cost, which is for each request. It was not built: a store that catches up sends at
most 144 batches for each day, and `ingest` loads a history in batches of a day, which meet the target.
