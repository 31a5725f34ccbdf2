# S181 to S183: the tags of one basket

Found by an independent test with an analyst token. Only one basket had the hour 3.

| Id | What the analyst saw | State | Test in `TagsTest` |
|---|---|---|---|
| S181 | `groupBy: hour` listed the group 3 with one basket | A value with fewer than `minDisclosedCount` baskets is omitted | `analystSeesASmallGroupOnlyWithItsNeighbor` |
| S181 | The error for an unknown value listed all values | It lists them only for an unrestricted token | `onlyAnAdministratorsErrorListsTheValuesOfATag` |
| S181 | The refusal of a tie named both values | It names only the date, which the analyst needs to select other dates and could find by bisection | `analystCannotIsolateABasketByItsTag` |
| S182 | A masked count of 0 to 4 in a group of one basket had a support of up to 4 | The bound is at most 1 | `supportOfAMaskedGroupIsAtMostOne` |
| S183 | Hour 4 gets `INVALID_ARGUMENT`, and hour 3 `PERMISSION_DENIED` | See below | `refusalsRevealNoTagOfOneBasket`, `basketCountsRevealNoTagOfOneBasket` |

The cause of S181 was that the checks protected only counts of itemsets, and treated tag values like dates, whose numbers of baskets are public.

## S183

One error code for both cases does not suffice: if hour 3 is tied to hour 9, then {3, 9} is permitted and {4, 9} is refused. The value also showed in the choice of the tie's
partner, in "no baskets" against "too few baskets", and in the numbers of baskets by site and by date.

| Option, each judged by reasoning | Outcome |
|---|---|
| Refuse every tag on a date with a tie | One basket at 03:00 in 90 days ends all questions about hours |
| Treat values that are rare in the window as unknown | Hour 23 is common in the window, and the tag of one basket on one date |
| Erase the names of the small cells before the check (chosen) | Common values stay permitted |

**Fix.** On each date, `TagIsolation` replaces all cells with fewer than 5 baskets by one cell, which also stands for every value that the date lacks. The ties are then computed as
before, so no outcome can depend on a rare value's name. If that cell has baskets, a scope must select none of its values or all, and only the 24 hours can be listed in full.
A value without 5 baskets on any date gets the error of an unknown one. The size of a scope is tested after its tags. Pooled sites and groups show only their sum of baskets, and pooled dates are listed even if they have none.

**Price.** `segment=loyal,new` is refused on a date with one new customer, where it was permitted before. Permitting it would show that the small value is `new`.

`ScopeIsolationTest.noOutcomeDependsOnTheValueOfASmallCell` renames the small cell of 300 random chains, and compares the errors, basket counts and groups of 189 scopes. The rank tests still find no isolation.
A refusal still shows that *some* value is rare on its date.
