# What the fixes of 0.4.0 cost on the main path

`benchmarks/measure-checkout.sh` ran with a file of `generate --baskets 1000000`, on an otherwise idle virtual machine with 32 AMD EPYC cores. 0.3.0 (4c96068d) and 0588f754
alternated, three times each. Each cell has the median and the range. The replay has 16 sites and no tokens, so it omits the sync of the audit log. `ingest` and 600 sites were not timed.

| Figure | 0.3.0 | 0588f754 |
|---|---|---|
| Replay: warm exact answer, median, ms | 29 (27-35) | 29 (28-31) |
| Replay: warm exact answer, p99, ms | 476 (427-735) | 371 (323-724) |
| Replay: first answer, p99, ms | 142 (118-155) | 116 (86-417) |
| Replay: cold query at 0.05%, s | 2.41 (2.37-2.43) | 2.49 (2.23-4.05) |
| Replay: cold query at 0.005%, s | 6.8 (6.4-10.1) | 6.7 (6.5-9.9) |
| Replay: acknowledgement of a batch, p99, ms | 28 (27-46) | 43 (26-115) |
| Replay: heartbeats in 30 s, kB | 135 (133-135) | 193 (192-214) |
| Replay: other bytes that left the sites, MB | 3.99 (3.99-3.99) | 3.97 (3.95-3.99) |
| One site: cold query at 0.005%, s | 15.2 (13.5-18.1) | 14.6 (13.8-16.9) |
| `mine` at 0.005%, s | 6.5 (5.3-6.6) | 5.5 (4.8-5.6) |

Only the heartbeats differ beyond the noise: they take 43% more bytes. The second run of 0588f754 waited 321 s for the host's CPUs, against at most 49 s in the others, and gives most of its upper ends.
Both commits gave the same itemsets, and no replay had a violation.

The same method compared f18dc4aa with e77b1234, between which each commit got its [second sync](bug-l15-corrupt-last-record.md). A batch's p99 was 22 (22-23) and 25 (21-27) ms.
