# The whole `mine` command

The target for `mine` is wall time on one core, so JVM startup, compilation and parsing count as much as the
[kernel](counting-kernel.md). The first version took 23 s at 0.05% and 41 s at 0.005% on 7.5M baskets, under load. Once
the kernel was fast, compiling and interpreting took a quarter of a run. The sections before
[the second pass](#second-pass) describe the first version, whose JVM options have been replaced.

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

## Second pass

The machine had a load of 20 to 150 on 32 cores, and equal runs differed by 15%. Unless stated otherwise, a figure is
the median of three to five alternating runs on one pinned core. **Paired** means that all variants ran at once on the
same core and their CPU times were compared, eight times. That cancels the host's noise and resolves about 1%. We
should have used it earlier: 585 runs with random options and an additive fit resolved little below 4%.

### Where the time went

Kosarak at 0.2% took 3.3 s, and a file of 20 baskets 1.1 s, although `java -version` takes 0.05 s. These parts come from
separate `perf` profiles and class loading logs, and overlap.

| Part | s |
|---|---|
| C2, when it is the only compiler | 1.0 to 1.3 |
| Page faults and other system time, with huge pages | 0.8 to 1.1 |
| picocli | 0.5 |
| Compiled search | 0.45 |
| Compiled parser | 0.25 |
| Opening 99 jars | 0.15 to 0.4 |

### Startup

The AOT cache had seemed useless, because three things hid its gain.

- picocli's class files are too old for the cache, and it reads annotations through proxies. `MineCommand` now parses
  seven common options itself. Every other option and every error goes to picocli.
- One class or resource outside the cache makes the JVM open the jars. The causes were the verifier loading
  `VectorPrimitives`, a logger in `ParquetTable`'s initializer, and `System.exit`, which looks for a logger.
- The cache links classes only without an incubator module, and only with the module options of the training run.

| Version, 20 baskets | s |
|---|---|
| Class archive | 1.13 |
| AOT cache | 1.02 |
| And no picocli | 0.56 |
| And no open jars, `BigDecimal`, `printf`, pattern switch, record `equals` or 16 MiB buffer | 0.12 to 0.15 |

The launcher script takes 12 ms, so we left it. The price is the first command after a build: creating both caches takes
12 s of CPU. A third cache for the vector path gained nothing measurable on 2M baskets (1.9 to 2.8 s against 2.1 to 2.4 s).

**JDK 25.0.3 accepts an AOT cache of another jar.** After we replaced the jars of an installation, `mine` ran the old
classes. The launcher now compares modification times itself.

### Compilation on one core

Each method with a loop was compiled once for each loop (on-stack replacement) and once more for its next call. The
options now let a method be compiled at an early call, and the recorded profiles send hot methods straight to C2.

| Change | Kosarak, 0.2% | 0.75M, 0.005% | Decision |
|---|---|---|---|
| No recorded profiles, paired | +7% | | Profiles kept above 1 MiB; they cost 20 baskets 0.1 s |
| No partial loop peeling, paired | -3% | -2% | Kept |
| Unroll at most 8 or 4 times, paired | -2%, -3% | -2%, +4% | 8 |
| No splitting of `if` blocks and earlier profiling of untrained methods, paired | -2% each | -1% each | Kept below 100 MiB |
| A training input 5 times as large, paired | -2% | | Rejected: +3% on retail |
| Huge pages, paired | +5% | +11% | Only from 100 MiB; they gain 2% on 7.5M baskets |
| C2 thresholds 3 to 7 times as high, paired | +2% | +11% | Rejected |
| No loop predicates, paired | +4% | +9% | Rejected |
| 256-bit vectors, paired | +3% | +11% | Rejected |
| Cache at a fixed address, paired | -2% | -1% | Rejected: it disables address randomization |
| No `String.intern` of names, paired | -1% | -1% | Not worth a switch |
| Chunks of 2 MiB in place of 4 MiB, paired | +3% | +2% | Rejected |
| Decode records in two loops, of which C2 vectorizes one, paired | -3% | -2% | Kept |
| Default thresholds, in the background; only C1; only C2 | 1.9, 1.7, 1.5 s against 1.4 s | | Tiers kept, in the foreground |
| No garbage collector, additive fit | +3% over all cases | | Rejected |

`LoopUnrollLimit=20` looked like a gain on kosarak and retail. It also kept C2 from vectorizing population counts, which
then took 865 ms in place of 250 ms on 0.75M baskets.

A young generation of 16 MiB cut kosarak's peak from 221 to 133 MiB and its system time from 0.23 to 0.12 s.

With only C2, the vector path spent 1.1 s in the interpreter and 1.4 s compiling. Tiers with early compilation of
`VectorPrimitives` cut 2M baskets from 3.4 to 2.2 s (separate series). Not inlining those methods cost 25 to 40% on 7.5M
baskets. The scalar and the vector path still break even near 100 MiB.

### Parser and result

| Change | Before | After |
|---|---|---|
| One-word keys for names of up to 7 bytes | About 4 ns a lookup in a microbenchmark | 12 to 15 ns in the command; removed |
| Numbers index an array, and a thread keeps its dictionary between chunks (7.5M baskets; not measured apart) | Reading 3.3 s, of which lookups 1.1 s | 2.3 s and 0.4 s |
| Format a run of equal numbers once, 1.5M rows (one run each) | Table 0.95 s, CSV 0.47 s | 0.34 s, 0.25 s |

One loop for lookup and append was no faster than two in the microbenchmark. We suspected a disabled speculative store
bypass, and a direct test refuted it. The counting sort of the rows, the 4 MiB chunks and the checks on undecoded names
were not timed by themselves.

On inputs that we did not tune on, one paired run each, the results were equal and the CPU time fell:

| Input | Before, s | After, s |
|---|---|---|
| 0.75M baskets of codes with up to 13 digits | 4.5 | 2.5 |
| 0.75M baskets, each item split into ten | 4.6 | 3.3 |
| 400,000 receipts as CSV rows | 8.7 | 7.4 |
| 100,000 JSON lines with long names | 3.2 | 1.5 |
| Kosarak, top 1,000 | 3.6 | 2.0 |
| Retail, closed at 5; rules at 15 | 5.0, 4.7 | 3.6, 3.0 |

### Several cores

Segments are now encoded in parallel; only assigning codes is serial. The larger loss was the JIT: all threads ran
profiled code and contended for its counters, for 0.8 s in the parser alone. Figures are for 7.5M baskets at 0.005%.

| Change | 4 cores, s | 8 cores, s |
|---|---|---|
| Low C2 thresholds and more compiler threads (they cost 11% on one core) | 3.3 to 3.3 | 3.6 to 2.4 |
| Mine a sample during reading, to compile the kernel | 3.5 to 3.3 | 2.8 to 2.4 |
| Compile in the foreground | No gain | 2.4 to 2.9; rejected |
| Only C2 | | 2.1 to 2.0; rejected, because it loses on two cores |

Some JVMs in these runs also allocated a vector for each forwarded record, a kernel defect that has since been fixed.
It doubled their search time, so small differences here are unreliable. Ordering and writing the result remain serial.

### Order of ties

`query` orders equal counts by plan index, which depends on the cluster's history, and `mine` by length and item
popularity. They could agree only if both sorted every result by its items, so we left them different.

### An unexplained failure

One paired run on kosarak ended with a non-zero status, and the script had discarded its output. There was no crash
report. 294 repetitions with the same builds and 472 with a later one all succeeded with identical results.

## Figures after the second pass

Commit `f1fb064`, which also has the faster kernel. `PeerBenchmark`, wall s (range), median of three alternating runs on
one pinned core, with four cases at once on different cores. **The load was 50 to 80 on 32 cores.** Generated baskets
have seed 23, which we did not tune on; we did tune on kosarak and retail. The large cases ran only the peers that were
fastest before.

| Input | mine | Apriori | Eclat | FP-growth | LCM | Fastest peer / mine |
|---|---|---|---|---|---|---|
| 7.5M, 0.05% | 5.93 (5.39-6.14) | 21.3 (20.7-25.0) | 38.9 | | | 3.6 |
| 7.5M, 0.005% | 7.70 (7.11-8.54) | | 62.3 (56.9-69.3) | | | 8.1 |
| 0.75M, 0.05% | 1.18 (1.07-1.21) | 1.81 (1.65-2.07) | 2.49 | 4.89 | 3.54 | 1.5 |
| 0.75M, 0.005% | 2.34 (1.75-2.38) | 14.6 | 4.66 (4.24-5.52) | 9.53 | 8.91 | 2.0 |
| kosarak, 1% | 0.91 (0.91-1.06) | | 1.35 | 1.24 | 0.94 (0.89-0.99) | 1.0 |
| kosarak, 0.2% | 1.35 (1.24-1.40) | 4.89 | 1.88 (1.76-2.11) | 3.38 | 2.57 | 1.4 |
| kosarak, 0.2%, 11 runs | 1.17 (1.08-1.38) | | 2.00 (1.73-2.42) | | | 1.7 |
| kosarak, 0.1% | 1.65 (1.50-1.88) | | 2.60 (2.55-3.00) | 6.10 | 4.74 | 1.6 |
| kosarak, 0.1%, 11 runs | 1.50 (1.47-1.66) | | 2.52 (2.30-2.91) | | | 1.7 |
| retail, 0.05% | 0.58 (0.55-0.62) | 0.31 | 0.17 (0.16-0.29) | 0.29 | 0.27 | 0.28 |
| retail, 0.005% | 1.10 (1.05-1.39) | 2.74 | 0.56 (0.45-0.58) | 0.77 | 0.91 | 0.51 |
| groceries, 0.05% | 0.39 (0.39-0.41) | 0.05 | 0.03 | 0.03 | 0.05 | 0.09 |
| bread_basket, 0.05% | 0.24 (0.23-0.25) | 0.01 | 0.01 | 0.01 | 0.01 | 0.05 |
| mushroom, 10% | 0.77 (0.76-0.84) | 0.26 | 0.07 | 0.06 | 0.12 | 0.07 |

All results were equal, except for the itemset that Borgelt's programs omit on mushroom. **Kosarak still misses the
factor of 2, and we lose on every smaller real file.** On kosarak, compiling takes about 0.3 s, and startup, the
interpreter and page faults about 0.1 s each. Further JVM options gained at most 3% each. We did not try perfect
extensions or merging equal baskets here; Eclat reduces kosarak to 296,000 distinct baskets of 990,000.

The generator's own text, three alternating runs at a load of 45, against commit `3ba1386`: wall s (range) / peak MiB.

| 7.5M baskets | 1 core | 8 cores | Speed-up |
|---|---|---|---|
| 0.05%, before | 7.0 (6.7-8.0) / 807 | 3.0 (2.9-3.4) / 1,872 | 2.4 |
| 0.05% | 4.8 (4.0-5.4) / 486 | 1.8 (1.6-2.0) / 824 | 2.6 |
| 0.005%, before | 11.3 (11.0-11.5) / 1,049 | 3.4 (3.3-3.7) / 1,997 | 3.3 |
| 0.005% | 7.0 (6.6-7.7) / 571 | 2.3 (2.2-2.6) / 947 | 3.1 |

**The speed-up of 6 is missed, and did not improve.** At 0.005% on 8 cores, startup and exit take 0.25 s, reading 0.8 s,
mining 1.1 s and writing 0.13 s. User time is nearly twice that of one core.

Also alternated with `3ba1386`: kosarak at 0.2% fell from 2.86 to 1.34 s, retail at 0.005% from 3.86 to 1.41 s, and 20
baskets from 1.02 to 0.21 s.

## Only options that gain 5% by themselves

The launcher had 31 `-XX` options. Each row below adds one to the parallel collector, the class archive and the vector module.
The figures are the mean CPU time of three paired runs of release 0.1.0 on one core and 7.5M baskets (seed 31), at a load of
37 to 60. The baseline took 10.6 s and 15.6 s.

| Change | 0.05% | 0.005% | Decision |
|---|---|---|---|
| No vector module | +3% | +32% | Module kept |
| `InlineSmallCode=600` | -5% | -8% | Kept |
| Early compilation of `VectorPrimitives` | -6% | -3% | Kept |
| All 21 compiler options, including `InlineSmallCode` | 0% | -8% | Removed: no better than that one |
| `-Xbatch` | +6% | -4% | Removed |
| `-Xmn16m` | -2% | -1% | Removed |
| Serial collector | +1% | -1% | Removed |
| Transparent huge pages | +24% | +7% | Removed |
| All options of 0.1.0 | -22% | -23% | |

The options gain more together than apart. In two further paired runs for each threshold, the kept set took 6 to 32% longer than
the full set, 16% on average. We accept that for a launcher that does not depend on one JIT version. Peak memory and the options
for more than four cores, which were removed too, were not measured again. The AOT cache stays for its 10% on small files.

The second option parser is gone, which by the table under "Startup" costs 0.5 s a run. `mine` now sorts ties by length and items.
