# O109: another site's equal baskets refused a replacement

**Found by** the independent test of the fix of [W109](bug-w109-replacement-after-spread.md), which caused it.

| How it shows, without ids or a token | Cause in `SourceResolver` |
|---|---|
| One store has 120 baskets `ticket`, and another's 150 are refused | Any contained batch of 100 baskets counts as a copy, however few differ. At one site, that rule is older than W109. |
| Two stores with one path have `tea` and `bun`, and one's correction to both is refused | Equality with the batches of all sites has no minimum size |

The refusal advised expiring a source that holds valid baskets.

**Fix.** In a replacement, a part of the input is a copy only with 4 different baskets. That minimum does not apply to a spread source, or to one that the input's own site may have loaded without a date:
there, another site or date is no sign of other sales. An input below 100 baskets and 8 different ones equals several sites' batches only if one command wrote them, or they were spread.

**Not chosen.** A minimum for the whole input: a sorted export starts with equal baskets. No check of small inputs: W109 would return for a small file with a site column.

**Cost.** A file with up to 3 different baskets that has grown, and is replaced at another site or date, is not recognized. It cannot be told from another day's sales.
A file that equals another site's or date's baskets entirely is still refused, as the documents say, however few differ.

**Tests.** In `OutdatedListingTest`: `uniformBasketsOfAnotherSiteOrDateAreNoCopy` and `singleBasketsOfTwoLoadsAreNoCopy`.
For the remaining refusals: `copyWithFewDistinctBasketsRefusesAReplacement` and `singleBasketsOfOneLoadRefuseAReplacementAtOneSite`.
