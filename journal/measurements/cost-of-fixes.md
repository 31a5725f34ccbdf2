# What the fixes of 0.4.0 cost on the main path

`benchmarks/measure-checkout.sh` ran with a file of `generate --baskets 1000000`, on an otherwise idle virtual machine with 32 AMD EPYC cores. 0.3.0 (4c96068d) and ca055caf
alternated, three times each. Each cell has the median and the range. The replay has 16 sites and no tokens, so it omits the sync of the audit log. `ingest` and 600 sites were not timed.

| Figure | 0.3.0 | ca055caf |
|---|---|---|
| Replay: warm exact answer, median, ms | 25 (24-26) | 24 (24-24) |
| Replay: warm exact answer, p99, ms | 348 (329-704) | 293 (267-331) |
| Replay: first answer, p99, ms | 75 (63-178) | 63 (57-77) |
| Replay: cold query at 0.05%, s | 2.09 (2.02-2.11) | 2.01 (1.87-2.23) |
| Replay: cold query at 0.005%, s | 6.0 (5.7-8.0) | 5.5 (5.4-5.7) |
| Replay: acknowledgement of a batch, p99, ms | 28 (19-36) | 27 (23-29) |
| Replay: heartbeats in 30 s, kB | 132 (132-133) | 194 (192-194) |
| Replay: other bytes that left the sites, MB | 3.98 (3.97-3.99) | 3.98 (3.98-3.98) |
| One site: cold query at 0.005%, s | 12.6 (12.6-17.7) | 12.3 (12.3-12.5) |
| `mine` at 0.005%, s | 5.3 (4.4-5.7) | 4.3 (3.9-4.7) |

Only the heartbeats cost more beyond the noise: they take 47% more bytes. The first run, which was of 0.3.0, gives most of its upper ends.
Both commits gave the same itemsets, and no replay had a violation.

The same method compared f18dc4aa with e77b1234, between which each commit got its [second sync](../bugs/sites/l15-corrupt-last-record.md). A batch's p99 was 22 (22-23) and 25 (21-27) ms.
