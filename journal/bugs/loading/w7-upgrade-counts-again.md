# W7: a file of an earlier release counted again

**Found** by the independent test of 0.3.0. 0.2.0 had stored ids with no-break spaces, which 0.3.0 normalizes. 0.1.0 had not recognized the column `Bill Date`, and had
stored the file under the day of its arrival. In both cases the unchanged file counted twice.

**Cause.** The command assumed that every release reads a file alike, and listed only the input's dates.

**Fix.** Batch ids now show whether an earlier release wrote them. Such batches are compared on every date:

| The earlier release read | Found by |
|---|---|
| Ids without normalization, whatever the items, also in an overlapping file | The site's lookup normalizes the stored ids |
| Other ids | Equal baskets with another sum of receipt hashes |
| Other dates, or none | An equal sum of receipt or basket hashes on other dates |
| No dates, from a file without stored ids that has changed since | The source's name |
| Other items, with the same ids | The site's 409, as before |

Each is a refusal that names the step: expire the source or replace the dates. `--additional` overrides it for input that has not been loaded.

| Not chosen | Why |
|---|---|
| Stop normalizing ids | The files that 0.3.0 loaded would count again instead |
| Send the stored spelling | The next load must find it again, also after the old batch has expired |
| Apply these rules to batches of this release | Equal receipts on two dates are different receipts by the documented identity |

[W37](w37-partition-after-upgrade.md) and [O25](o25-nightly-file-after-upgrade.md) have since corrected the fourth row.

## Edited files

A file that has *also* changed shares no hash with the stored batches. The first two cases gave 399 baskets for 200 after a load by the real 0.3.0.

| The earlier release read | Fix |
|---|---|
| No dates, and the same ids | Receipts that their own date lacks are looked up on each later date of an earlier release. They are refused if most matching ids have equal items; numbers that restart each day mostly have others. |
| Ids with direction marks, which this release asks to remove | The site's lookup removes them from the stored ids too |
| No dates and no ids, in 0.1.0, and the file was renamed | Its batch ids show that they had no date, so input with a date column is refused before such a batch's date |

| Failed attempt | Result |
|---|---|
| Also look up the day before, which is the day of arrival east of the cluster's time zone | On real processes it refused the first night after the upgrade at a site with restarting numbers and uniform baskets |
| Refuse a file below `date=` although `--date` is passed | It refused the documented load of a new file, in `partitionedDirectoryThatAnEarlierReleaseLoadedWithoutDatesIsRefused` |

The [lookup of overlaps](../../decisions/overlap-lookup.md) compares the baskets themselves. It refuses an edited file with other ids, and a part of an undated load that gets a date, also through `--replace-dates`.

**What remains.** A part of any size that is [reordered or at another site](w84-reordered-part.md), and one that is too small to be told from new sales; the lookup's entry has the proof. If it arrived on the day before its date, it needs 100 different baskets, because every nightly
job is compared with that day. Python's `batch_id` is a name that is compared with no other, as documented.

**Cost.** Every load lists all batches of `ingest`, not only those of its dates. Dated receipts are looked up while their date has batches of an earlier release.
New receipts of an old date take one more lookup for each later date of such a release, unless `--additional` is passed. That was not timed.

**Tests.** `IngestCommandTest.idsThatAnEarlierReleaseHasNotNormalizedAreRefused`, `fileFromWhichAnEarlierReleaseReadOtherDatesOrIdsIsRefused` and `fileThatTheFirstReleaseLoadedWithoutItsDatesIsRefused`.
For edited files: `editedFileThatAnEarlierReleaseLoadedWithoutDatesIsRefused`, `idsThatAnEarlierReleaseStoredWithDirectionMarksAreRefused` and
`renamedAndEditedFileThatTheFirstReleaseLoadedWithoutItsDatesIsRefused`.
For the lookup: `editedFileFromWhichAnEarlierReleaseReadOtherIdsIsRefused` and `loadedPartitionIsRefusedWithItsDateAsAnOption`.
Expected to fail: `tinyPartOfAnUndatedLoadIsRefusedWithItsDate`.

The fix for edited files caused [O64](o64-late-receipt-after-upgrade.md).
