# C11: growth without a shown bound

**Found by** the benchmarks and fault checks of 0.3.0.

## Tiers of abandoned queries, and the reply log: not reproduced

Scoped tiers are limited to 500, so the 354 that were seen are within the documented budget. I ran 40 clients for 240 s that sent 9,489 queries and left each after at most 2 s: 70% with `include`, 20% with
a set of sites, 10% with a lower threshold. The cluster had 12 sites, 200,000 baskets and a coordinator of 1.2 GB. It was one run, sampled every 10 s.

| | First 80 s | Second | Third |
|---|---|---|---|
| Tiers | 78 to 123 | 91 to 116 | 70 to 108 |
| Old generation after a collection, MB | 254 to 609 | 257 to 437 | 274 to 535 |
| Reply log, MB | 12 to 94 | 81 to 192 | 97 to 143 |

The log rose in a straight line for 150 s, which looked like the bug. That is the cleaner's slack of four segments, each holding 30 s of records. It then cleans without pause. `ReplyLogSizeTest`
shows the level under commits, and the reserve of the disk. The level of the log and of the heap at 600 sites was not measured here.

## Tests for two earlier fixes

| Fix | Test | With the fix | Without |
|---|---|---|---|
| 11473356, one computation of absent bounds at a time | `LateSitesTest`, through a new counter | 1 computation for 33 late sites | 27 |
| b87b779f, keeping the replies that a checkpoint needs | `ReplyLogSizeTest.restartDuringCleaningReadsOnlyTheCheckpointAndRecentReplies` | A restart reads at most 9% of the log | Up to 99% |

The second test existed, and passed without its fix. [reply-log.md](../../decisions/reply-log.md) blamed the frequent checkpoints of the simulation, and I first lengthened their interval to an hour. That changed nothing. The test stopped
counting after 0.4 s, when a restart that adds up all vectors has read only a quarter. It now counts for 3 s, against the same limit.

## A corrected batch keeps all later records: open

Without an automatic window, a batch that has been corrected and is never expired stops the log's base. Later payloads are still reclaimed and the index is mapped from files, so the heap is not
affected. The disk grows by about [355 bytes an operation](../../decisions/log-age.md), and a restart takes longer.

**The attempt.** I let `LogIndex.isRelocatable` accept corrected batches and their corrections. The log then dropped its records, but `CorrectionFaultsTest` got a wrong count (10 for 11) in one seed and failed in
another, and a rerun of the corrected file was refused as a conflict. A relocation copies the whole payload and has no field for the removed baskets. Copying only the others would not do either: the removed ones
must stay outdated exactly while their correction is unexpired, and that link is a sequence, which the relocation of either batch ends.

A fix needs a record that carries the removed baskets with the ids of their corrections, and that replication, counting, lookups and backups all understand. I did not build it: it changes the
log's format, and a mistake in it is a wrong answer, where the bug costs disk space.

**Test.** `LogBaseTest.correctedBatchKeepsNoLaterRecords` is expected to fail.
