# Comparison with the baseline

## Current comparison

- [Baseline](baseline.md): `d62f816c9cd973f96a714856dd02eefe71b9b881`
- Candidate: `34ff90779d0592dfe955aa09839354adc56434b6`

### Method

The method and the machine type are those of the [earlier comparison](#earlier-comparison): three alternating runs of
each commit, baseline first, without warm-up. The CPU has AVX2 but no AVX-512. The builds and the candidate's startup
caches were created before the timed runs. Both commits generate the same `site.dat`, by checksum.

```sh
# Untimed, in each checkout. Nobody tuned on this seed; we did tune on kosarak.
bin/bordermine --version
bin/bordermine generate --baskets 7500000 --seed 81527 > ../site.dat
zcat ../shared/data/kosarak.csv.gz | tr ',' ' ' > ../kosarak.dat
head -n 20 ../kosarak.dat > ../tiny.dat
bin/bordermine mine ../tiny.dat --min-support 30% --format ndjson

# Concurrent series
../candidate/benchmarks/measure-checkout.sh ../site.dat

# Idle series: one command at a time
time taskset -c 0 bin/bordermine mine ../site.dat --min-support 0.005% --format ndjson > ../r.ndjson
time taskset -c 0-7 bin/bordermine mine ../site.dat --min-support 0.005% --format ndjson > ../r.ndjson
time taskset -c 0 bin/bordermine mine ../kosarak.dat --min-support 0.2% --format ndjson > ../r.ndjson
```

The idle commands first ran after each concurrent run, but an unescaped `%` in `TIMEFORMAT` discarded their times. We
repeated them on a second fresh machine of the same type, so compare times only within a series.

### Every run

The ratio is the candidate's median over the baseline's. It is bold where the medians differ by more than the baseline's
range.

| Concurrent series | Baseline, runs 1-3 | Candidate, runs 1-3 | Ratio |
|---|---|---|---|
| `replay`: warm p50, ms | 35, 24, 24 | 27, 26, 24 | 1.08 |
| Warm p99, ms | 590, 364, 356 | 411, 367, 385 | 1.06 |
| Warm p99 at 0.05%, ms | 180, 59, 76 | 66, 97, 58 | 0.87 |
| Warm p99 at 0.005% (the maximum of about 45), ms | 869, 517, 610 | 627, 523, 522 | 0.86 |
| Cold 0.05%, s | 2.90, 1.72, 1.70 | 1.80, 1.81, 1.72 | 1.05 |
| Cold 0.005%, s | 16.71, 13.20, 12.83 | 8.11, 7.29, 7.70 | **0.58** |
| Steady phase: scans | 261, 268, 267 | 16, 16, 16 | **0.06** |
| Steady phase: cross-site kB | 1,946, 1,960, 1,964 | 1,463, 1,460, 1,462 | **0.75** |
| Steady phase: polled itemsets | 0, 0, 0 | 0, 0, 0 | |
| Steady phase: acknowledgement p99, ms | 61, 40, 42 | 19, 21, 17 | **0.45** |
| Steady phase: site CPU, s | 57.7, 45.3, 45.1 | 39.1, 37.0, 34.6 | 0.82 |
| `mine`: 0.05%, s | 13.94, 10.73, 11.48 | 5.60, 5.76, 5.82 | **0.50** |
| `mine`: 0.005%, s | 18.59, 14.97, 15.10 | 11.88, 11.89, 12.10 | 0.79 |
| One site: cold 0.05%, s | 17.26, 14.98, 14.08 | 10.52, 9.51, 10.11 | **0.67** |
| One site: lowered to 0.005%, s | 29.08, 24.01, 25.15 | 24.08, 22.67, 22.63 | 0.90 |

| Idle series: `mine`, s | Baseline, runs 1-3 | Candidate, runs 1-3 | Ratio |
|---|---|---|---|
| `site.dat`, 0.005%, 1 core | 16.01, 14.46, 14.90 | 9.80, 10.34, 13.20 | **0.69** |
| `site.dat`, 0.005%, 8 cores | 4.98, 4.51, 5.29 | 3.12, 3.07, 3.71 | **0.63** |
| Kosarak, 0.2%, 1 core | 4.85, 4.81, 5.55 | 1.19, 1.05, 1.20 | **0.25** |

No `replay` found a violation or reported a failed query; each checked 683 to 691 exact results. The checksums of the
sorted results agree in every run of both commits:

| Input | Itemsets | `cksum` | Returned by |
|---|---|---|---|
| `site.dat`, 0.05% | 18,275 | 3547875519 | `mine` and the one-site cluster |
| `site.dat`, 0.005% | 799,447 | 644697170 | `mine` on 1 and 8 cores, and the one-site cluster |
| Kosarak, 0.2% | 39,464 | 1963169714 | `mine` |

### Conclusions

- `mine` is 2.0 times as fast at 0.05%, 1.3 to 1.6 times at 0.005%, and 4.1 times on kosarak.
- The cluster's clear gains are the cold query at 0.005% on 16 sites, the cold query at 0.05% on one site, and the
  scans, bytes and acknowledgement latency of the steady phase. The first has the same ratio as in the earlier
  comparison, so the work since then shows no gain there. Scans fell from 64 to 16 since then, but not to zero.
- **Three medians got worse:** warm p50 by 8%, warm p99 by 6% and the cold query at 0.05% on 16 sites by 5%. All lie
  inside the baseline's range, so three runs establish neither a regression nor a gain.
- **A site on one core needs 22.7 s for the cold query at 0.005%, against a target of 15 s.** Its gain of 10% is smaller
  than the baseline's range. `mine` needs 11.9 s for the same result; we did not measure where the difference arises.
- **The speed-up of `mine` on 8 cores is 3.3, against a target of 6** and the baseline's 3.0. Its median user time rises
  from 10.0 s on one core to 18.6 s on eight.
- `mine` at 0.005% on one idle core takes 10.3 s here, against 7.0 s in [mine-command.md](../decisions/mine-command.md) on the loaded
  development machine. That machine has AVX-512 with a vector population count, which is the probable cause, but the
  seed differs too and we did not isolate either.
- In the concurrent series, the baseline's first run was again the machine's first and the slowest on every timing,
  which widens its range. `mine` at 0.005% and the site CPU time beat every baseline run, but by less than that range.
  In the idle series, the candidate's 13.20 s coincided with contention on the host: the virtual CPUs waited about 1 s
  in each commit's third run, and at most 0.01 s in the others.

## Earlier comparison

- [Baseline](baseline.md): `d62f816c9cd973f96a714856dd02eefe71b9b881`
- Candidate: `7ef54cb3559171d945f7de23d4d645e985f5e605`

### Method

The commits alternated, baseline first, three times each without warm-up, on a fresh AMD EPYC virtual machine with 32
cores and 126 GiB. It ran nothing else, but its host is shared, and its CPU reports no vector population count.

```sh
bin/bordermine generate --baskets 7500000 --seed 60413 > ../site.dat   # once; nobody tuned on this seed
../candidate/benchmarks/measure-checkout.sh ../site.dat                # in each checkout
```

The script runs three parts **concurrently on disjoint cores**, so they share caches and memory bandwidth. Both clusters
are new in each run, with `--no-count-ahead` and without link limits.

| Part | Cores | Work |
|---|---|---|
| `replay` | 0-23 | `--scale small --duration 30`, seed 1: 16 sites in 4 processes, 1M baskets, 40 analysts |
| `mine` | 24 | The whole command on `site.dat` |
| One site | 26, 28, 30: one each for the coordinator, primary and replica | Ingest `site.dat`, then time the whole `query` command (core 31) at 0.05% and then 0.005% |

### Every run

The ratio is the candidate's median over the baseline's. It is bold where the medians differ by more than the baseline's
range.

| Measure | Baseline, runs 1-3 | Candidate, runs 1-3 | Ratio |
|---|---|---|---|
| `replay`: warm p99, ms | 697, 462, 403 | 452, 392, 408 | 0.88 |
| Warm p99 at 0.05%, ms | 129, 110, 78 | 88, 68, 82 | 0.75 |
| Warm p99 at 0.005% (the maximum of about 45), ms | 861, 615, 608 | 836, 549, 569 | 0.93 |
| Cold 0.05%, s | 3.39, 1.75, 2.06 | 2.35, 2.08, 1.92 | 1.01 |
| Cold 0.005%, s | 19.36, 15.48, 14.90 | 9.80, 8.93, 9.03 | **0.58** |
| Steady phase: scans | 265, 264, 273 | 64, 64, 64 | **0.24** |
| Steady phase: cross-site kB | 1,943, 1,962, 1,948 | 1,536, 1,538, 1,530 | **0.79** |
| Steady phase: polled itemsets | 0, 0, 1,982 | 1,748, 1,748, 1,748 | |
| Steady phase: acknowledgement p99, ms | 154, 38, 42 | 31, 30, 30 | 0.71 |
| `mine`: 0.05%, s | 14.38, 10.63, 11.97 | 9.77, 8.40, 9.15 | 0.76 |
| `mine`: 0.005%, s | 20.52, 14.90, 16.29 | 14.90, 13.64, 14.34 | 0.88 |
| One site: cold 0.05%, s | 16.81, 14.94, 14.50 | 14.86, 14.13, 13.31 | 0.95 |
| One site: lowered to 0.005%, s | 31.46, 27.39, 27.08 | 24.66, 26.32, 24.84 | 0.91 |

No `replay` found a violation; each checked 683 to 690 exact results. In all six runs, `mine` and the one-site cluster
returned the same 19,063 and 846,470 itemsets and counts, by checksum.

### Conclusions

- The clear gains are the cold query on 16 sites, and the scans and bytes of the steady phase. Scans did not reach zero.
- `mine` at 0.05% and the one-site query at 0.005% beat every baseline run, but by less than the baseline's range. Its
  first run, which was also the machine's first, was the slowest on every timing.
- Warm latency did not change measurably.
- A site on one core needs 25 s for the cold query, against a target of 15 s, while `mine` needs 14 s with parsing. The
  25 s include the client's startup, 44 MB of output and a coordinator on one core; we did not measure their shares.
