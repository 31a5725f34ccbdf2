# S700 to S703: the disclosure check missed absent sites and a raised setting

**Found by** the independent tests of the analyses and of the operator's tools.

| Id | How it showed | Cause | State | Test |
|---|---|---|---|---|
| S700 | While a site was off, a count's upper bound was that site's public size plus the count of a one-basket site in its pool. The lower bounds of a converged query leak in the same way. | `ScopeIsolation` assumes that every site of a unit, a divided period or a tag value contributes | Fixed | `OutageDisclosureTest`, `AbsentSiteDisclosureTest.absentSiteRevealsNoCountOfItsPool`, `ScopeIsolationTest.answersOfAllOutages*` |
| S701 | After `minDisclosedCount` rose, an analyst read a saved result whose scope was now refused | The save decides `administratorOnly` once, and does not store the value that it checked | Fixed | `OutageDisclosureTest.raisedSettingHidesTheResultsOfScopesThatItRefuses`, `ScopeDisclosureTest.savedResultOfAnEarlierReleaseIsCheckedWhenItIsRead` |
| S702 | A group's lower bound was the exact sum of the present sites, while the absent one's interval was what masked a count of 2 | The guard between the masks of sites and of groups was skipped if any site lagged | Fixed | `AbsentSiteDisclosureTest.groupRevealsNoSumThatAnAbsentSiteMasks` |
| S703 | A site group with a tag was permitted while an outside site was paused. The chain minus the group was that site's basket. | A site of unknown tags was left out of the check | Fixed | `AbsentSiteDisclosureTest.tagOfASiteGroupIsDeniedWhileTheTagsOfAnotherSiteAreUnknown` |

**Fix of S702.** The guard applies whenever the counts by site mask the sum of the sites that do not lag. Dropping the condition on lagging sites would have been shorter, but a lagging site
usually widens the total by itself, so all groups would lose their lower bounds, for administrators too. A hidden group's upper bound uses the absent sites' sizes, since their counts are what is masked.
*Cost:* if a lagging site's known count is masked, an analyst's groups of that itemset start at 0.

**Fix of S703.** The check denies the scope. It first asks a site that is only slow again, for up to 10 s, so that a long first count of tags refuses nothing.
*Cost:* while any site is off whose tags the leader has not cached, analysts cannot combine those tags with a site group.

**Fix of S700 and S701.** See [the decision](../../decisions/absent-sites-and-disclosure.md), with its costs and failed attempts. An earlier note here held that the API cannot take a site out of the engine's bounds. It can query the other sites again.

The same mistakes were in further places, which the fixes cover:

- The small site is the absent one: the chain's bounds, and its exact answer later, differ by its basket.
- Groups, size profiles, the subsets of rules, comparisons, substitutes, and the first threshold of a `topK` search with `include`.
- An administrator's approximate result, which an analyst could read by its id or once it was saved.
- An analyst's own retained and saved results, copies of saved ones, and approximate rows that were masked at the former setting.
- A lagging site's earlier position that had passed a check, although its later baskets now hide another site's small day. This one has no test.

The tests of S702 and S703 were seen to fail without their fixes. So were the cases of `OutageDisclosureTest` for the whole chain, a small day, a rare tag value and a raised setting.
