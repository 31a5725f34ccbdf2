# S700 to S703: the disclosure check missed absent sites and a raised setting

**Found by** the independent tests of the analyses and of the operator's tools.

| Id | How it showed | Cause | State | Test |
|---|---|---|---|---|
| S700 | While a site was off, a count's upper bound was that site's public size plus the count of a one-basket site in its pool. The lower bounds of a converged query leak in the same way. | `ScopeIsolation` assumes that every site of a unit, a divided period or a tag value contributes | Open | `AbsentSiteDisclosureTest.knownBugAbsentSiteRevealsNoCountOfItsPool` |
| S701 | After `minDisclosedCount` rose, an analyst read a saved result whose scope was now refused | The save decides `administratorOnly` once, and does not store the value that it checked | Open | `DeploymentKnownBugsTest.raisedMinDisclosedCountHidesASavedScope` |
| S702 | A group's lower bound was the exact sum of the present sites, while the absent one's interval was what masked a count of 2 | The guard between the masks of sites and of groups was skipped if any site lagged | Fixed | `AbsentSiteDisclosureTest.groupRevealsNoSumThatAnAbsentSiteMasks` |
| S703 | A site group with a tag was permitted while an outside site was paused. The chain minus the group was that site's basket. | A site of unknown tags was left out of the check | Fixed | `AbsentSiteDisclosureTest.tagOfASiteGroupIsDeniedWhileTheTagsOfAnotherSiteAreUnknown` |

**Fix of S702.** The guard applies whenever the counts by site mask the sum of the sites that do not lag. Dropping the condition on lagging sites would have been shorter, but a lagging site
usually widens the total by itself, so all groups would lose their lower bounds, for administrators too. A hidden group's upper bound uses the absent sites' sizes, since their counts are what is masked.
*Cost:* if a lagging site's known count is masked, an analyst's groups of that itemset start at 0.

**Fix of S703.** The check denies the scope. It first asks a site that is only slow again, for up to 10 s, so that a long first count of tags refuses nothing.
*Cost:* while any site is off whose tags the leader has not cached, analysts cannot combine those tags with a site group.

**Why S700 is open.** No fix was tried. The sound rule is to check the scope again without the absent sites. That also denies analysts the bounded answers of the whole chain while a pooled site is off, unless the small sites'
counts are taken out of the engine's bounds, which the API cannot do after the fact.

**Why S701 is open.** No fix was tried. The check needs the dates at the result's cut, which are gone by the time of a read, so the save must store the highest value at which its scope passes. That changes the stored
description, and results of earlier releases need a rule of their own.

The tests of the fixed bugs were seen to fail without their fixes.
