# The cost of `ingest` against 0.4.0

The requirement: `ingest` of 7.5M baskets, with and without ids, is no slower than at 6566578f (0.4.0) and needs no more memory, and a nightly file costs the same on a full window as on an empty one.
The first sections measure a7face9c on a busy machine. [After two changes](#after-two-changes), on an idle one, time and memory are at or below those of 0.4.0, with the exceptions named there.
[release-comparison.md](release-comparison.md#loading) has the last comparison.

| Part | Result | Old against new |
|---|---|---|
| Without ids, time | Met | First load: 8.5 to 21.6 s against 6.1 to 6.6 s. Repeat: 3.3 to 8.4 s against 2.8 to 2.9 s. CPU time is lower in every run. |
| Without ids, memory of the first load | Met | About 1,990 against 1,260 MiB |
| Without ids, memory of the repeat | **Missed** | About 720 against 880 MiB, higher in all three pairs |
| With ids, time | **Missed** | First load: 67 and 72 s against 79 and 94 s, with 15% more CPU time in both pairs. Repeat, one pair: 85 against 99 s, with 8% more CPU time. |
| With ids, memory | Not established | The first load of each build peaked near 5 GiB once and near 9 GiB once. The one repeat needed 3% more. |
| Nightly file | Met | New build: 4.3 to 4.8 s on a full window, 4.1 to 5.6 s on an empty one, with CPU time and memory within 5% |

## Method

- Each first load had a new cluster from `cluster start --sites 1` of the same build: a coordinator, a primary and a replica. The repeat followed on that cluster.
- The cluster and the command shared 8 pinned cores of a 32-core AMD EPYC virtual machine with 125 GiB, on JDK 25 with the default JVM options.
- Without ids: `generate --baskets 7500000` (439 MB), loaded with `--site site-000 --date 2026-12-29`.
- With ids: the same baskets as a CSV of `receipt,date,item`, a row for each item, in order over 90 dates (1.9 GB).
- Nightly: `generate --baskets 83000 --seed 2` as such a CSV on the 91st date. Full run 1 followed a repeat, and run 2 a first load. Run 3 loaded a 92nd date into the cluster of run 2.
- Each build first loaded the nightly file once to create its caches. The old build did so while the large CSV was being written. These runs are marked `warm-up` and are not compared.
- GNU `time` gave the wall time, CPU time (user and system) and peak resident memory of the command. The primary's peak is its `VmHWM` since its start, read after `count`.
- After every load, `count --json` reported the expected basket count, and every command exited with 0.

**Limits.** Other work ran on the machine, at a load average of 7 to 95, and one sample showed 22% steal time. Wall times are therefore noisy: the old build's first load without ids varies by a factor of 2.5.
Time allowed only two pairs of first loads with ids, and one pair of repeats. An [earlier pair](../decisions/ingest-command.md#cost) on four sites showed no slower first load with ids, so that miss needs confirming on an idle machine.
The command's heap may grow to 70% of the machine's memory, so its peak shows what the collector took, not the smallest heap that works. The nodes' CPU time was not measured.

## Every run, in order

| Build | Input | Load | Run | Wall, s | CPU, s | Peak, MiB | Primary's peak, MiB | Load average at the start | Baskets after |
|---|---|---|---|---|---|---|---|---|---|
| old | Nightly | warm-up |  | 6.2 | 6.8 | 569 | 532 | 20 | 83000 |
| new | Nightly | warm-up |  | 7.7 | 6.3 | 545 | 499 | 42 | 83000 |
| old | With ids | first | 1 | 66.6 | 67.8 | 5310 | 6386 | 60 | 7500000 |
| old | With ids | repeat | 1 | 85.0 | 83.9 | 8303 | 9636 | 55 | 7500000 |
| new | With ids | first | 1 | 79.0 | 78.2 | 8763 | 6501 | 95 | 7500000 |
| new | With ids | repeat | 1 | 98.7 | 90.7 | 8545 | 9585 | 80 | 7500000 |
| new | Nightly | full | 1 | 4.5 | 6.3 | 562 | 9585 | 57 | 7583000 |
| new | Nightly | empty | 1 | 4.1 | 6.1 | 544 | 511 | 55 | 83000 |
| old | Without ids | first | 1 | 8.5 | 12.2 | 1987 | 5281 | 55 | 7500000 |
| old | Without ids | repeat | 1 | 3.4 | 7.3 | 726 | 5306 | 50 | 7500000 |
| new | Without ids | first | 1 | 6.6 | 9.3 | 1265 | 5226 | 44 | 7500000 |
| new | Without ids | repeat | 1 | 2.8 | 5.5 | 864 | 5767 | 38 | 7500000 |
| new | With ids | first | 2 | 93.8 | 81.0 | 4907 | 7127 | 36 | 7500000 |
| new | Nightly | full | 2 | 4.8 | 6.4 | 542 | 7792 | 36 | 7583000 |
| new | Nightly | full | 3 | 4.2 | 6.5 | 552 | 8810 | 37 | 7666000 |
| old | With ids | first | 2 | 71.7 | 70.0 | 9566 | 6358 | 37 | 7500000 |
| new | Without ids | first | 2 | 6.1 | 8.0 | 1258 | 5203 | 19 | 7500000 |
| new | Without ids | repeat | 2 | 2.9 | 5.9 | 906 | 5721 | 17 | 7500000 |
| old | Without ids | first | 2 | 21.6 | 16.8 | 1977 | 5601 | 14 | 7500000 |
| old | Without ids | repeat | 2 | 8.4 | 9.9 | 708 | 6253 | 12 | 7500000 |
| new | Nightly | empty | 2 | 4.6 | 6.3 | 550 | 285 | 12 | 83000 |
| new | Nightly | empty | 3 | 5.6 | 6.4 | 566 | 504 | 10 | 83000 |
| old | Without ids | first | 3 | 11.1 | 15.1 | 2018 | 5375 | 10 | 7500000 |
| old | Without ids | repeat | 3 | 3.3 | 7.1 | 718 | 5578 | 8 | 7500000 |
| new | Without ids | first | 3 | 6.3 | 8.6 | 1261 | 5391 | 7 | 7500000 |
| new | Without ids | repeat | 3 | 2.8 | 5.6 | 879 | 5760 | 8 | 7500000 |

## After two changes

`benchmarks/measure-ingest` ran on 8 cores of an idle AMD EPYC machine, three times for each build in turn. The cells have the three runs in order. Every load reported the expected counts.

| 7.5M baskets, d5245bb0 | Wall, s: 0.4.0 | New | CPU, s: 0.4.0 | New | Peak, MiB: 0.4.0 | New |
|---|---|---|---|---|---|---|
| Without ids, first | 16.2, 8.2, 7.8 | 7.5, 7.3, 7.1 | 20.8, 12.0, 11.1 | 10.8, 10.8, 9.9 | 2570, 1976, 1956 | 1351, 1414, 1363 |
| Without ids, repeat | 3.7, 3.6, 3.2 | 3.7, 4.1, 3.5 | 7.6, 7.5, 6.3 | 6.7, 7.8, 6.7 | 710, 718, 702 | 631, 657, 652 |
| With ids, first | 62.7, 57.6, 53.8 | 54.5, 60.7, 52.3 | 65.4, 60.2, 56.3 | 65.4, 72.1, 62.2 | 4094, 5306, 4945 | 3771, 3681, 3666 |
| With ids, repeat | 53.3, 52.3, 52.2 | **65.2, 61.8, 57.8** | 58.7, 57.8, 58.4 | 78.2, 75.2, 69.6 | 4208, 4206, 3989 | 3703, 3699, 3696 |

| 5M baskets, c66259e4 | Wall, s: 0.4.0 | New | CPU, s: 0.4.0 | New | Peak, MiB: 0.4.0 | New |
|---|---|---|---|---|---|---|
| With ids, first | 66.3, 43.7, 37.5 | 37.0, 41.6, 35.9 | 67.5, 46.0, 40.4 | 45.7, 50.7, 44.6 | 4989, 5001, 3112 | 2543, 2528, 2598 |
| With ids, repeat | 40.5, 36.2, 36.6 | 38.9, 31.8, 33.4 | 46.2, 42.1, 42.3 | 48.8, 41.3, 42.7 | 4006, 2280, 4238 | 2365, 2350, 2468 |

The first run of 0.4.0 in each table has several times its usual system time, so it flatters the new build. Without it, a first load with ids still takes 10% more CPU time, and less wall time.
The repeat without ids was 0 to 0.5 s slower. The final build was not run on 7.5M baskets.

| Change | Own gain |
|---|---|
| d5245bb0: a young generation of at most 256 MB, and rows that share their repeated cells | The repeat without ids fell from about 880 to 650 MiB. The two were not measured apart. On 1M baskets, the collector's time rose from 1.0 to between 1.2 and 1.5 s. |
| c66259e4: a basket is emitted by item codes, so a chunk looks each name up once | 16.0 against 16.8 s of user time for 1M baskets, in one pair on a busy machine |
| c66259e4: the grouper's dictionary has packed keys in place of strings | 14.8 and 15.7 against 16.3 and 15.9 s |
| Not kept: a table of 65,536 recent cells by hash, so that an item allocates no string | 16.6 and 17.9 against 13.6 and 14.8 s. Each hit costs two cache misses, and a new string none. |

A wrong lead: every profile put 12% of the samples on one line of `TableReader.addText`, which compares two characters. Rewriting the line moved the samples to the next call and gained nothing.
