# W84: a large part of an undated load counted twice

**Found by** the independent test of the [lookup of overlaps](../../decisions/overlap-lookup.md). It is the part of [W7](w7-upgrade-counts-again.md) and [W54](w54-interleaved-small-files.md) that does not depend on size.

| Undated load, and then | Counted twice | Cause | State |
|---|---|---|---|
| Receipts with `--spread`; a third of them with dates | 1,000 | Receipts are spread by id, so no batch shares a run | Fixed |
| One file for each of two tills; one day in the order of time | 1,000 | No batch shares a run | Open |
| A file with `--spread`; 800 of its lines with `--site` | 800 | Only the target site is asked | Open |

**Fix.** `OverlapCheck.findMisdatedReceipts` looks up dated receipts on each later date that has an undated batch, also for `--replace-dates`. It refuses if most matching ids have equal items, and 8 of those baskets differ.

**Failed attempt.** The first version of the lookup compared baskets in any order. That [tells a client](../security/s22-overlap-lookup-reveals-baskets.md) whether the site has a guessed basket, so it was removed instead of being extended to several batches.

**Not chosen.** Asking the other sites: a dictionary of items inverts the hashes, so baskets would reach sites that are not theirs.

**Cost.** One lookup for each date of the input and each later date with undated receipts; not timed. A nightly load needs none.

**Tests.** `PartialOverlapTest.datedReceiptsOfAnUndatedLoadAreRefusedInAnyOrder`. Expected to fail: `interleavedPartOfTwoBatchesIsRefused`, `partThatWasSpreadToAnotherSiteIsRefused` and
`OverlapLookupTest.reorderedAndEditedPartIsFound`.

## Replacements after an upgrade

The independent test of this fix found two regressions of `--replace-dates`. In both, every batch of an earlier release was taken for possibly undated.

| How it showed | Fix |
|---|---|
| Replacing 365 of 730 days made one lookup for each pair of dates, and wrote nothing in 90 s | As in [O64](o64-late-receipt-after-upgrade.md), a run with three or more retained dates has read its dates, and is not asked |
| Correcting a past day was refused because each day starts with the same 9 orders | Receipts that are stored unchanged on their own date are not compared: replacing them adds no copy. A date with fewer than 8 others needs no further lookup. |

**Not chosen.** Omitting every receipt whose id is on its own date. If ids restart and an undated job ran after midnight, those are the receipts of the day before.

**Cost.** One more lookup for each replaced date, while an earlier release's batches are compared.

**Open: O91.** A nightly run of an earlier release may have been undated. So each replaced date with 8 changed or new receipts, or with `--spread`, is still looked up on each later date of such a run.
Standing orders without ids, or on a date that is new or mostly changed, are still refused beside a later batch of an earlier release.

**Tests.** `PartialOverlapTest.replacementIsNotLookedUpOnTheDatesOfADatedEarlierRun`, `replacedReceiptsAreNotLookedUpOnTheDatesOfEarlierNightlyRuns` and `replacementMayRepeatTheStandingOrdersOfAnEarlierRelease`.
Against regressions: `replacementIsRefusedIfAnEarlierReleaseStoredReusedIdsADayLate`. Expected to fail: `replacementOfMostItemsOfEarlierNightlyRunsNeedsFewLookups` and `changedDateMayRepeatTheStandingOrdersOfAnEarlierRelease`.
