# What the fixes of 0.6.0 cost in loading and acknowledgements

The question: do the fences, fingerprints, whole-cell grammars and checks of the counts slow down ordinary loading?

**Method.** a05a61e1 (0.5.0) and 8d68eb02 ran alternately, three times each after one warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. Each run started a new cluster of one site.
The input was `generate --baskets 1000000` as a CSV of `receipt,date,item` over 25 dates. The correction replaced 100 receipts. Then one `curl` sent 2,000 batches of one basket, one at a time.

| Step | 0.5.0, three runs | 8d68eb02, three runs |
|---|---|---|
| `mine` at 1% | 7.53, 6.83, 7.03 s | 7.36, 7.01, 6.89 s |
| First `ingest` | 9.63, 9.35, 8.92 s | 9.36, 8.75, 9.63 s |
| Its repeat | 9.34, 8.80, 8.54 s | 11.56, 8.86, 9.92 s |
| `ingest --replace` | 1.22, 1.41, 1.27 s | 1.32, 1.41, 1.36 s |
| First `query` at 0.1% | 1.57, 1.20, 1.28 s | 1.39, 1.22, 1.34 s |
| Acknowledgement, median | 6.85, 6.41, 6.04 ms | 6.96, 6.47, 6.83 ms |
| Acknowledgement, p99 | 29.1, 24.5, 24.4 ms | 33.4, 23.8, 25.9 ms |

The repeat was slower in all three pairs, by 1 to 24%, and the median acknowledgement by 1 to 13%. The host delayed the first new run most: its CPUs waited for 5.2 s, against at most 1.2 s in the others.
The other steps show no difference beyond the noise. The runs measure all fixes together, and nothing at full size.

## Availability

Each bug's file has its own cost. These wait for an operator, where 0.5.0 went on:

- Expiry after a gap of over 24 hours that no [running clock](../decisions/running-clocks.md) vouches for.
- Answers after a loss of the coordinators' disks, until each absent site returns or is [named](../decisions/accepting-a-loss.md).

The independent test of the rolling upgrade from 0.5.0 measured a longest pause of writes of 1.27 s, and up to 4.2 s with faults on shared cores.

## The accounts and disk checks at size

The question for separate machines: with full-size sites at their documented heaps, on real disks and links, do the memory accounts, the checks of disk health or the site tokens refuse, evict or fail over in an ordinary day?
One machine holds only about four such sites. 64 sites on 14 machines answer it for the sites, and multiplied sites for the leader.

**They did not.** d0e67d9e ran the day and then the four events once, with seed 61843, which nothing was tuned on. The layout was that of [limits.md](limits.md#64-sites), with 8 GiB of heap for each coordinator. Reports: [the day](data/mid-d0e67d9e-day.txt) and [the events](data/mid-d0e67d9e-limits.txt).

| | Queries | p99; slowest | Refused | Timeouts | Recounted rows |
|---|---|---|---|---|---|
| The day | 6,093 | 1.83 s; 8.7 s | 0 | 0 | 9.7M, no violation |
| The events | 5,336 | 5.4 s after the return, 20 s after the expiry, 2.2 s with a frozen leader, 6.9 s after the restart | 0 | 5, all below 0.005% after the expiry | 16.9M, no violation |

No site logged a warning, no process ended by itself, and the leader changed only at the planned faults. Two count requests got `SITE_UNREACHABLE` for the sites that were cut off.
The earlier runs on this layout had a p99 of 1.83 s and 4 timeouts. They were on other machines, so the comparison shows no more than that nothing changed much.

## The multiplied day, before and after

The question: do the memory accounts and the checks of disk health add a refusal, a failure or a leader change at 600 multiplied sites, and what do they cost?

**They added none in three runs.** None of the 4,229 queries of 7a5ff7a9 failed, and none of the 4,201 of 2335e9ea. The leader changed once in each run, at the planned failure.
The day's waits and the leader's cores show no cost beyond the spread between runs. Two p99 figures were mostly higher, and one tier was larger; see below.

**Method.** 2335e9ea (before) and 7a5ff7a9 (after) ran alternately, three times each without a warm-up run, on one 32-core AMD EPYC virtual machine whose host has other tenants.
Each build prepared one snapshot with its own tools, both at the same time. Seed 58213 was new. The runs had the default heaps and CPU lists:

```sh
benchmarks/run-multiplied-sites DIRECTORY prepare CHECKOUT --seed 58213
PROFILE=0 benchmarks/run-multiplied-sites DIRECTORY measure LABEL --seed 58213 undisturbed:seconds=15 day:seconds=130
```

| | Before, runs 1 to 3 | After, runs 1 to 3 |
|---|---|---|
| **Day:** queries | 1,246; 1,284; 1,283 | 1,307; 1,230; 1,305 |
| Failed | 0; 0; 0 | 0; 0; 0 |
| Median, s | 0.51; 0.45; 0.43 | 0.41; 0.46; 0.41 |
| p99, s | 3.63; 2.92; 2.98 | 2.67; 4.92; 2.66 |
| Maximum, s | 7.78; 6.69; 6.15 | 6.70; 6.78; 6.05 |
| Answers with a reachable lagging site, % | 9.6; 6.9; 6.9 | 6.8; 11.2; 7.0 |
| Acknowledgements | 294; 294; 294 | 294; 303; 294 |
| Their median, ms | 22; 24; 24 | 23; 22; 21 |
| Their p99, ms | 61; 148; 119 | 82; 162; 168 |
| Their maximum, ms | 200; 247; 181 | 139; 185; 203 |
| The leader's cores until its failure | 3.6; 3.7; 3.7 | 3.8; 3.7; 3.7 |
| The next leader's cores | 2.9; 3.0; 2.8 | 2.9; 3.7; 3.0 |
| Tiers constructed | 5; 5; 5 | 5; 4; 5 |
| Tiers evicted | 1; 1; 1 | 1; 0; 1 |
| **Undisturbed:** queries | 129; 129; 130 | 129; 129; 129 |
| Failed or lagging | 0; 0; 0 | 0; 0; 0 |
| Median, s | 0.30; 0.32; 0.25 | 0.26; 0.26; 0.29 |
| p99, s | 0.63; 0.64; 0.52 | 0.76; 0.67; 0.71 |
| Maximum, s | 0.64; 0.70; 0.54 | 0.82; 0.86; 0.75 |
| Median of 9 acknowledgements, ms | 98; 103; 73 | 75; 79; 116 |
| Their maximum, ms | 119; 110; 84 | 85; 87; 124 |
| The leader's cores | 2.6; 2.6; 2.4 | 2.6; 2.6; 2.9 |
| **Whole run:** CPU time of all processes, s | 3,132; 3,018; 3,017 | 3,153; 2,937; 2,855 |
| The CPUs' wait for the host, s | 38; 25; 17 | 9; 15; 29 |
| Most steal in a phase, cores | 0.64; 0.51; 0.70 | 0.18; 0.60; 0.65 |

The first run of 7a5ff7a9 had `--check`, which its CPU time includes: none of 15,200 recounted rows in 15 results was wrong.

| Itemsets by the tier's floor | Before | After |
|---|---|---|
| 0.040%, undisturbed | 40,094 | 61,951 |
| 0.0044%, undisturbed | 1,517,425 | 1,511,826 |
| 0.0016%, undisturbed | 8,843,104 | 8,841,988 |
| 0.040%, the four tiers after the day | 40,099 to 46,178 | 45,131 to 64,924 |
| 0.0044%, after the day | 1,517,593 to 1,517,599 | 1,511,995 to 1,512,099 |
| 0.0016%, after the day | 8,844,891 to 8,848,686 | 8,844,992 to 8,846,759 |
| 0.0048%, after the day | 250 | 250 |

**What was worse.**

- The tier at 0.040% had 55% more itemsets, from the snapshot on. The cause is unknown. With one snapshot for each build, the runs cannot tell a change in the code from a difference between two preparations.
- The undisturbed p99 was higher in all three pairs, by 0.03 to 0.19 s, and the maximum by 0.16 to 0.21 s. Both rest on the slowest two of about 129 queries.
- The p99 of the day's acknowledgements was higher in all three pairs, by 14 to 49 ms. Their median was no higher, and their maximum was lower in two pairs.
- The second run of 7a5ff7a9 had the worst p99 and the most lagging answers of the six days, and its next leader used the most cores. Its host was no more contended than in the other runs.

**Logs.** No coordinator or real site logged an error, or a warning about memory, disks or leadership, in the runs or the preparations. Each eviction had the reason "another tier has later counts of a lagging site".
Both builds logged the same two other kinds of warning in each run: 5 to 8 times "Cannot copy the attachments" of a coordinator, and one failed append of Raft.

**Limits.** The figures show all 61 commits between the two builds together, and none after 7a5ff7a9. The day had 130 of its 576 s, so its launch was smaller.
Only the ten real sites have accounts and disks, and their evictions were not counted. No run had a small heap or a bad disk.
