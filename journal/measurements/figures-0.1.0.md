# Figures of 0.1.0

T1 to T14 as that release measured them. [scorecard-0.4.0.md](scorecard-0.4.0.md) says which have changed since.

With 600 sites, 4.5 billion baskets and 40 analysts, the p99 wait for the whole exact result of a warm query is
**0.98 s**. Lowering the threshold from 0.05% to 0.005% without count-ahead takes **26 s**.
Each figure is from a single run unless it says otherwise. The raw reports are in [journal/measurements/data](data).

## Setups

| Setup | Description |
|---|---|
| Full | 600 sites with replicas, 4.5B baskets from a seed that nothing was tuned on. 75 virtual machines with 8 AMD EPYC cores and 32 GiB, each with 8 primaries and 8 replicas in one process: one core for each 7.5M baskets of a site, shared by its two copies. Three 8-core coordinators, no aggregators, TLS, no count-ahead. Links of 50, 10 and 2 Mbit/s at 30, 60 and 120 ms, emulated in the transport. Batches and queries arrive ten times as often as in a real chain. JVM options `-Xms12g -Xmx12g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`, and at the sites `-XX:MaxGCPauseMillis=20 -XX:MaxTenuringThreshold=2`. The machines' network is tunnelled, and their speeds differ by up to a factor of two. |
| Packed | All sites on 8 to 16 cores of one shared 32-core AMD EPYC machine, at a load average of 20 to 100. 20M baskets. |
| Site | One to five sites of 7.5M baskets on average, on that machine, without TLS. |

All these machines have AVX-512.

The full setup runs `replay --scale full --seed 90210` with the [roles for several machines](../../benchmarks/README.md#several-machines).
Its check covers every write and every cut, and recounts the itemsets of one or two queries a run. It found no violation.

| Run | `replay` options | Differences from the full setup |
|---|---|---|
| Ordinary | `--duration 112` | None |
| Faults | `--workload sale --allow-lag slow --duration 140` | A delay of 2.5 s at both copies of 8 sites; power loss of a site machine, then of the leading coordinator |
| Growth | `--workload growth --duration 120` | No link limits; 24 aggregators, one of which loses power |
| 6,000 sites | `--sites 6000 --seed 8086 --idle 20 --duration 120` | 24 aggregators with 4 cores; default pause options |
| Defaults | `--sites 200 --baskets 1500000000 --seed 6502 --duration 112` | 25 site machines, one coordinator, default JVM options |
| Rollout | The same with `--workload rollout --compression 200 --duration 220` | As for Defaults |

## Targets

| # | Measure | Target | Measured | Result | Run |
|---|---|---|---|---|---|
| T1 | Warm exact answer, p99 of over 1,000 queries | 2 s | 0.98 s; 0.93 s | Met | Ordinary; defaults |
| | At 0.05% | 1 s | 0.57 s; 0.67 s | Met | Ordinary; defaults |
| | Slowest of a burst of 40 | | 0.67 s; 1.06 s | | Ordinary; faults |
| | While new popular items arrive in regular batches | 5 s | 2.1 s | Met | Rollout |
| | While they arrive in 4% more baskets within a minute | 5 s | 24 s; 7.0 s at 0.05% | **Missed** | Growth |
| T2 | Cold, 0.05% to 0.005%, with link limits | 30 s | 25.9 s; 26.8 s | Met | Ordinary; defaults |
| | Without link limits | 15 s | 14.8 s | Met narrowly | Growth |
| T3 | First answer, p99 | 0.5 s | 0.21 s; 0.45 s; 1.8 s | Met, except under faults | Ordinary; defaults; faults |
| T4 | Warm first answer: share listed; cut age | 99%; 60 s | 100%; at most 4.2 s | Met | All |
| | Median width, in one recounted answer at 0.005% a run | 3% | 0 to 1.6%; 9.3% at 200 times the real batch rate | Met, except in the rollout; not recounted at 0.05% (a) | Ordinary, growth, defaults; rollout |
| T5 | Precision and recall 5 s into a cold query | 90% | 96.9% and 94.5%; a recall of 4% with default JVM options | Met only with a fixed heap | Ordinary; defaults |
| T6 | p99 at 0.05% with slow sites and a dead site machine; a dead aggregator; a cold query | 3 s | 2.5 s; 1.9 s; 0.32 s | Met | Faults; growth |
| T7 | Slowest query at 0.05% when the leader dies | 5 s | 3.4 s | Met | Faults |
| | From starting everything after a power loss | 60 s | 25 s, without link limits | Met | Full |
| T8 | Bytes a batch that keep the 0.05% set current | 1% of Count Distribution | 442 of 49,150 B, or 0.90%; 39% for tiny sites | Met narrowly; TLS would erase the margin | Site; packed |
| T9 | Exact refresh at 0.05% after one batch | 8 KB | 6.5 KB on average; 7.5 KB interpolated at 7.5M baskets | Met | Site |
| | The query of T2, from an average site | 4 MB | 1.77 MB | Met | Ordinary |
| T10 | Polls that a flash sale adds | 1% of FDM's | 0 as it arrives; FDM adds 3,656 on the packed setup | Met (b) | Faults |
| | Additional bytes from the other sites | 5% | 119 refresh bytes for each inserted basket, against 120 before | Met | Faults |
| T11 | `mine` on one core, 7.5M baskets, 0.05% | 2 x the fastest peer | 5.9 s against 21.3 s: 3.6 x | Met (c) | Site |
| | At 0.005% | 4 x | 7.7 s against 62.3 s: 8.1 x | Met (c) | Site |
| | Counting against the histogram floor | 5 x | 3.9 to 5.2 x, as the floor varies with the load | Borderline | Site |
| | On kosarak at 0.2% and 0.1% | 2 x | 1.4 to 1.7 x | **Missed** (c) | Site |
| T12 | Acknowledgement p99 during a cold query | 50 ms | 32 to 46 ms in five runs on one core at 10 writes a second; 141 ms at full scale | **Missed** at full scale | Site; growth |
| | Bulk load, baskets a CPU second | 500,000 | 940,000 in one-day batches; 305,000 in 10-minute batches | Met only with large batches | Site |
| T13 | Peak memory of a node with 7.5M baskets | 1 GiB | 800 MiB through cold queries; level over a turnover in 432 s, but with peaks of 1,157 MiB | **Missed** over that turnover | Site |
| | Disk over that turnover | 500 MB | 203 to 206 MB | Met | Site |
| T14 | Warm p99 with 6,000 sites; at 0.05% | 4 s; 2 s | 0.81 s; 0.68 s | Met with aggregators | 6,000 sites |

- (a) Packed runs down to 0.05% check every answer, and their largest median width rounds to 0.00%.
- (b) The next 35 s had 1,166 polls. Runs without a sale have such a step too, from drift, so its cause is not established.
- (c) Medians of at least three, against Borgelt's Apriori and Eclat on a contended host. Contention may favour `mine`.

T8 uses `replay --analysts 0 --idle 130`, and the baselines are described under [Workloads](../../benchmarks/README.md#baselines).
T11 uses [`PeerBenchmark`](../../benchmarks/README.md#the-counting-kernel). T12 and T13 use `io.bordermine.benchmarks.IngestionBenchmark
--cluster FILE --supports 0.05%,0.005%`, with `--rate 10` or `--rate 30 --turnovers 1`.

![Latency and bytes against sites and threshold](data/performance.png)

## Bottlenecks

| Case | Bottleneck |
|---|---|
| Cold query | 3 s to predict the plan, 12 s to scan on the slowest machine and add the counts, and 10 s of transfer on a 2 Mbit/s link. A heap that must grow doubles the prediction. Count-ahead, which is on by default, does this work before a query needs it. |
| Processors with only AVX2 | Probably the lack of a vector population count. On one core and 7.5M baskets at 0.005%, `mine` takes 10.3 s and the cold query 22.7 s ([medians of three](baseline-comparison.md)). |
| Days of baskets at once | Both copies count them for each tier, and each 1% of the window needs a refresh of about 1 MB. |
| Acknowledgements at full scale | About 23 ms even without a scan. Writes are probably too rare for the JVM to compile their path. The tail during scans did not appear on one machine. |
| Tiny sites | Where the threshold is below about two baskets a site, quotas prune nothing. 600 packed sites at 0.005% took 141 to 167 s cold on 8 cores, with a warm p99 of 2.2 s. |
| `mine` on small files | JVM startup and compilation. Native miners are faster: retail at 0.005% takes 1.1 s against 0.56 s. |
| `mine` on 8 cores | 3.1 times as fast as on one, against a target of 6. Startup, compilation and writing the result do not scale. |

## Interfaces

Measured on the shared machine, with a warm result of 818,000 itemsets where one is needed.

| Operation | Time |
|---|---|
| Whole result over HTTP; into pandas | 40 to 300 ms; 1.6 to 1.8 s |
| A page; a search | 4 to 7 ms; 18 to 50 ms |
| The first closed filter on a result; the first maximal one | 33 to 86 ms, or up to 475 ms in a new process; 119 to 216 ms |
| Top 1,000 rules | 130 to 280 ms, after an index of 0.1 to 0.3 s for each result |
| A page in the console, until painted | 60 to 122 ms |
| `ingest` of 7.5M baskets into 4 sites | 11.3 s |
| Writes resume on a spare, 7.5M baskets: 16 kills and pauses of either copy ([method](../decisions/copy-replacement.md#measurement)) | 2.7 to 3.6 s |
| Cost of TLS, small workload, three runs | Equal latency; 16 to 20% more site CPU; 38 bytes a message |
