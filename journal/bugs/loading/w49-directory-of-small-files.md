# W49: a directory of small files counted twice

**Found** by the second independent test of loading, as a regression from 0.3.0. Six files of 50 baskets without ids were loaded as a directory, and a seventh was added. With the next `--date`, the
directory gave 650 baskets for 350. Renamed, it was refused, or gave 650 with `--additional`.

**Cause.** Since [W5](w5-additional-repeats.md) and [W41](w41-additional-repeats-files.md), a batch ends with its file. `SourceResolver.countEqualBaskets` still counted only batches of 100 baskets or more, so nothing
related the input to the source. Both the search for a continued source and the check of other sites and dates use that count.

**Fix.** A run of adjacent matched batches of one source counts once it has 100 baskets. That is the evidence that one batch of 0.3.0 gave.

**Not chosen.** Counting all matched small batches: with one file a receipt, 100 scattered baskets of two days are equal by coincidence. Adding the small batches to the existing search: their sizes would
exceed its probe limit sooner, and a large batch that `--additional` finds today would be missed.

**Cost.** One more search for each source of 100 baskets or more, at file and block starts only; not measured. As in 0.3.0, an input that has gained baskets needs a run of 100 at one site and date.

**Tests.** `IngestCommandTest.renamedDirectoryOfSmallFilesIsRecognized`, `directoryOfSmallFilesIsRefusedWithAnotherDate`, and, against too wide a match, `scatteredEqualBasketsOfSmallFilesAreNoRepeat`.
