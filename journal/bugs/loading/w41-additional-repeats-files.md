# W41: `--additional` still repeated unchanged files

**Found** by the independent test of loading, in the changes for 0.4.0. [W5](w5-additional-repeats.md) was incomplete.

| With `--additional` | Cause | Fix |
|---|---|---|
| A directory with a date or site, then one of its files: 490 for 320 | Such rows are sorted and emitted after the last file, so a batch spanned files | The sort keeps their input order, so `ReceiptGrouper` ends a chunk where the row number passes into another file |
| Two files of 211,000 baskets, then their directory: 848,000 for 636,000 | Above a million probes, only multiples of the block size were tried | Every search also tries the start of each file |
| The same with 60 and 70 baskets: 310 for 180 | Below the 100 baskets that identify a source | Refused, like an equal small file by itself |

**Not chosen.** Recognizing a small file by the source that its path gives. The search would then find its few baskets at any offset, also inside another file, and two
sources could claim the same baskets. Listing the files in one command already loads such a directory.

**Cost.** A directory without ids takes one request for each file, site and date, as its files do when they are listed. That is many more than before if every file has every site and date.

**Tests.** `IngestCommandTest.additionalRecognizesAFileOfADirectoryWithADateColumn`, `loadedFileIsFoundAtAnyPositionOfADirectory` and `additionalRefusesADirectoryWithASmallLoadedFile`.
