# Scopes, comparisons and saved results in the API

## Problem

On the Complete Journey receipts, release 0.1.0 agreed with mlxtend but could not answer "in the northern stores", "during
the promotion", "which categories go together" or "what changed since last week". The engine counts a scope; this entry covers
what lies between it and the analyst.

## Decisions

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| The count of an itemset in the scope where it is not frequent | Query both scopes, then count what each lacks at that answer's cut | Mining both at a lower threshold guarantees nothing, and grows exponentially. Reading the tier's border covers only some of the itemsets. |
| Storing a comparison | Two results with the same rows, so that filters, masking, spilling and saving are shared | A store of its own |
| A masked count in a comparison | Every column becomes an interval, and sorting uses the masked bounds | Sorting by true counts reveals them through the order. |
| What a saved result holds | All listed rows and its filter, and for `include` the subsets' counts | The filtered rows alone cannot give rules or `kind`, and the sites forget old cuts. |
| The id of a saved result | The document's version | A name would mix two results in one paging after a replacement. |
| Excel | `format=excel` | A byte order mark in every CSV renames the first column for programs that read 0.1.0's files. |
| Long filters | `POST` on the result endpoints | A higher URL limit only moves the failure, and proxies have their own. |

With a date range, the basket count of an approximate answer is itself uncertain, which the first draft of the rules ignored.
Support falls with the basket count N, and lift and conviction rise, so their bounds lie at the ends of its interval.
Leverage, c/N - ab/N², peaks at N = 2ab/c. `RuleGeneratorTest` checks the intervals against brute force.

## Agreement with mlxtend

`clients/python/tests/test_scopes.py` runs when the data is present. It loads 1,469,307 lines and 92,331 products, and compares
with `apriori` and `association_rules` at 1%. Every count is equal, and so are the five measures of every rule, to a relative 1e-9.

| Scope | Baskets | Itemsets | Rules |
|---|---|---|---|
| Category | 155,848 | 2,774 | 14,998 |
| Department | 155,848 | 188 | 1,782 |
| Category, one of two sites, June | 6,109 | 1,852 | 8,288 |

`mine --level category` on the published files gives the same 2,774 rows as the cluster.

## Timing

The same data on 8 sites in 2 processes, over HTTP. Figures are medians of 7 warm requests. The 32 cores had a load average of
30 to 85 from other work, so only large ratios mean anything.

| Request | First version | Now |
|---|---|---|
| Query at 0.05% for the chain, a group or a month; categories at 0.5% | 17 to 25 ms | Same code |
| Catalog search | 25 ms; 0.3 s for the first | Same code |
| Count of two items | 35 ms | Same code |
| Count of two categories | 744 ms | 59 ms |
| June against July, items at 0.05% (12,444 rows) | 311 ms | 348 ms |
| The same, categories at 0.5% (16,884 rows) | 1,227 ms | 285 ms |
| The same at 0.1% (1,990,373 rows), 3 requests | 50 s | 52 to 95 s |
| A sorted page of 50 of those rows | 822 ms | 45 ms |
| Saving them, 1 request | 0.5 s | 0.4 s |

The command line added 1 s, as it did to `status`. Python needed 10 s for a frame of all 1,990,373 rows, and HTTP 3.8 s for
their 380 MB of CSV.

- A count at a level took 657 ms even on an empty cluster. Each request compressed the mapping on the engine's event loop, and each site
  decompressed, sorted, hashed and packed it. Caching these steps by mapping gave the gains in the two category rows. The
  compressed mapping still travels with every count.
- A page sorted all rows. Finding its cutoff with a heap first gave the gain in that row.
- Wrong guess: the mapping was also expected to explain much of the largest comparison. The cache gained nothing measurable there.
  A profile shows 139 s of CPU at the sites and 23 s at the coordinator. At the sites, the scan is the largest entry, but decoding each
  itemset's names and looking them up in plans and dictionaries add up to more. Lookups were designed for a few itemsets. Sending
  them as a prefix tree, and counting it like a plan, is the next step; it has not been built.

## Found by use

- `count --level category cheese` printed an exact 0 where the category is `CHEESE`. A level has a closed set of values, so any other
  is now an error with suggestions. Item codes cannot be checked, because baskets may have items outside the catalog.
- A comparison with `allowLag: unreachable` waited for its timeout if an absent site had never counted the scope. It now
  compares the converged answers.
