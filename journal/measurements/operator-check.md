# The independent check of operations and loading

A tester (a model) that wrote none of the code ran the release archive of b8a9c203 outside the checkout, after reading only the README, the changelog, `docs/` and the commands' help. It read the code afterwards.

**Setup.** `cluster init` with TLS and tokens: three coordinators and three sites, one with a spare, as ten processes on their own loopback addresses. They shared 3 cores of a busy machine, with 400 MB heaps and only the C1 compiler.
A script started `bordermine node` as the units do; systemd itself was not used. The data is the last 80 days of The Complete Journey (321,856 lines, 33,673 receipts), moved to the present and divided among the sites by store.
The oracle is a separate miner in Python over the input rows. Kills are `SIGKILL`.

## Operations

| Job | Faults | Result |
|---|---|---|
| `ingest --follow` of 242 files, some of them repeats | 30 kills of a feeder and 15 of a node. One site took no writes for 2 minutes, while 64 files waited. | 31,998 receipts and 23,376 itemsets equal the oracle. 99 exact answers during the run equal it at their cuts and include every file that was done before; the intervals of 9 approximate ones hold. |
| Bad files in the directory | | A truncated and a conflicting file were rejected with their messages; a second feeder was refused |
| A feed that stopped 15 days ago | | Named by `status` and `sitesWithoutBaskets`; the leader has the metric. The alert and the console were not tried. |
| Tokens that expire, cover two sites, or cover the catalog | | Each of 35 requests got the documented access. An open watch ended when its token expired. |
| `erase` of a corrected receipt on two dates | One copy was off | A search of all files and their Zstandard frames found its three marker items on all nodes before, only on the stopped node afterwards, and on none once that was ready. Later backups lack them. No reload, overwrite or expiry restored it. |
| A result of 7,098 itemsets | | Equal in DuckDB (Arrow, a Parquet file), polars (Arrow) and pandas (Arrow; the saved result's URL at each coordinator) |
| From 0.4.0, by the changelog, while tills write | A site stopped by kills; a node killed during its first start; two kills afterwards | 698 writes counted once. 24 exact answers were right, and 8 queries got `SITE_UNREACHABLE`, as stated. Its file was refused, and skipped after `adopt`. Starting 0.4.0 on an upgraded disk did no harm. |

**Not tested:** DuckDB's reading of a URL. It refused conda-forge's `httpfs` 1.5.1 as unsigned, and that check stayed on. polars cannot send a token with a URL, so the docs now say so.

### Rolling upgrade

No later release exists, so this step needed the code: the next release is a copy of the archive with the classes of `NextRelease`, and with the fixes below. The script switched the install link and restarted one node of each group at a time.
It upgraded, rolled back, upgraded again with five kills and two emptied disks, and finalized.

| Run | Writes | Queries over plain HTTP | Longest write with a spare: upgrade, rollback, upgrade | Without a spare |
|---|---|---|---|---|
| 1, from an empty window | 1,144, each counted once | 93 exact and right, 1 `UNAVAILABLE`, 1 `RESULT_TOO_LARGE`, 47 refused for a threshold below 5 baskets | 1.8, **9.9** and 1.0 s | 8 to 10 s |
| 2, from 4,090 receipts | 1,157, each counted once | 142 of 142 exact and right | 1.7, 1.1 and 1.2 s | 7 to 10 s |

In the slow pass the spare's takeover began at once, but each of its steps took 1 to 4 s instead of 0.05 s. Other jobs were writing to that disk; its syncs were measured only in run 2, where none took over 0.3 s during those passes. The cause is not proven; see [long pauses](../decisions/rolling-upgrades.md#long-pauses).

`finalize-upgrade` refused while a node was old or off. Afterwards the old release exited, except on the node that had been off, where its peers refused it.

## Loading

Each job was one documented command, with id fields, `--time-column` and a tag. It was killed up to twice at a random time and then repeated, beside other loads, while nodes were killed in turn: 23 kills of a loader and 29 of a node.
After each step, the basket count and all itemsets with a count of at least 8 (about 23,000) equalled the oracle.

| Job | Concurrently |
|---|---|
| Two first exports that overlap by 15 days | Each other |
| Two nightly exports with late rows | Each other |
| 800 corrections, refused without `--replace`; voids of 572 receipts, 72 before their sale | Each other, and a repeated nightly export |
| The old export again, and the sales of those 72 | Each other |
| A backfill of 28 days, one of them empty | The same backfill, and a nightly export |

On a local cluster, a trial (`retail.dat`) and a second file (`groceries.csv`) had the right basket counts after kills and a concurrent repeat.
Three scopes by tag, hour and weekday were exact under kills, and had sound bounds while a site was off. 46 trends by day, week, weekday, site, hour and tag, for an administrator and an analyst, had the true counts and measures or intervals around them.

## Finding a change's package

From the README and `docs/architecture.md`, the tester named the place of ten changes: an input format, a rule measure, a heartbeat field, an eviction rule, a `cluster` command, a stored field, a result format, the election timeout,
a scope's predicate and an alert. Nine had the right module; the alert had none, and the heartbeat was a guess. Only two had the right package, in modules that are about one package, because the page named none. It now has a table, which no new reader has tried.

## Faults found

No count was wrong, and no load lost or doubled a receipt. The check and the review of `erase` found [S270](../bugs/security/s270-follow-logs-baskets.md), [S271 to S273](../bugs/security/s271-erasure-misses-ids.md) and
[L274](../bugs/loading/l274-erasure-of-reused-numbers.md). The coordinators' reply log kept the name of an erased item that had been counted, which the guarantees now state.

## Notices

The jars of ASM and snappy-java hold no copyright line. ASM's manifest confirms BSD-3-Clause, and public copies of its sources and Snappy's `COPYING` confirm both lines of `THIRD-PARTY.md`. snappy-java also contains Bitshuffle, which was missing.
That page now has the attributions for the jars without a notice file whose projects have one, written from other versions of those files; it does not reproduce them. None was found for aircompressor or Hardwood.
A notice of Brotli4j from 2020 names GPL-3.0, but the POM of the shipped version and its later sources name Apache-2.0.

The build copies all 47 NOTICE files of the shipped jars unchanged, and `system-tests/test-release` compares them. The source jars of Jetty, Kotlin, snappy-java and Brotli4j have none either. Netty's source jar and
Jetty's distribution could not be downloaded. So those five projects' own NOTICE files, which are in no jar, remain attributions.

## The second check

Another tester (a model) followed the docs alone with the archive of ede646eb: three coordinators, a site with a spare and one without, on loopback with TLS, without systemd.

| Job | Result |
|---|---|
| `ingest --follow` of 121 files, with two kills of the feeder, one of the primary, and one of two site nodes and a coordinator at once | All 6,001 receipts counted once; the items and pairs equal those of `mine` on the files |
| `erase` | Its marker item has the count 0. The name stays in the input file and, since a query had counted it, in the reply log. |
| DuckDB 1.5.1 | Parquet from `query` and `to_arrow()` gave equal rows. conda-forge's `httpfs` was refused as unsigned again, so the docs describe a download, which was run afterwards. |
| An upgrade to a copy of the same archive, beside two tills and an analyst | No request failed. The longest write took 2.1 s with a spare, and the longest query 7.5 s. Without a spare, one write waited through both restarts, 37 s. |

| What misled | Now |
|---|---|
| The guide's `curl` printed `Redirected` at a follower, and with `-L` got 401 | It has `--location-trusted` |
| The feed used a node's bundle, with its keys, and refused a file with a till column; `erase` and DuckDB were missing | One path with a client directory and the same id fields, whose feed, `erase` and download commands were run from the page |
| No step put `bordermine` on the `PATH`, and the first example site had no spare | Both added |
| A refused file's message stays after its successful retry | The docs say to delete it |
| Progress read `checking, 0 of 0 sites done` | It omits the counts |

## Earlier releases

| Check | Result |
|---|---|
| The format versions in the files of `UpgradeTest` | Every version that a release wrote, except those of `clock`, which needs a window. `AutomaticWindowTest` now has each release's bytes; 0.4.0 wrote version 3. |
| A cluster of 0.4.0 with a window, started with 0.5.0 | Equal itemsets, saved result and settings |
| The tutorial of 0.4.0 on both releases | Equal output, except that `ingest` prints a line for each site |
| Its examples of queries and loads over HTTP, in Python and on the command line, with the tutorial's data and without mlxtend | They run, except `--replace-dates` without dates and an undated load into a window, whose steps the changelog has. Its own clients still query, and cannot load. |
| Options, Python signatures, public Java methods, HTTP fields and metrics of both releases | Only `--midnight` and the lookups and conditional inserts are gone, and three result records have further fields |
| A fresh clone | `demo`, the quick start and `system-tests/test-release` pass, on other ports. `bin/test` builds and starts its jobs. |
