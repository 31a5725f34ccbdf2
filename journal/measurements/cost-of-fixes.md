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

## The cost of each fix

On a cluster of 16 sites, the fixes up to ca055caf changed no median query time beyond the noise of [three runs](#what-the-fixes-of-040-cost-on-the-main-path). Heartbeats take 47% more bytes. Costs without a figure were not timed singly.

| Path | Cost |
|---|---|
| Each commit | A second sync on each copy: 29 to 73% more latency and 11 to 38% fewer batches a second, in [three pairs of runs](../bugs/sites/l15-corrupt-last-record.md) on a loaded machine |
| A change of the catalog, a group or the membership | It waits for the sites to store its [mark](../../docs/coordinators.md#lost-changes) |
| `ingest --additional` or `--replace-dates` without ids | The site may read its whole window |
| Python's dated receipts, and `ingest --batch-id` | They are sent twice, and the site reads their date's batches: [58 instead of 16 ms](../bugs/loading/w87-plain-ids-beside-marked-ids.md) for a Python insert beside 1,440 batches |
| A batch with non-ASCII receipt ids | The site and `ingest` normalize each id, to [compare its spellings](../../docs/ingestion-api.md#receipt-identity) |
| Each audited request | One sync of the audit log |
| `ingest` | It lists all of its batches at each site, sends undated receipts twice, and sends each file without ids separately |
| Dated receipts | Python lists the batches of later dates. Before dates that another client may have loaded without a date, or with mostly changed receipts of an earlier release, each date takes up to 8 more lookups. A backfill of 60 dates before 4,000 batches of tills takes [12 instead of 1.4 s](../bugs/loading/w92-python-dated-reload.md). |
| Rules, comparisons, substitutes | They wait for a slow site |
| A coordinator's start | It reads its Raft log twice. Restarted sites, and uncertain ones, wait until its tiers are restored. |
| The leader of three | One test write a second; a failover if none succeeds for 10 s |
| A lowered threshold, and scoped queries | They may wait for memory, evict idle tiers, or get `OVERLOADED`, also beside a tier that an unreachable site needs. Each 256 MiB of heap permits one scoped build. |
| An oversized query beside a slow site | It waits for that site's counts, and may time out instead of being refused |
| An analyst reads an administrator's unsaved result | Each request checks its scope, and may be refused |
| A change of `windowDays` or `timeZone` | A site expires nothing until its two copies and the leader have it. Undated batches may get 503 while the copies differ. |
| A change of `minDisclosedCount` | The [highest value](../../docs/security.md#small-counts) of the leader and the site nodes applies, so a lowering needs a restart of all of them. While a copy is down, analysts' requests for saved results wait until 5 s after the leader's start. |
| A change of the catalog or a group while `status` warns of lost changes | Running requests that have read it get `UNAVAILABLE` |
| A node's restart, with three coordinators | For 60 s, each Raft reply names its former process. If that process is still connected, open queries probe the sites again. |
| A watched set | Each change costs a refresh |
| `--save` | The output file is written twice, and `--metadata` downloads twice |
| An analyst's date range | No answer from a site's earlier counts, if its later batches may have [filled a small day](../../docs/security.md#small-scopes) |
| Approximate answers in a secured cluster | They list no itemset with fewer than 5 counted baskets, unless the threshold is below 5 |
| Large filters, counts and saved results | `OVERLOADED` beyond their [shares of the heap](../../docs/query-api.md#limits) |
| A site whose distinct items take a quarter of its heap | New items get 413 |
| A site process with 10 or more copies | `RESULT_TOO_LARGE` before their counts [fill its heap](../../docs/site-counts.md#memory-budget), also for some plans that barely fitted |
| A site process with a small heap | At most one scan thread for each 128 MiB, but at least two |
| A refused `topK` search during an expiry | It repeats its last refused threshold |
| `topK` beside a tier that takes most of the memory | Up to 6 s for each refused threshold |
| A site whose two replaced machines still replicate beside the new ones | No exact answer until the former pair is stopped |
| A site machine that rebooted while no coordinator ran | It does not help to [prove a coordinator's disk](../../docs/coordinators.md#uncertain-sites) |
| An undated batch while the copies' clocks show two dates and no coordinator is known, or while theirs and the coordinator's all differ by over a day and no reading is corroborated | 503 |
| A site with one running copy | 503 for [lookups and current listings](../../docs/ingestion-api.md#current-reads), so `ingest`, `expire` and Java's `listBatches` treat it as down |
| A machine that was suspended for over a day | Expiry waits for `clock/confirm` |
