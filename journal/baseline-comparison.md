# Comparison with the baseline

- [Baseline](baseline.md): `d62f816c9cd973f96a714856dd02eefe71b9b881`
- Candidate: `7ef54cb3559171d945f7de23d4d645e985f5e605`

## Method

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

## Every run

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

## Conclusions

- The clear gains are the cold query on 16 sites, and the scans and bytes of the steady phase. Scans did not reach zero.
- `mine` at 0.05% and the one-site query at 0.005% beat every baseline run, but by less than the baseline's range. Its
  first run, which was also the machine's first, was the slowest on every timing.
- Warm latency did not change measurably.
- A site on one core needs 25 s for the cold query, against a target of 15 s, while `mine` needs 14 s with parsing. The
  25 s include the client's startup, 44 MB of output and a coordinator on one core; we did not measure their shares.
