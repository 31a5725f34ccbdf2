# What the fixes of 0.4.0 cost on the main path

`benchmarks/measure-checkout.sh` ran with a file of `generate --baskets 1000000`, on an otherwise idle virtual machine with 32 AMD EPYC cores. 0.3.0 (4c96068d) and 640a158c
alternated, three times each. Each cell has the median and the range. The replay has 16 sites and no tokens, so it omits the sync of the audit log. `ingest` and 600 sites were not timed.

| Figure | 0.3.0 | 640a158c |
|---|---|---|
| Replay: warm exact answer, median, ms | 28 (26-32) | 26 (26-27) |
| Replay: warm exact answer, p99, ms | 408 (309-674) | 322 (315-377) |
| Replay: first answer, p99, ms | 68 (63-303) | 86 (69-123) |
| Replay: cold query at 0.05%, s | 2.24 (2.22-2.28) | 2.24 (2.03-2.42) |
| Replay: cold query at 0.005%, s | 6.3 (5.7-8.4) | 6.4 (6.1-6.4) |
| Replay: acknowledgement of a batch, p99, ms | 25 (24-53) | 26 (20-37) |
| Replay: heartbeats in 30 s, kB | 133 (131-138) | 188 (186-192) |
| Replay: other bytes that left the sites, MB | 3.98 (3.97-4.00) | 3.99 (3.97-4.00) |
| One site: cold query at 0.005%, s | 14.2 (13.6-21.1) | 15.8 (12.7-17.4) |
| `mine` at 0.005%, s | 5.4 (4.9-5.7) | 5.0 (4.7-5.5) |

Only the heartbeats differ beyond the noise: they take 42% more bytes. The first run of 0.3.0 waited long for the host's CPUs, and gives most of its upper ends.
Both commits gave the same itemsets, and no replay had a violation.
