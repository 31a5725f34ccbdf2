# W34: corrupt generation files committed an unacknowledged record

**Found by** `SiteSimulationTest` (seed 48), after the fix of W32 had shifted its timing.

**How it showed.** A former primary kept an uncommitted record 30, and the copies wrote another one. Both generation files of that node were then corrupted. It
reported its record as committed, and the site stopped, because the copies lacked a record that a spare had committed.

**Cause.** Generation 0 was taken for a disk whose records were copied or restored, and which are all committed. Two corrupt files also read as generation 0.
The first guess was that the replica's new refusal of a second process had caused it; a trace of the committed records showed the jump at the recovery.

**Fix.** Only a disk without two corrupt files counts as one that has never reconciled. A torn first write damages one file, so it still does. The other reader of
generation 0, the report of an empty disk, also looks at the log.

**Cost.** None. **Tests.** `SpareTest.corruptGenerationFilesDoNotCommitTheTailOfAFormerPrimary`, `RecoveryTest.corruptGenerationFilesCommitNoRecord`.
