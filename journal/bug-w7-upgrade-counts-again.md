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

**What remains.** A file from which an earlier release read other dates or ids (beyond normalization), and which has *also* changed since, shares no hash with the stored batches. It is refused only in the case of the fourth row, which [W37](bug-w37-partition-after-upgrade.md) and [O25](bug-o25-nightly-file-after-upgrade.md) have since corrected.

**Cost.** Every load lists all batches of `ingest`, not only those of its dates. Dated receipts are looked up while their date has batches of an earlier release.

**Tests.** `IngestCommandTest.idsThatAnEarlierReleaseHasNotNormalizedAreRefused`, `fileFromWhichAnEarlierReleaseReadOtherDatesOrIdsIsRefused` and `fileThatTheFirstReleaseLoadedWithoutItsDatesIsRefused`.
