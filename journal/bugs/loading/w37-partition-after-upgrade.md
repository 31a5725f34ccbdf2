# W37: a partition that an earlier release had loaded counted again

**Found** by the independent test of loading, in the changes for 0.4.0. 0.3.0 loaded `north`, and this release `north/date=2026-03-02`: 620 baskets for 400, although no file had changed.

**Cause.** [W9](../readers/w9-partitions-of-basket-files.md) dates these files, which earlier releases stored under the day of arrival. [W7](w7-upgrade-counts-again.md) looked for them by
hash or by source name. One partition has another name than its directory, and no hash in common with a batch that spans the partitions.

**Fix.** The reader reports whether a directory has dated a file without columns. Earlier releases read such input as undated, so it is treated as they treated it: it is
refused beside any of their batches without ids at its sites, unless `--additional`, `--date` or a new `--source` is passed. This replaces the guess that caused [O25](o25-nightly-file-after-upgrade.md).

**Cost.** None for a job that worked before, which needed one of these options already. A new job needs one until the earlier batches have expired.

**Test.** `IngestCommandTest.partitionOfADirectoryThatAnEarlierReleaseLoadedIsRefused`.
