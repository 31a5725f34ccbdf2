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
