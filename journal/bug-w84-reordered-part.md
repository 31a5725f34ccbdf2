# W84: a large part of an undated load counted twice

**Found by** the independent test of the [lookup of overlaps](overlap-lookup.md). It is the part of [W7](bug-w7-upgrade-counts-again.md) and [W54](bug-w54-interleaved-small-files.md) that does not depend on size.

| Undated load, and then | Counted twice | Cause | State |
|---|---|---|---|
| Receipts with `--spread`; a third of them with dates | 1,000 | Receipts are spread by id, so no batch shares a run | Fixed |
| One file for each of two tills; one day in the order of time | 1,000 | No batch shares a run | Open |
| A file with `--spread`; 800 of its lines with `--site` | 800 | Only the target site is asked | Open |

**Fix.** `OverlapCheck.findMisdatedReceipts` looks up dated receipts on each later date that has an undated batch, also for `--replace-dates`. It refuses if most matching ids have equal items, and 8 of those baskets differ.

**Failed attempt.** The first version of the lookup compared baskets in any order. That [tells a client](bug-s22-overlap-lookup-reveals-baskets.md) whether the site has a guessed basket, so it was removed instead of being extended to several batches.

**Not chosen.** Asking the other sites: a dictionary of items inverts the hashes, so baskets would reach sites that are not theirs.

**Cost.** One lookup for each date of the input and each later date with undated receipts; not timed. A nightly load needs none.

**Tests.** `PartialOverlapTest.datedReceiptsOfAnUndatedLoadAreRefusedInAnyOrder`. Expected to fail: `interleavedPartOfTwoBatchesIsRefused`, `partThatWasSpreadToAnotherSiteIsRefused` and
`OverlapLookupTest.reorderedAndEditedPartIsFound`.
