# O20: a killed backup left raw data, and a site without writes had no backup

**Found by** the independent test of 0.3.0, once each.

**Leftovers.** `backup` and `restore` of a site, and `backup` of the coordinators, deleted their temporary directory only in a `finally` block, which no signal runs. All three now use
`PartialDirectory`. A shutdown hook deletes it after `SIGINT` or `SIGTERM`. Nothing can run at `SIGKILL`, so the next command that writes beside it deletes it; a file lock tells an abandoned directory
from one in use. A process id would not, on a file system that several hosts share. Only the owner can read the directory meanwhile.

**A site without writes** has no segment, which `backup` took for a wrong directory. A directory with a generation is now a log, and its backup is segment 0 without a frame. The state files are
verified with the segments, so a directory that has *lost* its segments is still refused.

**Tests.** `LogStoreTest.backupDeletesWhatAKilledOneHasLeft` and `siteWithoutWritesHasABackup`.
