# W50: a loaded prefix counted twice beside its appended version

**Found** by the second independent test of loading; 0.3.0 has it too. `live.dat` was loaded with 80 and then with 280 baskets. `ingest live.dat final.dat`, whose second file has 120 more, gave 680 baskets for 400.

**Cause.** `live.dat` leaves its baskets to `final.dat`, but still reported the stored batches as matched, which exempted them from the refusal of unmatched batches. `final.dat` did not find them: the batch of 80 was
too small to count, and that of 200 starts at no probed offset.

**Fix.** [W49](w49-directory-of-small-files.md) lets `final.dat` find both batches. In addition, an input without ids that leaves its baskets to another reports no match. If the longer file cannot find the
batches, as after a shuffle, the command is refused. W49 alone does not cover that case.

**Cost.** That refusal. With `--additional` it does not apply, as for any renamed and edited file.

**Tests.** `IngestCommandTest.loadedPrefixWithASmallFirstBatchCountsOnceBesideItsAppendedVersion` and `shuffledPrefixIsRefusedBesideItsAppendedVersion`.
