# S181 to S183: the tags of one basket

Found by an independent test with an analyst token. Only one basket had the hour 3.

| Id | What the analyst saw | State | Test in `TagsTest` |
|---|---|---|---|
| S181 | `groupBy: hour` listed the group 3 with one basket | A value with fewer than `minDisclosedCount` baskets is omitted | `analystSeesASmallGroupOnlyWithItsNeighbor` |
| S181 | The error for an unknown value listed all values | It lists them only for an unrestricted token | `onlyAnAdministratorsErrorListsTheValuesOfATag` |
| S181 | The refusal of a tie named both values | It names only the date, which the analyst needs to select other dates and could find by bisection | `analystCannotIsolateABasketByItsTag` |
| S182 | A masked count of 0 to 4 in a group of one basket had a support of up to 4 | The bound is at most 1 | `supportOfAMaskedGroupIsAtMostOne` |
| S183 | Hour 4 gets `INVALID_ARGUMENT`, and hour 3 `PERMISSION_DENIED` | Open | `knownBugRefusalsRevealNoTagOfOneBasket` |

The cause of S181 was that the checks protected only counts of itemsets, and treated tag values like dates, whose numbers of baskets are public.

**Why S183 is open.** It needs a guess of the value, which is easy for hours. One error code for both cases would not suffice: if hour 3 is tied to hour 9, then
{3, 9} is permitted and {4, 9} is refused. Closing it means refusing every tag on each date with a tie, and masking the numbers of baskets by site and date in a
scope with tags. Neither was built. S183 shows no item of the basket.
