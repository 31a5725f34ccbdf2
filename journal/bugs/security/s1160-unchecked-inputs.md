# S1160 to S1170: replies depended on inputs that no check covered

**Found by** the independent test of an analyst's access (S1160 to S1166), which followed the fixes of [S700 and S701](s700-absent-sites-and-saved-scopes.md). The others were found while fixing those.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| S1166 | With a site off, a masked count was 0 to 4 or 0 to 8, which listed the items of one of its baskets | The mask, and the choice to withhold a pool, depended on whether the site's vector proved the count | Each small count of a lagging site is 0 to 4, and its pool is always withheld. `CutCounter` does the same for stored rows, if the site has any interval. | `AbsentSiteDisclosureTest.replyDoesNotShowWhichSmallCounts*`, `poolIsWithheldWhatever*` |
| S1170 | The sum of pooled sites added a small count to an absent site's public bound | As [S10](s10-upper-bound.md), in `PooledCountMask` | The exact terms are masked first | `AbsentSiteDisclosureTest.smallSumOfPooledSites*` |
| S1164 | The `unlistedUpperBound` of a first, empty answer had the item's count at an absent site of a pool | `AbsentItemBounds` narrowed it, but an empty answer had no partial sites | Such a site is partial | `AnswerBasisTest.emptyAnswerIsPartial*` |
| S1162 | The `minCount` of a `topK` answer was 0.9 times a count of a refused scope | The first threshold came from any tier | An analyst's search reads no tier for it | `ScopeDisclosureTest.topKSearchDoesNotDependOnAnUncheckedTier` |
| S1163 | Bounds that 0.5.0 had saved showed a basket, or a count below a raised setting | Their mask and partial sites are not stored | They are hidden | `ScopeDisclosureTest.boundsThatAnEarlierReleaseSavedAreHidden` |
| S1161 | A result saved at the setting 20 was readable at 5, which refuses its scope | Only the highest setting was stored, but periods move with it | `SettingRange` | `ScopeDisclosureTest.savedScopeBesideASmallDay*` |
| S1160 | Counts with one tag and with two withheld different sites, and differed by a basket | The pool depended on the list of tags | A pool of several tags has all sites | `ScopeIsolationTest.severalTagsDoNotDivideThePoolOfOne` |
| S1165 | Writes on another date changed a past date's bounds by one basket | The pool preferred the site with the smallest window | It orders sites by their baskets of that date | `ScopeIsolationTest.poolOfADateDoesNotDependOnOtherDates` |

Each test was seen to fail without its fix. The change of `CutCounter` has no test of its own, and only the tester's script shows that the engine names the bounded sites of S1164.

**A gap in the rank tests.** Their windows had the position 0, so every absent site counted as one of unknown dates, and the test of S1160 first passed without its fix. The fixture now has true positions, and the earlier cases still pass.

## Costs

None was measured at full size.

- S1166: while a site lags, an analyst's total is an interval if that site's count is below 5, even if its vector has it. Counts withhold its pool even at a warm tier.
- S1162: an analyst's `topK` starts at 10% of the included items' support, as on a cold cluster, and descends by at most a factor of 3. Without a warm tier each step is a build.
- S1160: while any site is off, an analyst's request with several tags usually has only the bounds 0 and the number of baskets.
- S1161, S1163: some saved results must be saved again.

## What is the limit S4/S6

- After the fix, S1166's script still tells single items apart: their totals start at 200 and 201. Each is the sum of sites that answer, one of which has the basket. Only the knowledge that the large site has 200 of each shows it, and
  that is a second exact answer. With all sites running the totals differ in the same way.
- Writes on the same date can still change a tag's pool. Two answers at different cuts then differ by the few baskets. No outage is needed for that: a one-basket site is pooled with the next smallest, and once that one has grown,
  its own scope is permitted. Only a record of all earlier answers could prevent it.

## Leads without a reproduction

The tester read these in the code, and nobody has run them: `undividedPositions` is not keyed by the setting; `permittedResults` keeps a permission that was given while a site's dates were unknown;
sampled estimates list itemsets from 19 baskets on, whatever the setting; whether a query is exact beside an absent site may leak as S1169 does.

## Open

| Id | Leak | Options considered, none built | Expected to fail |
|---|---|---|---|
| S1169 | The width of a query's row is the absent site's own bound: 200 to 201 for the pairs of its one unusual basket, 200 to 200 for all others. The site is in no pool, so S4 shows as much with two requests. | Withholding every partial site widens each analyst's answer by whole sites, and builds a second tier in every outage. A minimum width of 4 at delivery lets upper bounds rise in a stream, and bisecting `minCount` still finds the bound. The mask belongs in the engine's sum of the absent sites' bounds, which all tokens share. | `OutageDisclosureTest.widthOfARowShowsNoSmallCountOfAnAbsentSite` |
| S1167 | An outage shows one site's count of a tag value. Minus the chain's exact count of a combination that only this site has, it is a small cell. | A request with one tag would need the pools of every combination with it, which the coordinator does not have. Withholding all sites would end every analyst's use of tags during outages. | `ScopeIsolationTest.outageOfOneTagDoesNotDivideThePoolOfSeveral` |
| S1168 | S1162 remains in an administrator's `topK` result that an analyst reads. The analyst chooses neither its items nor the tier. | Hiding those results hides ordinary reports. Dropping the estimate for every token slows all `topK` searches of a deployment by an unmeasured amount. | `ScopeDisclosureTest.topKResultOfAnAdministratorShowsNoCountOfAnUncheckedTier` |
