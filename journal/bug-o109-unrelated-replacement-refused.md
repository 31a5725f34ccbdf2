# O109: another site's equal baskets refuse a replacement

**Found by** the independent test of the fix of [W109](bug-w109-replacement-after-spread.md), which caused it. **Open;** no fix has been tried. The fix stays, because W109 was a wrong answer.

| How it shows, without ids or a token | Cause in `SourceResolver` |
|---|---|
| One store has 120 baskets `ticket`, and another's 150 are refused | Any contained batch of 100 baskets counts as a copy, however few differ. At one site, that rule is older than W109. |
| Two stores with one path have `tea` and `bun`, and one's correction to both is refused | Equality with the batches of all sites has no minimum size |

The refusal advises expiring a source that holds valid baskets. A new `--source` loads the file.

**Tests.** Expected to fail: `OutdatedListingTest.knownBugUniformBasketsOfAnotherSiteAreNoCopy` and `knownBugSingleBasketsOfTwoSitesAreNoCopy`.
