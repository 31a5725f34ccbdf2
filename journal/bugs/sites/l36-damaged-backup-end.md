# L36: a backup with a damaged end segment was restored short

**Found by** the developer who checked the proof of [L7](l7-short-backups.md).

**How it showed.** A backup lacked its last segment, and segment 0 was corrupt or cut off. `restore` accepted it. With only a cut-off segment 0, as an interrupted copy leaves it, the empty log even counted as verified.

**Cause.** A segment 0 that did not name the tail was taken for none, and so for a backup of an earlier release.

**Fix.** Only a backup that records its end has that segment, so it must be whole and name the tail. The error says to delete it if the risk is accepted. The directory of a restored node keeps an
outdated segment 0, and is recognized by its state files, which verify its end.

**Cost.** A backup whose only damage is in segment 0 needs that manual step.

**Test.** `LogStoreTest.restoreRefusesAShortBackupWhoseEndSegmentIsDamaged`.
