# C740, C741: an epoch change waits for a bad disk without a timeout

**Found by** the independent tests of the core and of operations, on 0.5.0.

**How it showed.** A site took no write and its queries timed out, although two of its three nodes ran with intact disks.

- C740: the spare's syncs block while writes continue, and then a copy restarts.
- C741: one disk fails while the site is idle. Another node then restarts, or `replace-node` hands a copy over to the failed spare.

**Cause.** `Successions` neither drops a slow spare nor refuses it in a failover. `DiskProbe` probes only a disk that has already failed, so an idle one counts as good.
The voters then leave their epoch, and `EpochState.continueSuccession` waits for the node that cannot store the next one.

**Fix.** Each node [observes and probes its disk](../../decisions/disk-health.md), so a bad one is usually replaced before any other change. That alone only narrows the interval, so the protocol changed too:
a process that cannot store an epoch leaves its change once two other members can form a pair, and the survey that follows does not wait for its disk.

**Cost.** One sync of 4 KiB for each node of a site every 10 s. A disk that blocks just before a change stops writes for 5 s and a survey.

**Limit.** If the replica restarts while a record is on its way there, and the primary's disk fails before the spare has that record, the site waits for that disk and names it. The replica may have served the record
and then lost it with its disk, which no node can tell from never having received it. That is two machines that fail together.

**Tests.** The site's `FailoverTest.copyRestartsBesideAStalledSpare`, `nodeRestartsBesideAnIdleFailedDisk` and `handoverBesideAnIdleFailedSpareKeepsTheSiteWritable` were expected failures, and now require a write.
`BadDiskSimulationTest` draws the moment of five kinds of fault; I saw it fail with earlier forms of the fix. `EpochSimulationTest` and `SiteSimulationTest` run each seed with such faults too.
`spareThatCannotStoreAnEpochIsNamedWithItsCommand` asserted the stop. It became `spareThatCannotStoreTheEpochOfAFailoverIsPassedOver`, and `requiredCopyThatCannotStoreAnEpochIsNamedWithItsCommand` for the message.
