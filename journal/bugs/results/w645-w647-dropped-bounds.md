# W645 to W647: bounds were dropped on the way to the user

**Found by** the independent tests of analyses and of the console. The API had the bounds in each case.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| W645 | Python's `count_itemsets` gave 100 baskets for 200, and 0 at a masked site | It read `basketCount` without its bounds | Both fields are an `Interval` then | `test_counts_and_watches_have_intervals` |
| W646 | `trend` and `count --by` printed `exact` without the weeks of an absent site | Only the listed groups were examined, and there were none | One summary for both commands, which says that groups are missing; `hasIntervals` is true | `TagsTest.absentSiteWidensEveryCountAndRefutesNoValue` |
| W647 | The console drew 19.6% for a true 47.0% | Axes ended at the highest lower bound, on purpose, so that an absent site would not flatten the others. "Overall" was a lower bound. | Axes contain every upper bound, and two lines bound the overall value | `trend.test.js` |
| | "Support ∞%" for an analyst with a tag | It summed the sites' hidden basket counts, and guessed the bounds from the scope | It reads the reply's bounds | `tags.test.js` |
| | "Exact" above partial values; a pair on two pages | Only missing subsets marked the rows | A page has its uncounted sites. They mark it, and a change restarts the paging. | `measures.test.js` |
| | A saved result's trend had live counts | No note | It says so | `trend.test.js` |
| | A week of an absent site was missing; the word "undefined" | No note | Notes for unknown groups, an absent antecedent and an empty scope | `trend.test.js` |

The independent test of these fixes found two more: the summary of `query` printed the lower bound of its baskets, and so did the console's text for an empty result. Both print the range.

The coordinator does not know which weeks an absent site has, so they cannot be listed. The uncounted sites come from the download's metadata, because the names of 600 would not fit in a header.

`outages.test.js` expected a support of 0% to 100% where the reply gives 30% to 100%, and now expects that.

**Cost.** While a large site is absent, the bars of the others are shorter.
