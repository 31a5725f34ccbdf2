# The whole `mine` command

The target for `mine` is wall time on one core, so JVM startup, compilation and parsing count as much as the
[kernel](counting-kernel.md). The first version took 23 s at 0.05% and 41 s at 0.005% on 7.5M baskets, under load. Once
the kernel was fast, compiling and interpreting took a quarter of a run.

## JVM options

Idle AMD EPYC virtual machine, one pinned core, 7.5M baskets (seed 1) at 0.05%, medians of three to six runs.

| Change | Before, s | After, s | Decision |
|---|---|---|---|
| Transparent huge pages | 10.5 | 9.6 | Kept |
| AOT cache | 9.6 | 9.8 | Rejected; the launcher has a class archive |
| Serial collector with a small young generation | 9.6 | 9.8 | Rejected |
| No loop unrolling | 9.6 | 9.3 | Within the noise |
| Only C2, in the foreground | 9.8 | 8.5 | Kept on one core |
| Compile the vector loops after 2% of the usual calls | 8.0 | 7.6 | Kept |
| `InlineSmallCode=600` | 7.6 | 7.2 | Kept |
| `CompileThreshold=40000` | 7.6 | 7.2 | Kept |

Small inputs never recover the cost of compiling the Vector API: kosarak at 0.2% took 5.3 s with it and 3.7 s without.
C1 alone was faster still, and we chose it. That was tuning on one file: C1 does not use the population count
instruction, and 0.75M baskets at 0.005% took 6.7 s. Tiered compilation with high C2 thresholds takes 3.7 s there, and
2.5 s in place of 2.1 s on kosarak.

## Parser

Best time of 60 for 16 MiB with 38,747 distinct items, two runs, under load. Each row includes the earlier ones.

| Version | ms |
|---|---|
| Branch-free delimiter search, keys packed in two words, one lookup at a time | 64, 60 |
| Bulk lookups without branches | 70, 67 |
| Delimiters eight bytes at a time | 73, 62 |
| Probe and verify in separate loops | 68, 57 |
| Hash table half as large | 62, 52 |

We expected much more from bulk lookups. Probing and verifying remain the largest part.

## Sizes

Seed 7, which we did not tune on. Idle machine, one pinned core, median of three: wall s / peak MiB (itemsets).

| Baskets | 0.05% | 0.005% | 0.002% |
|---|---|---|---|
| 0.75M | 2.4 / 307 (18,818) | 3.7 / 465 (862,247) | 6.0 / 873 (4,485,150) |
| 7.5M | 7.2 / 809 (18,723) | 11.4 / 1,048 (813,337) | 19.0 / 1,224 (3,403,403) (a) |
| 7.5M, 256-bit vectors (`-XX:UseAVX=2`) (a) | 7.1 / 810 | 11.9 / 837 | |
| 7.5M, scalar (a) | 9.2 / 806 | 15.5 / 840 | |
| 7.5M, 8 cores (a) | 2.6 / 1,994 | 3.3 / 2,052 | |
| 75M (b) | 66 / 5,121 (18,754) | 112 / 6,269 (809,353) | 132 / 5,150 (3,345,148) |

(a) Before the signature filter. (b) One run on a loaded machine, without the vector population count.

On 8 cores the whole command gains only 3.4 times. Startup and segment encoding are serial, and compiling takes as long
as the work.

## Peers

`PeerBenchmark`, median wall s (range). The peers are Borgelt's programs and LCM 5.3, compiled with `-O3`, SPMF, and
Spark 4.3.0 as `local[1]`. **The machine had a load of 80 to 120 on 32 cores**, and `mine` lacked the vector population
count. Eclat took about 1.5 times as long per item as in earlier figures from a calmer machine, so the ratios probably
favour us; repeat them on an idle one. Five runs where a range is given, otherwise one.

| 7.5M baskets | mine | Apriori | Eclat | FP-growth | LCM | SPMF, Spark | Fastest peer / mine |
|---|---|---|---|---|---|---|---|
| 0.05% | 8.6 (8.3-9.5) | 27.3 (21.5-33.0) | 44.9 (38.5-61.4) | 92 | 97 | over 300 | 3.2 |
| 0.005% | 13.1 (11.9-15.7) | 219 | 76.0 (64.9-93.0) | 157 | 239 | not run | 5.8 |

Three runs, one for SPMF and Spark. `mine` still used C1 alone here.

| Input | mine | Apriori | Eclat | FP-growth | LCM | SPMF | Spark |
|---|---|---|---|---|---|---|---|
| 0.75M, 0.05% | 3.15 | 3.19 | 3.94 | 7.39 | 4.67 | | |
| 0.75M, 0.005% | 7.78 | 17.6 | 5.19 | 12.2 | 8.08 | | |
| kosarak, 0.2% | 3.05 | 5.25 | 3.05 | 6.26 | 3.94 | 28.8 | over 100 |
| kosarak, 0.1% | 4.56 | 40.3 | 3.52 | 8.75 | 5.78 | | |
| retail, 0.05% | 1.19 | 0.33 | 0.21 | 0.36 | 0.35 | | |
| retail, 0.005% | 2.74 | 3.45 | 0.64 | 0.85 | 1.01 | 10.8 | over 100 |
| groceries, 0.05% | 0.68 | 0.06 | 0.04 | 0.04 | 0.06 | 1.19 | 22.3 |
| mushroom, 10% | 1.98 | 0.26 | 0.07 | 0.05 | 0.12 | 1.79 | 26.5 |

All finished results were equal, except that Borgelt's programs list one itemset fewer on mushroom, which has an item in
every basket. **We lose on every small file, and the target is missed on kosarak**, where we need half of Eclat's time and only
tie or lose. Startup alone takes half a second.

### Repeated at a lower load

Commit `1fa4c93`, with the vector population count and tiered compilation; seed 7, three runs. Four cases ran at once on
different pinned cores. **The load was 6 to 13 on 32 cores**, but rose to 64 in about the last third of the two 7.5M cases.
All results were equal.

| Input | mine | Apriori | Eclat | FP-growth | LCM | Fastest peer / mine |
|---|---|---|---|---|---|---|
| 7.5M, 0.05% | 10.2 (10.0-10.7) | 29.6 (28.6-30.5) | 52.6 (52.1-57.7) | | | 2.9 |
| 7.5M, 0.005% | 14.5 (13.0-15.5) | | 85.8 (84.3-86.2) | | | 5.9 |
| 0.75M, 0.005% | 5.12 (4.70-5.35) | | 6.14 (5.61-6.42) | 12.5 (12.5-13.3) | 10.8 (10.3-10.9) | 1.2 |
| kosarak, 0.2% | 3.59 (3.03-3.89) | | 2.87 (2.54-7.38) | 5.96 (5.64-8.29) | 3.56 (3.52-4.56) | 0.8 |
| kosarak, 0.1% | 5.79 (5.56-6.30) | | 9.30 (4.54-11.0) | 10.4 (8.85-12.6) | 9.09 (6.86-10.1) | 1.6 |
| retail, 0.005% | 3.68 (3.18-3.89) | | 0.69 (0.68-0.70) | 0.96 (0.87-0.99) | 1.08 (1.07-1.13) | 0.19 |

The ratios on 7.5M baskets held. The 1.6 on kosarak is no win: Eclat's runs differ 2.4-fold, and the fastest runs give 0.8.
The target is still missed there.

We expected shorter times, but nearly all were longer than at the high load, and `mine` took 1.3 to 1.4 times as long as
on the idle machine. The host is shared, and steal time was up to 3 cores, so the guest's load probably understates the
contention. A comparison on idle hardware is still missing.
