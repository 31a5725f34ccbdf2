# O109: another site's equal baskets refuse a replacement

**Found by** the independent test of the fix of [W109](w109-replacement-after-spread.md), which caused it. **Open;** one fix was undone. W109's fix stays, because W109 was a wrong answer.

| How it shows, without ids or a token | Cause in `SourceResolver` |
|---|---|
| One store has 120 baskets `ticket`, and another's 150 are refused | Any contained batch of 100 baskets counts as a copy, however few differ. At one site, that rule is older than W109. |
| Two stores with one path have `tea` and `bun`, and one's correction to both is refused | Equality with the batches of all sites has no minimum size |

The refusal advises expiring a source that holds valid baskets. A new `--source` loads the file.

**Failed attempt.** 091357b0 took a part of a replacement for a copy only if it had 4 different baskets, and compared a tiny input with several sites only if one command had written them.
The independent test of the fixes of loading showed that real copies then counted twice without a warning, which is worse than a refusal:

| Replaced under another date or site | Baskets |
|---|---|
| A directory whose kiosk file, with 300 baskets of 3 products, had been loaded | 1,000 for 700 |
| Such a file that had grown from 300 to 320 | 620 |
| A tiny file with a site column, which two commands had loaded | 5 for 3 |

It also still refused a kiosk whenever its count equalled an earlier night's: 11 of 28 nights, against 23 without it. A grown file of equal baskets has the bytes of another day's sales, so content cannot decide.

**Tests.** `OutdatedListingTest.directoryWithALoadedFileOfThreeDistinctBasketsIsRefused` fails with that attempt.
Expected to fail: `OutdatedListingTest.knownBugUniformBasketsOfAnotherSiteAreNoCopy` and `knownBugSingleBasketsOfTwoSitesAreNoCopy`.
