# W51: removed files returned with `--additional`

**Found** by the second independent test of loading. [W40](w40-twice-replaced-file.md) was incomplete. After `--replace-dates` had removed two files, their directory was inserted again (600 baskets for 200). So was one file
of a removed replacement that had 75 baskets at each of two sites (300 for 150).

**Cause.** `SourceResolver.compareReplacedContent` compares one source with one site and date, and needs 100 baskets there. `checkEqualSource`, which refuses what is too small to recognize, never saw outdated batches.

**Fix.** An input of 100 baskets or more is skipped if each of its sites and dates equals some outdated batches, of any sources. `checkEqualSource` now also gets each source that has outdated batches, so a directory with
a removed and a new file is refused, as is a small file of a partly removed replacement.

**Not chosen.** Skipping single files of a directory: a wrong match would drop baskets silently. Passing the outdated batches of other sites and dates: a file that was removed from a wrong date must load at the right one.

**Cost.** One more subset search for each site and date that has outdated batches; not measured. Above 16 batches, only consecutive ones are combined. A removed input that has since been appended to is not
"the same", and is still inserted entirely with `--additional`.

**Tests.** `IngestCommandTest.directoryOfRemovedFilesIsSkippedOrWithANewFileRefused`, `fileOfARemovedReplacementIsSkippedIfItsSitesHaveEnoughBasketsTogether`, `smallFileOfAPartlyRemovedReplacementIsRefused` and
`fileThatWasRemovedFromOneDateIsInsertedAtAnother`.
