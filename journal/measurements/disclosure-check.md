# The independent check of disclosure

Does an analyst token learn more about single baskets than in 0.4.0? A tester who wrote none of the code checked what is new since b8a9c203, against "Small counts" in docs/security.md.

**Verdict.** Not after three fixes, [S310 to S312](../bugs/security/s310-s312-new-analyses.md), apart from the [stated limits](#limits-that-are-new). The tester wrote those fixes, and nobody else has reviewed them.

## Method

A deployment on one machine, with one coordinator, `minDisclosedCount` 5, and sites of 400, 200 and 20 baskets on each of two dates. The code of each path was read too.
Most checks load two or three variants of the data that differ only in what must stay hidden, and compare the analyst's replies without their ids, cuts and times.

| Check | Requests | Outcome |
|---|---|---|
| One basket with other items, size (30 or 45), amounts, hour and segment. Counts by five groupings, trends, queries, adjusted lifts, substitutes, comparisons and watches, with 24 choices of tags. | 792 for each variant | 791 equal in status, message and body. The other was the exact count of the rare item's category, 674 against 673, as in 0.4.0. |
| Values and item groups: six endpoints, seven formats, sort keys, and the result ids, saved results and copies of trusted and administrator tokens. The other roles' endpoints with a trusted token. | 737 | All refused where they must be. A trusted token reads `/metrics` and `/v1/endpoints`, as an analyst does. |
| The same through `query`, `rules` and `recommend` | 7 | Six refused; the itemsets of a saved view of rules came without values |
| A bundle of 30 items in 20 baskets, beside a rare item; filters, `topK` and refusals | 11 for each variant | Equal. In the first run the `minCount` of one `topK` was 31 and then 24; with warm tiers it was equal. |
| A saved view with `adjustedLift`, and one basket of the small site | 2 for each variant | S310; equal after the fix |
| `adjustedLiftEstimate` with a site killed, and 0, 1 or 2 baskets of an item elsewhere | 1 for each variant | S311; equal after the fix, while an administrator's differ |
| Packed trees against NDJSON with a site killed: alone, after a trusted token's download, with its `base`, and with an own one | 13 results | Equal rows, read by a separate decoder. A trusted token's results with dates were refused in both formats. |

None of those 13 results had a masked bound. So the masks of trees rest on `TreeResultTest`, and S312 was found by reading.

## Limits that are new

- The adjusted lift merges sizes until a range has 5 baskets, and depends on where the range starts. With the five largest baskets at 60, 50, 45, 40 and 30 items it was 0.97569, also with 90, 55, 41, 40 and 30,
  but 0.97551 when the fifth had 35. It thus shows the size class of the fifth largest basket, and none of its items. Any masked histogram shows as much, by where its counts reach 5.
- Tags show on which date some value is rare, and two tags that differ by one basket show it. docs/security.md already stated both.

## Not checked

- Previews of lagging answers need a deep tier, and were only read: they take the path of a converged answer, and its minimum count.
- Without a site, the estimate uses the sum of the others, even if the absent one is pooled with a site of 1 to 4 baskets. The lower bounds of a converged answer appear to show that sum in 0.4.0 too; neither was run.
- A trend or count by group with a site off, failovers, a change of `minDisclosedCount`, response times, metrics, the console and the Python client.
- No request was sent to 0.4.0. "Before" is its docs/security.md.
