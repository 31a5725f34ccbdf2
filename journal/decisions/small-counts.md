# Masking small counts

## Problem

With an analyst token, `/v1/counts` gave the exact count of any itemset at each site. Growing an itemset while a small
site's count stays 1 reconstructs a whole basket. Counts below `k` (`minDisclosedCount`) had to become the interval
`[0, k - 1]`, but the total minus the other sites gives a single masked count back.

## Options

| Option | Outcome |
|---|---|
| Show the total as the sum of the sites' intervals | Safe within the reply, but a query returns the exact total of any frequent itemset. |
| Also mask the site with the lowest count of at least `k` | The choice itself says that this count is below every visible one, which bounds the masked counts. |
| Stop adding sites once the sum is `k - 1` above its minimum | Adding one more site then says that the margin was smaller. At `k` = 2 that determines the count. |
| Add sites by basket count until the sum is `k` away from both ends of its range | Chosen. The order is public, so it says nothing. |

The first three were rejected by reasoning, without an implementation. The upper end of the range matters because basket
counts are public: two sites with 4 each and a total of 8 are determined, and so is a site beside one whose every basket
has the itemset. When the sites run out, a sum at an end of its range is shown together with its neighbor as an interval.

`SiteCountMaskTest` enumerates all counts of ten small chains, groups them by reply, and requires two different values
of each masked count in every group. That is the view of a reader who knows the algorithm.

## Thresholds

A support becomes a count only with the basket count. A denial based on heartbeats would refuse a valid query for two
seconds after a load, and a denial at the answer comes after the sites have mined. So the heartbeats can only admit a
request; a denial first probes the sites. (It first ran a query at 100%, which mines every subset of a one-basket scope.) Each answer is checked again.

## What remains visible

Differences between itemsets and cuts. Hiding those needs noise, which exact answers rule out. This entry first listed
scopes too, which was wrong: see scope-subtraction.md.
