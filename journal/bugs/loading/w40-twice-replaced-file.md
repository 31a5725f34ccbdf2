# W40: a file that was removed twice was inserted again

**Found** by the independent test of loading, in the changes for 0.4.0. `day.dat` was loaded, then made the content of its date, and then replaced by `final.dat`. A routine `ingest day.dat --additional` gave 350 baskets for 150.

**Cause.** [L3](l3-replaced-baskets.md) compared the input with the sum of *all* outdated batches of a source, which here was twice the file.

**Fix.** The search for a subset that finds present baskets is used for outdated ones too. That also finds one file of a replacement by several. A subset of another source needs 100 baskets.

**Not chosen.** Comparing each run: an appended file consists of two runs.

**Related.** An empty file with `--replace-dates --site --date` printed success and cleared nothing, because it had no partition. The options now supply one, as they
already did with `--batch-id`.

**Cost.** Up to 2^16 sums for each outdated source of a site and date; above 16 batches, only consecutive ones are combined.

**Tests.** `IngestCommandTest.fileThatWasRemovedTwiceIsSkipped` and `emptyFileClearsTheSiteAndDateOfItsOptions`.
