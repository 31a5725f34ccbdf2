# S180: one site group with a tag isolated three baskets (fixed)

Found by an independent test with an analyst token and `minDisclosedCount` 5. The site group is {a}, and one date has these baskets:

| Site | x | y | w | Untagged |
|---|---|---|---|---|
| a | 2 | 23 | 22 | 22 |
| b | 14 | | 25 | |
| c | 1 | 12 | | 15 |

The chain's w minus the group's w is b's w. Site b minus that is b's x, and the chain's x minus that is the three x baskets of a and c. All four requests were permitted.

**Cause.** A site group's scope respected the ties among its sites and among the others. The chain's scopes respect only the ties of the chain, and
here there is none. The rank test combined tags only with the whole chain.

**Fix.** A site group with tags is refused on each date on which any site has a small cell or a shared period. Such scopes then cover only dates on which every
cell is large, so no sum isolates anything there, and they add nothing to a sum on the other dates. That holds for any number of site groups.

| Option, each judged by reasoning | Outcome |
|---|---|
| Refuse tags with every site group | Also refuses a chain without a small cell |
| Refuse a date with a tie inside or outside the group | Permits more, but two groups that differ by a site show that site's small cell |
| Refuse a date with a small cell at any site (chosen) | A chain with small stores will have such a cell of `hour` on most dates. The whole chain stays permitted there. |

As for the chain's ties, the check uses a silent site's last known cells, and none if it never reported them.

**Tests.** In `ScopeIsolationTest`: `oneSiteGroupWithATagIsolatesNoSmallCells`, `noCombinationOfPermittedTagsAndSiteGroupsCoversFewerThanTheMinimum` and
`siteGroupWithATagIsRefusedOnlyOnDatesWithASmallCell`. Through HTTP: `TagsTest.analystCannotIsolateABasketByItsTag`.
