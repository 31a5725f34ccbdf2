# W54: small files counted twice if new ones sorted between them

**Found** by the third independent test of the clients; 0.3.0 has it too, and W49 was incomplete. Six files of 60 baskets without ids were loaded as a directory, and each till added a file.
With the next `--date`, the directory gave 1,080 baskets for 720. A renamed directory, or one with a single small file of a loaded directory, counted twice with `--additional`.

**Cause.** Only 100 adjacent baskets related an input to a source, and the refusal of a smaller file required it to equal all batches of that source.

**Fix.** `SourceResolver.findEqualFiles` finds the files of a directory that start with 20 or more stored baskets, or that together equal a whole source of that size. They count toward the 100 baskets that identify
the source. Below that, or at another site or date, they cause a refusal.

**Not chosen.** Any equal file: with one file a receipt, or an hour of a kiosk, two days have equal files by coincidence. The 20 is an estimate, not a measurement.

**Cost.** One more search at file starts for each source; not measured. A directory is refused if one of its files rightly equals a loaded one of 20 baskets.

**Smaller files.** The [lookup of overlaps](../../decisions/overlap-lookup.md) refuses a repeat of 8 or more different baskets on the same date and [in the same order](w84-reordered-part.md), wherever it is in the input. Fewer still count twice with an untrue `--additional`;
that entry shows why no rule can decide the smallest ones. Under another stated date, a file still needs 20 baskets.

**Tests.** `IngestCommandTest.interleavedSmallFilesCountOnce`, `directoryWithOneSmallFileOfALoadedDirectoryIsRefused` and `tinyFileOfALoadedDirectoryCountsOnce`.
Expected to fail: `repeatOfFewerThanEightBasketsCountsOnce`.
