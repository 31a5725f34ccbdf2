# Values

A count ranks a pair of cheap items above a pair that earns ten times as much. A value is the amount of an itemset's own items in the baskets that contain it.
Sums add up over sites as counts do, but they are neither monotone nor bounded by counts, so they cannot take part in the search. They are a second request, for the rows of an answer at its cut.

## Storage

| Option | Outcome |
|---|---|
| Floating point | A sum would depend on the order of baskets, sites and threads |
| Cents | Wrong for currencies with three decimals, and for weights |
| Millionths in a `long` (chosen) | Exact. A basket's absolute amounts must total less than 10¹², and sums use two accumulators of 32-bit halves, so nothing overflows. |
| Amounts in the segments that the miner scans | An estimated 150 to 300 MB more at a site with 7.5M baskets, and a second reordering in every merge, for a rare request |
| Amounts in the log only (chosen) | The segments, the tiers and the restart are unchanged. Each request reads and decodes the batches of its scope. |

A batch stores its amounts in an optional field, divided by their largest common power of ten, as variable-length integers. They are part of its content hash, so a repeated load with other amounts is a conflict.
Because they are in the batch's record, replication, expiry, backups and `erase` treat them like its items. A batch without amounts has the same bytes as before.

The weakness is a site with millions of one-basket batches, where each request pays for each record.

## Summing

`ValueCounter` uses the tiles and intersections of the counting kernel. The amounts of one bitmap word are adjacent, so a basket's amount is at the rank of its bit.
Its cost is one step for each item of each match, where a count costs one for each 64 baskets.

## An absent site

Its stored counts bound its itemsets' counts, but a return has a negative amount and a price has no maximum. Intervals would be infinite, and a sum in the usual column would look exact.
So the columns are renamed `partialValue` and `partialBasketValue`, and a script that reads `value` fails.

## Disclosure

A count of 1,000 hides each of its baskets, and a sum does not.

| Option, each judged by reasoning | Attack |
|---|---|
| Mask a sum when its count is masked | One of 1,000 baskets has amounts, or one has an amount of 10,000 among prices of 2 |
| Also require 5 baskets with amounts, and no dominant one | With a fixed price, `value / price - count` is the extra quantity of a single basket. The refusal shows a masked count. |
| Round to a grid | The analyst chooses scopes whose sum lies at a step of the grid, and finds the amount by bisection |
| Add noise | Needs a privacy budget, and is no longer exact |
| Refuse values to masked tokens (chosen) | Sound. The role `trusted` of [S184](../bugs/security/s184-item-group-with-a-rare-item.md) has them. |

## Measurements

**R18 is missed on a busy machine. On a core of its own, [one run](../measurements/release-comparison.md#scopes-and-analyses) met it with 8.0 s.** It asks for the values of 20,000 itemsets in 10 s. One site had 7.5M baskets from `replay --role load --workload tags --seed 77`,
with each process pinned to one core of a machine with a load of 65 to 105 on 32 cores. The top 20,000 itemsets have 210M matches, of which 70% belong to items and pairs.

| `ValueCounter` | Wall time of each request, s |
|---|---|
| As it is | 12.1, 10.6, 10.5, 11.0, 11.3 |
| As it is, with a heap of 1.4 GB and a profiler | 12.1, 11.9, 12.8 |
| Itemsets sorted by length and items, likewise | 11.5, 10.5, 10.5 |
| A prefix tree, in which a match adds one amount to its parent's value, likewise | 11.3, 10.8, 11.5 |

The variants were not alternated and the load varied, so neither gain is established, and neither was kept. In the profile, the sums take 42%, the intersections 9%, and ranking the amounts 9%.
The tile and its offsets exceed a core's 1 MB of cache, which is the likely cause; a smaller tile is the next thing to try.

The adjusted lift of 1,000 rules took 0.9 to 2.9 s at that site.

**Without amounts.** Parsing and encoding 5,000 NDJSON receipts took a median of 686, 474 and 693 ns of thread CPU time for each before this change, alternated with 596, 444 and 582 ns after it, on a busy machine.
The payloads were identical. With amounts it took 3,148 ns (one run), and each receipt had 32.7 bytes instead of 20.5.

**Real data.** Complete Journey has quantities but no amounts here, so each product got a fixed price. Its 155,518 baskets at three sites were compared with pandas, as products and as categories:
after half the year, after all of it, after expiring two months, and with a site killed. All 12,373 itemsets had equal sums, the last 3,027 over the other two sites.
The adjusted lifts of 6,318 pair rules agreed to 15 digits with all sites present.

A backup and restore of a site with 7.5M baskets left the values of its top 200 itemsets unchanged.
