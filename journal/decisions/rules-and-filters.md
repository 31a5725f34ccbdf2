# Filters, rules and top-k on a mined result

## Problem

The targets are a filter or a page in 100 ms and the top 1,000 rules in 1 s. With multi-item consequents, the generated
result (818,325 itemsets) has 17 million rules, and kosarak at count 991 (759,400 itemsets) has 704 million.

Times are whole HTTP requests, on the loaded machine of [result-delivery.md](result-delivery.md).

## One index

For each item of each row we store the row without that item. Closed and maximal flags are one pass over these links,
and rule generation walks them without hashing. They are built on first use, because most results are only downloaded.

| Request, generated result | Time |
|---|---|
| A page at offset 500,000, with names | 4-7 ms |
| Search and a length limit | 18-50 ms |
| `kind=closed`, first on this table | 172-317 ms (kosarak: 359-516 ms) |
| `kind=closed` afterwards | 15-22 ms |
| A page or a filter in the console until painted, on a real cluster | 71-120 ms |

That first version missed the 100 ms target. We guessed that the sequential build of the hash table was the cause and
inserted in parallel with compare-and-set: 150-559 ms, no gain, so we reverted it. The CPU time was 170 ns a link, which
fits three dependent cache misses: the slot, then the offsets and the items of the row that it names. Two changes:

- In an exact table every subset exists. If no insertion met an equal 32-bit tag, the first equal tag is the row, so the
  items need no comparison. The hash is a sum, so a subset's hash is one subtraction.
- Closedness only relates rows of equal count, and those are adjacent. Each block gets its own index, which fits the cache,
  and no links are built.

| First filter on a table, in process, CPU ms with a warm JIT | Generated | Kosarak | Mushroom at 813 |
|---|---|---|---|
| Before | 470-560 | 890-1,220 | 350-440 |
| Maximal: no comparison | 180-220 | 310-340 | 220-270 |
| Closed: blocks of equal count | 60-120 | 110-180 | 250-320 |

Mushroom gains least: nearly every row is not closed, so its probes hit and are compared. Over HTTP on three shared cores,
the first closed filter on ten generated tables took 33-86 ms, and the first maximal one 119-216 ms, which still misses the
target. The first four closed filters after the process started took 81-475 ms. Untried: derive the links from the plan's
prefix tree once for each plan.

A console page of 100 rows took 86-122 ms until painted: about 20 ms for the request, 30 ms to parse and build the rows, and
45 ms for layout and software painting. With 50 rows it takes 60-95 ms (median 80 against 95), after a first
page of 122 ms.

## Rules

The textbook algorithm prunes only by confidence. But at a fixed rule count, all five measures fall as either side's count
rises. So we start with the whole itemset on both sides and remove each item from one of them: the measures of a partial
split bound everything below it, for every minimum and for the sort key alike. The price is that rules are not counted.

| Top 1,000, links built | Generated | Kosarak |
|---|---|---|
| By support or leverage | 10-22 ms | 9-19 ms |
| By confidence or conviction | 155-335 ms | 12-24 ms |
| By lift | 201-350 ms | 3.2-6.1 s |
| By lift, with a first cutoff from every 16th itemset | 145-317 ms | 1.0-1.9 s |

Rows come by descending count and the highest lifts have the lowest counts, so the cutoff rose too late. The sample
fixes most of that. Kosarak by lift still missed 1 s. Threads or the symmetry of lift would give a small factor, but the cause was
the order of the items: a bound stays loose until the rare items are assigned, and we assigned them by id.

| Item order; top 1,000 by lift in process, warm | Generated | Kosarak | Mushroom at 813 |
|---|---|---|---|
| By id | 153-287 ms | 986-1,160 ms | 2,150-2,638 ms |
| Rarest item first | 136-155 ms | 265-274 ms | 239-254 ms |
| First the item whose removal raises the itemset's count most (chosen) | 128-166 ms | 113-152 ms | 51-59 ms |

A minimum is compared in doubles, and again in exact decimals when it is within 1e-12. Leverage uses fused multiply-add,
because at 4.5 billion baskets its two products exceed 2^53 and cancel.

## Top-k

The search lowers the threshold by a factor of 1.2 to 3, predicted from the number of matches, until k itemsets match. Each
step is an ordinary exact query, so the protocol needs nothing new and `mine` shares the code. It costs one round for each
step, and a filter that matches fewer than k itemsets drives the search to the result size limit before it fails.

## Approximate closed and maximal itemsets

Estimates cannot show that two counts are equal. A row is dropped only when a superset's lower bound reaches its upper
bound (closed) or the threshold (maximal). With exact counts that is the definition, so one loop serves both.
