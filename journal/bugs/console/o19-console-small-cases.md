# O19: nine smaller faults of the console

**Found by** the independent test of 0.3.0, in Chromium.

| Case | Cause | Fix |
|---|---|---|
| **Compare** shrank a scope with only a last day to a week | Any date selected the previous period | Only a first day does, or a scope that equals the whole chain |
| Toggling **Compare** lost an emptied baseline | Empty fields meant "never set" | Unticking marks a baseline that is not derived as `edited` |
| Saving a result under its own name renewed its "Saved" time | `saveResult` always took the current time | The same rows keep their `savedAt` |
| Saved substitutes and comparisons lacked `itemBasketCount` and `hasIntervals` | They depend on the reader's token, so they were not stored | `GET` and `PUT` compute them from the rows, under that token |
| An unknown name in a hidden field blocked exports and saves | Every picker was checked | Only visible ones are. The error returns with its field. |
| An offered category was refused at another level | The offers came from the products | They come from that level's values |
| 40 long Cyrillic names got status 414 | Lookups were split by count | They are split by encoded length, also for the chips of a link |
| Best sellers were not first | Only equal names among the first 200 matches were counted | All matches and categories are counted; above 200, a top-k query of single items finds them |
| Reversed baseline dates named the scope | One message served both | It names the baseline |
| A double click on **Previous** gave page 0 | The field was not clamped | Applying the controls clamps it |
| **Next** while typing a filter gave page 2 of the new result | The click applied the filter, and then turned the page | It does not turn the page then |

**Cost.** Suggestions for typed text wait for their counts, for at most 3 s, where before only those with equal names did. Categories at another
level than product or category stay in name order, because their counts there would be of other baskets. Describing one saved
comparison or search for substitutes reads its rows; the list of saved results does not, and lacks those two fields.

Rejected: storing the fields once for administrators and once for analysts. A later, higher `minDisclosedCount` would not mask the stored count, and the
results of earlier releases would still lack them.

**Tests.** console/test/consistency.test.js, pickers.test.js and saved-views.test.js; `ResultLabelsTest.substitutesOfAnAbsentItemAreDescribedWithoutRows`.
