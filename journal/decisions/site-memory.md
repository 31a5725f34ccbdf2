# Memory and restart of a site node

Target: 1 GiB resident for 7.5M baskets at 0.005%. Measured on a real cluster of one site, with `-XX:MaxRAM=4g
-XX:ActiveProcessorCount=1` and a heap limit of 2 GiB: bulk load, then cold queries at 0.05% and 0.005% (1,027,368 tracked
itemsets, level by level). One run each, on a loaded machine.

The data is small: 168 MB of baskets off-heap, 17 MB of counts, and about 120 MB of live heap in all. Full collections
during scans left up to 311 MB. The collector decides the rest.

| Collector | Primary, peak | Primary, idle afterwards | Replica, peak |
|---|---|---|---|
| Serial, `-Xms64m` | 2,373 MiB | 2,373 MiB | 1,414 MiB |
| Serial, `-Xmx640m -Xmn96m` | 953 MiB | 953 MiB | 938 MiB |
| G1, `GCTimeRatio=3`, free ratio 10-30%, young generation 96 MB, periodic collection | 1,084 MiB | 507 MiB | 886 MiB |
| G1, `GCTimeRatio=2`, free ratio 5-20%, young generation 64 MB, periodic collection, fixed marking threshold, native heap trimming (chosen) | 976 MiB | 432 MiB | 739 MiB |

Wrong guess: that the serial collector with a small initial heap stays small. It grew the old generation to its limit during
the bulk load before it ran one full collection. A low heap limit meets the target too, but leaves no room for a larger plan.
The times of these runs varied by a factor of two with the machine's load, so the collectors' cost in time is unmeasured.

## Under a workload

`replay --workload growth --sites 1 --baskets 7500000 --analysts 2 --compression 60 --duration 80`, with the options of a
4 GiB machine and each copy pinned to one core. Other jobs used the same cores (load average 20 to 120), so only the memory
figures are comparable. The cold queries are speculated. In two runs the coordinator built a second 0.005% tier after the
new items, while the first was still active; one warm query then took 47 and 30 s.

| Run | Second tier | Peak MiB, primary and replica | Primary's page faults | Primary's system time, s |
|---|---|---|---|---|
| Before one-pass moves | Yes | 1,103 and 1,205 | 1.49M | 5.8 |
| Default options | No | 901 and 914 | 1.08M | 4.6 |
| `-XX:+UseTransparentHugePages` | No | 1,040 and 1,018 | 0.12M | 9.1 |
| `-Xms512m -XX:MaxGCPauseMillis=20` | Yes | 1,270 and 1,087 | 0.70M | 3.6 |

Neither option was adopted. Huge pages remove nine faults in ten but doubled the system time, probably because the heap
shrinks after each scan and is zeroed again. They may still win where a fault is more expensive. The target is missed while
a second large tier is built, and a run with 30 writes a second reached 1,116 MiB after its new items.

Through the load and the cold queries the primary peaked at 716 to 851 MiB, against 2,374 MiB at the `baseline` tag. That is
9.0M to 10.7M baskets for each GiB, against 3.2M.

An ordinary workload at `--compression 40000` hit its timeout after 175 s of writes, before a full turnover. The primary
stayed between 530 and 830 MiB with a peak of 977 MiB. Each copy's directory grew from 153 to 210 MB and stayed there for
the last minute.

## Cold queries under ingestion

At 30 writes a second on one shared core, the cold query at 0.005% took 97 and 74 s, against 18 to 32 s with few writes. In
the first run the two copies made 17 scans instead of 8 or 9, and the acknowledgement p99 was 116 ms over 1,457 batches (91
ms over 30 batches without a cold query). Collection pauses with the default options were at most 53 ms in the runs above.

Wrong guess: that a lower niceness would help. Side by side, the query took 74 s at niceness 10 and 76 s at 3, and that at
0.05% took 23 s at both. The cause was found later: see [acknowledgement-latency.md](acknowledgement-latency.md).

## Turnover

`IngestionBenchmark --supports 0.05%,0.005% --rate 30 --turnovers 0.1667`, each copy on its own core with the options of a
4 GiB host. This is 18,000 times the real rate. It saturates the primary, and drift grows the large tier every few seconds.
One run each; the kernel and the border also changed between them.

Native memory tracking shows about 350 MiB outside the heap, which stays level: 164 to 195 for baskets and buffers, 42 for
code, 46 for classes, and the collector's tables. That leaves about 670 MiB for the heap, so all changes concern it.

| Change, cumulative | Cold query, primary MiB | Turnover, primary and replica MiB |
|---|---|---|
| A kernel with one 175 MB array for each scan; huge pages; 50 writes a second | 1,081 | 1,375 and 1,111 |
| The scan drops its array when it ends | 940 | 1,120 and 1,723 |
| A standby drops replaced plan versions after 3 s; free ratio 10-15%; no huge pages | 898 | 1,288 and 1,010 |
| `HeapGrowthMonitor` collects after each 64 MiB of growth | 856 | 956 and 984 |
| Scans reuse the array; a fixed young generation; the monitor waits for a pause | 845 | 953 and 1,048 |
| The array fits every threshold (chosen) | 775 | 942 and 914 |

- G1 frees a large primitive array at any young collection, but not while a dead, tenured object references it.
- A standby that lagged behind a growing tier kept each version for 30 s, at about 42 MB for the plan and its counts.
- Marking starts at a fraction of the capacity. An array that finds no contiguous space raises the capacity, and garbage
  then fills it. JDK 25 has no soft limit for G1, and a low fraction makes it mark without end. Hence the monitor, whose
  cycles cost about 3% of the core under this load.
- The first monitor met the memory target and raised the acknowledgement p99 from 32 to 525 ms. It requested a collection
  exactly while a scan zeroed its new array, which cannot be interrupted and took up to 750 ms of page faults here. With
  reuse, the cold query at 0.005% allocates no such array, and the p99 is 32 ms again. The price is that an idle node
  keeps 185 MB until the soft reference expires.
- With a free ratio near G1's default reserve of 10%, the young generation shrank to a few regions and collections tripled.
- Smaller partitions would shorten that stall, but need more memory: 195 MB for three and 215 MB for five.
- C2 boxed a vector that a loop in `findIntersections` carried: 18.7 GB of garbage in two cold queries with new popular items,
  and a peak of 1,064 MiB. Counting lanes instead cut the young collections from 1,195 to 107, and the peak to 993 MiB.

### A whole turnover

The same command with `--turnovers 1`, from empty processes: the load, both cold queries, then 12,960 inserts and expiries in
432 s with 445 warm queries. Default options, one run. Pairs are primary and replica.

| Phase | Resident MiB at its end | Peak MiB | Disk MB | Acknowledgement p99 ms |
|---|---|---|---|---|
| Load | 339, 352 | 342, 352 | 154, 154 | |
| Cold queries | 768, 585 | 800, 589 | 177, 177 | 33 |
| First sixth | 989, 867 | 1,002, 1,034 | 203, 203 | 35 |
| Second | 980, 849 | 1,074, 980 | 204, 203 | 32 |
| Third | 1,143, 884 | 1,157, 1,042 | 205, 204 | 26 |
| Fourth | 992, 1,011 | 1,153, 1,011 | 205, 205 | 23 |
| Fifth | 911, 784 | 1,072, 1,134 | 206, 205 | 26 |
| Sixth | 835, 769 | 1,101, 1,010 | 206, 206 | 25 |

**Memory and disk are level, but the peaks exceed 1 GiB by up to 13%.** Tuning on a sixth of a turnover was too optimistic.
The peaks are mostly large arrays: that of the scans, several plan versions, and the reports of long refreshes. Sharing
arrays between plan versions, and letting only one scan hold a large array, were not tried.

A heap limit does not solve it. With `-Xmx672m`, half a turnover peaked at 1,052 and 1,005 MiB, each copy ran five full
collections, and the acknowledgement p99 of the last sixth was 140 ms.

## What keeps the counts small

- Counters are 1, 2 or 4 bytes wide, chosen for each page or block.
- The kernel streams candidates in chunks of 32,768. The first version returned one list at 12 bytes an entry and sorted it
  with 32 more, and it repeated the whole scan at a higher watermark if the list passed its limit. Now the watermark rises
  during the scan.
- The copies in a process share the item dictionary and the decoded plans. A site of 33,000 baskets with a budget of 8 MiB
  holds 0.4 MB of counts at 0.05% and 5 MB at 0.005%.

## Restart

The checkpoints take 0.5 MB at 0.05% and 6.8 MB at 0.005%; the whole data directory takes 129 MB. After a restart of all
processes, the cluster was ready in 8.5 s, and the `query` commands at the two thresholds took 2.4 s and 3.2 s. Neither copy
scanned its window. A recount of the two plans takes about 4 s and 7 s on one core, after the window has been loaded.

## Three tiers, without the monitor

The target became 2 GiB resident with tiers of 35,000, 1.5M and 7M itemsets. `HeapGrowthMonitor` polled ten times a second
and called `System.gc()`, so it was removed. `TierBenchmark` with `-Xmx2g` and one processor, one run each; it has no HTTP
server or log on disk, and runs one scan at a time. The live heap is 600 to 700 MB, of which the counts are 90 MB.

| Configuration | Peak resident MiB | Longest pause ms |
|---|---|---|
| G1's defaults, with a profiler; a scan returns its tracked counts as one list | 2,134 | |
| Tracked counts in chunks; young generation 64 MB, adaptive marking | 1,973 | 54 |
| The same; marking from 85%, default maximum free ratio | 2,157 | 45 |
| The same; the options of a one-site node | 1,778 | 35 |
| Those options; a large update collects its counts in pages instead of sorting them (chosen) | 1,526 | |

Wrong guess: that building the largest tier is the peak. It is the nightly expiry, whose 83,000 baskets change most counts.

A real node with those options built tiers of 35,000, 1.1M and 6.3M itemsets and grew them, during one insert and one expiry a
second (`IngestionBenchmark --rate 1 --supports 0.05%,0.005%,0.002% --turnovers 0.006`; one reported processor, not pinned).
In three runs the primary peaked at 1,501 to 1,649 MiB and the replica at 1,148 to 1,280. Through the query at 0.005% the
primary's peak was 1,122 MiB after a bulk load, and 749 and 817 MiB after a restart, so 1 GiB no longer holds reliably there.

## Memory that waited for the collector

Two kinds of memory were freed only by a collection of the old generation, which a half-empty heap does not run.

| Memory | Before | After |
|---|---|---|
| Small segments, after 5,000 batches through a window of 64 MiB | 758 MiB of direct memory (reported) | 76 MiB, level from the first 1,000 |
| Item codes of replaced counts, with a new item in each basket | 39 bytes of heap for each expired item | 1 |

| Option for segments (only the last was built) | Outcome |
|---|---|
| A shared arena for each | Closing it waits for every thread; see scaling.md |
| `malloc` and `free` | A late reader would crash the process |
| A periodic collection | Another JVM option, and memory still follows the rate |
| **A pool of blocks in eight sizes for each doubling, held weakly** | Reuse needs no collection, and the collector can still shrink the pool |

A reused block could give a late reader another batch's baskets, so a read checks its segment's reference count afterwards.

Counts now release their item codes when they are replaced, dropped, or have served as a fork. The cleaner remains for cancelled forks.
`SiteAgeTest` now has a new item in each basket, overlaps and corrections. After one and two years it has 51.3 and 51.2 MB of heap, 3.5 MB of
index and 3.9 MB on disk.

**Not solved: memory follows the number of requests within the retention.** A million one-receipt requests take 181 MB of index and
298 MB of disk, and 1.4 to 2.3 s to recover. A window of 7.5M such requests would hold 22M records, or 4 GB. Reading old headers from the
segments would put I/O on the event loop.
