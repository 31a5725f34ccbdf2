# L7: a site's backup was restored short, or taken from an outdated log

**Found by** the independent test of 0.3.0.

**How it showed.** A backup with one wrong bit in its last record, or without its last segment, restored with status 0 and lacked an acknowledged batch. And while no copy served, a replica
that ended at 1 of 5 was backed up, with the untrue warning that some nodes did not answer.

**Causes.** A backup was only a copy of the segments, so nothing said where it ends, and its last record was taken for a torn one. `SiteBackup` asked only serving copies what was committed.

| Place | Fix |
|---|---|
| The end of a backup | Segment 0 repeats the last header and marks it as committed. |
| A backup of 0.1.0 to 0.3.0 | `restore` refuses invalid bytes or later frames after the last intact record, and says where to truncate if that is accepted. A last frame that is merely cut off is accepted, because a backup of a running node can end so. |
| A stopped node whose last record is corrupt or missing | `backup` verifies against the node's `generation-*` and `committed` |
| Nodes that answer but do not serve | Their committed records are required too, unless their history was abandoned. So is the assignment's minimum record. |
| The warning | Says that the log is unconfirmed, whatever the reason |

**Wrong first idea.** A manifest file. It sorts after the segments, so an interrupted `rsync` loses it together with the last segments, and the rest looks like an old backup. Segment 0 is copied
first and needs no new format, and the recovery of any release verifies it.

**What remains.** Take an earlier release's backup with segments 1 to n, and one with 1 to n + 1 that has lost the last. A sealed segment has no trailer and names no successor, so both have the same files and bytes, and P88 requires
that the first opens. Likewise, one that was cut off within its last payload equals the backup of a running node during that write. `restore` says that it cannot verify the end, and names the sequence.
Any other damage leaves bytes after the last intact record, or a frame that names a missing one, and is refused, as is a [damaged segment 0](l36-damaged-backup-end.md). If any node knows of a later record, the
restored site [stops](../membership/w1-lost-history.md).

**Tests.** `LogStoreTest.restoreRefusesABackupThatLacksItsLastRecord`, `backupOfAnEarlierReleaseIsRestoredUnlessItsEndIsCorrupt`, `backupRefusesAStoppedLogThatLacksItsCommittedRecord`;
`BackupTest.backupOfAnOldDiskFailsWhileNoCopyServes`.

## The limit, and its safe side

A backup of 0.3.0 or earlier without its last segment has the same bytes as the complete backup of an earlier moment, so no reader can tell them apart. A
warning after the restore was the unsafe side: scripts ignore it. `restore` now refuses every source without a recorded end, names its last sequence, and
needs `--accept-unverified-end`. That includes a node's own directory, whose `committed` file may be as old or as absent as its segments.
