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
