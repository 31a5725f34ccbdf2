# W67: a directory's small source counts twice under another name

**Found by** the independent test of the fix of L31, which caused it. It is open.

**How it shows.** A file of 150 baskets without ids was loaded, and then its directory with 60 more. An appended concatenation of both was refused, and with `--additional` gave 310 baskets for 250.
A directory that was renamed twice, and gained a small file each time, was refused too, or gave 395 for 380. So was a list with `--one-table` whose first file changed twice.
Small files that one `--replace-dates` had loaded, and that were appended to and reordered, gave 370 for 220; that case is older.

**Cause.** Since L31, a directory's new files get their own source. A source below 100 baskets is recognized only by its path, or as whole files.

**Why it is open.** No fix was attempted. The fix of L31 stays, because that bug lost data without an option. A source could record which other sources its input contained.

**Test.** `IngestCommandTest.appendedConcatenationOfTwoSourcesCountsOnce` is expected to fail.
