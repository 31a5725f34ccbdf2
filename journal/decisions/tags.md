# Weekdays, tags and hours

## Problem

Analysts could not ask for breakfast against evening, or loyal against new customers. A scope's dates were two fields that the engine, the
plan's hash, the codec and the disclosure check each listed themselves. `limitsDates()` meant both "reads dates" and "only the site knows the
basket count", so a new field would have been counted as the whole window and would have skipped three checks.

## One predicate

`BasketPredicate` has all conditions. The engine only compares predicates and asks `selectsAll`. `PredicateCodec` and `ScopeIsolation`
deconstruct the record, so a new field does not compile until both handle it. A date range keeps its bytes and its plan versions, so stored
tiers stay valid. Any other predicate starts with a number that is no epoch day, so an earlier release fails instead of counting other baskets.

## Storage at a site

Only the chosen option was built; the others were judged by reasoning.

| Option | Outcome |
|---|---|
| Tags as extra items | Every scan would have to drop them, and one omission lists them in itemsets |
| A batch for each combination of values | 8 tags make one-basket batches, and corrections would cross batches |
| An index into a batch's distinct combinations | That table is as long as the batch with many tags |
| One byte for each basket and tag, beside the segment (chosen) | 7.5 MB for a tag at a full-size site, and nothing without tags |

A scan copies the selected baskets first, as a catalog level does, so no counting kernel changed. The limit of 128 values is half of what a byte
holds. A reinsertion can exceed it, so batches whose values together exceed 255 are not merged.

The limits apply to a site, or a till could send one card number in each request. A record's header has hashes of the values that are new on its
date: all values would have cost 2 KB in each of 13,000 headers with 8 full tags, and the strings could exceed a header's 64 KB.

## Equality of a repeated load

| Option | Outcome |
|---|---|
| Tags are no content | A reload with `--tag-column` is skipped, and the tags are lost in silence |
| All tags are content | Built first. A nightly file with `--time-column` was then refused for every receipt that its till had sent, although the user had asked for no tag. |
| Tags are content, but only a replacement compares `hour` (chosen) | The file repeats the till's writes, and `--replace` adds or corrects hours |

An untagged basket has the hash that earlier releases stored. The receipt table keeps the hour in 5 bits of its 56-bit version, and an overwrite
has a hash of its hours in its header. The [loading model](loading-model-test.md) predicts both.

## `untaggedBasketCount` and unknown values

Carrying the count in each site's state would have changed the reply log and every sum of the engine. The request that reads a site's dates also
returns its values and untagged baskets, and the coordinator keeps the last reply for each list of tags. A query asks before it counts, and again only those
sites whose position in the answer differs. Early answers use the known counts, with bounds.

`--hours 6-11` at a shop that opens at 7 would be refused by the rule that every value must occur, so one occurring hour suffices.

## Disclosure

A weekday scope is a sum of date ranges, so each of its boundaries follows [the rule for dates](scope-subtraction.md).

For tags, "refuse a combination with 1 to 4 baskets in scope" is not enough, and refuses too much:

- All baskets minus the permitted values are the small value that is *out* of scope.
- If site A has 100 baskets of value x and one of y, the chain's x minus `sites: A` is that basket, although y is large elsewhere.
- With one basket at 03:00 on one of 90 dates, nobody could ask for all night hours.

Analysts cannot combine tags with `sites`. On one date, a sum of scopes then gives a basket a coefficient f(site) + g(cell), where a cell is a
combination of the named tags' values. It is 0 outside a cut of the graph whose edges are the baskets of each site and cell. `CellGraph` contracts
whatever 5 baskets connect, because a smaller cut cannot separate that. Where a weaker edge remains, it *ties* the smallest cells of the two smallest
components, and a scope must select both or neither. So g is constant on each component, or the sum covers 5 baskets.

| Wrong guess | Counterexample | Remedy |
|---|---|---|
| Ties work for several tags | `segment=loyal` minus `segment=loyal, hours except 3` is one basket. The second respects a tie between (loyal, 3) and (new, 5), and the first was never checked against it. | With several tags, any tie refuses the date |
| Separate components need no tie, as sites can be selected anyway | `ScopeIsolationTest` found a one-basket site with its own value. Likewise, a value that only one day has divides that site's period without any date. | All components with a site day that shares its period must have a value in common, or are tied |

`ScopeIsolationTest` computes the rank of all permitted scopes of 1,000 random chains, with and without each set of cells below the minimum, for one
tag, two tags and a tag on two days. Ties do not suffice for a site group, which is [refused on dates with a small cell](../bugs/security/s180-site-group-with-a-tag.md).

What remains, like the differences between itemsets: two *different* tags that agree on all but a few baskets. Closing that would need every pair of tags from each site and date.
The ties first [revealed rare values](../bugs/security/s181-s183-rare-tag-values.md), so a date's small cells are now one nameless cell.

## Measurements

One site with 7.5M baskets from `replay --workload tags --seed 77`, each process pinned to one core after its start, on a machine with a load of 15 to 55 on 32 cores. Wall times at the client, at 0.05%.

| Scope | Baskets | First query, s | Repeat, s | Repeat after an insert, s |
|---|---|---|---|---|
| A weekday, six scopes | 1.1M | 0.44 to 1.28 | 0.02 to 0.04 | 0.02 to 0.06 |
| Three hours, six scopes | 0.9M | 0.47 to 0.66 | 0.02 to 0.03 | 0.07 to 0.09 |
| Segments, six scopes | 0.9M to 6.7M | 0.57 to 2.62 | 0.02 to 0.04 | 0.06 to 0.07 |
| Hours and a segment | | 0.54 | | 0.19 to 0.20 |

In the replay itself, where all processes shared three cores and the site's first tag scan ran uncompiled, a segment took 3.35 s, which misses R12's 3 s. Its oracle found no violation in 58 results.

Parsing and encoding 5,000 NDJSON receipts took 444, 460 and 464 ns of thread CPU time for each before tags, alternated with 498, 440 and 507 ns after them, for an equal payload. Two tags make it 599 to 637 ns and 1.1 bytes more.

Complete Journey (155,518 baskets at three sites, with `hour` and a tag from the store) was compared with pandas and a separate Eclat: after half the year, after all of it, after expiring two months, and with a site killed.
Five scopes with weekdays, tags and item groups gave 13,521 equal itemsets, and 4,435 within their bounds.

## A merge error

The commit that added tags dropped the line that keeps a partition's day rule, through a careless edit of a conflict. For six minutes a site forgot its time zone. `SiteRoutesTest` had failed before the commit was merged, and the failure was taken for another change's.
