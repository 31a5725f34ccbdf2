# A console that survives its coordinator and takes names

## Problem

A trial of 0.1.0 as a new user found sixteen faults with three causes. The page was tied to one origin and had no timeouts. It
treated any answer as final, so an export during a query held 32,884 of 240,852 rows. Its fields passed raw text to the API.

## Following the leader

| Option | Outcome |
|---|---|
| Reload from the leader, as 0.1.0 did | Needs a live coordinator to redirect. The token is stored by origin, so each failover means a sign-in, and a running export is lost. |
| Follow the API's 307 | A browser drops `Authorization` when the origin changes. |
| Call the leader across origins | Chosen. Coordinators already trusted each other's origins. `/console/coordinator.json` tells who leads without a token, and the content security policy lists the coordinators. |

Downloads have no timeout, because the first byte of millions of rules can come late. The status poll is the failure detector:
after a second without a reply it probes every coordinator, and a new leader aborts and repeats all requests.

The first version also aborted them when no coordinator replied. On review, a download that fills a slow link could delay the
probe and abort itself forever, so only a replacement aborts now. That version also kept its warning after the network returned,
because only a failed request started a probe. A browser test found it.

## Which filters are part of the query

| Option | Outcome |
|---|---|
| None, as in 0.1.0 | One cut for every filter, but top k precedes them, and `include` and `maxLength` cannot restrict the search. |
| Only those that change the search | A saved result and a file's metadata would differ from the table. |
| All but `search` | Chosen. A filter costs a query: 144 ms at 166,682 itemsets, against 70 to 96 ms for a search in the result. A comparison repeats its lookups too. |

An expired result is queried again. Equal cuts give equal pages, so the page number survives; otherwise the page says so.

## Names

In the Complete Journey catalog at least ten products are called BANANAS, and the one in 10.9% of the baskets came seventh in
the catalog's order. Completion now starts with the matches of the displayed result and their counts, and each name shows its
code. An item that the catalog lacks is accepted if a count proves that baskets have it.

## Intervals

Displayed bounds are rounded outward. The first version divided by `basketCount`, which is too small with a date range and an
absent site, so supports now use `basketCountBounds`. Counts have no such field, and their support then starts at 0.

Wrong guess: that a comparison with `allowLag: unreachable` always replies. It waited when an absent site had never counted a
scope. It now converges. The page also offers to drop absent sites from both scopes, which gives exact counts of like with like.

## Paging rules

Keeping the plot of 2,000 points between pages cut a page from 157–205 ms to 67–114 ms, on a busy machine.
