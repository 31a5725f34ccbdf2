# One memory account for a coordinator

The budgets of a coordinator added up to 133% of its heap, and [four paths](../bugs/results/c670-c674-coordinator-heap.md) charged none of them.
`MemoryAccount`, in the runtime module so that a site can use it, has seven eighths of the heap. A reservation must fit its budget and the account.

| Budget | Limit, of the heap | If it does not fit |
|---|---|---|
| Tiers | 3/4, by their own policy | Reported in each pass |
| Plans of retained results, filters, caches | Their own limits | Reported every 250 ms |
| Tables, rules, parameters (`ResourceLimit`) | As before | A wait of 2 s, then `OVERLOADED` |
| Copies for later approximate answers | 1/8; now held only while one is computed | The answer is omitted |
| Content of the last approximate answers | 1/8, once for each snapshot | See below |
| Pending answers | 1/8, once for each snapshot | The oldest is dropped and computed again |
| Packed snapshots that are being read | 1/8, once for each snapshot | A wait without a timeout, since no holder waits for a client |

An empty budget admits any request, and each may use an eighth of its limit whatever the others hold. So nothing that fits alone gets `OVERLOADED` for good, and full tiers cannot
starve the queries. The price is that the total can exceed the capacity, by that much for each budget.

## The last approximate answer

The next answer is intersected with it, so that no interval widens at one cut. At another cut it is not read.

| Option | Verdict |
|---|---|
| Charge it, and refuse the excess | 2 GiB hold 8 to 25 snapshots of 10M itemsets, and 256 queries wait for an absent site |
| Pack it, as a retained result is | A pass over the plan for each answer, for content that is almost never read |
| Drop it, and raise the query's lowest cut to the published one | If a site then goes off before the tier has counted that cut, the exact answer waits for it |
| Drop it once the tier has passed its cut, and send no approximate answer at a cut whose content is gone (chosen) | With writes almost nothing is retained. Without writes the queries share one snapshot. |

Content is kept until the query has converged or is 3.6 s old, because a prepared lagging answer may still use that cut. If the budget is full, an interim answer is omitted, since without
its content it would block the converged one. A converged answer is always sent, and its content dropped. A step of a `topK` search first [evicts the contents of waiting searches](../bugs/results/o790-o792-false-refusals.md).

## The account and the live heap

With a heap of 1 GiB, in MiB, sampled every 3 to 9 s after a full collection. The samples miss short peaks. A tier of 3.1M itemsets is charged 300, about twice its live size.

| Scenario | Highest live heap | Account at that time |
|---|---|---|
| 60 queries that wait for a site, each at its own cut | 175, and flat | 397 to 421 |
| 60 stalled readers | 267 | 553 |
| 40 results, then their first pages | 305 | 437 |
| 16 downloads of long names | 30, of which 18 idle | 6 |
| A comparison of 2.9M itemsets in each scope, at first | 813 | 445 |
| The same, once a table above its budget was charged in full | 769 | 1,222 |
| A first build, before its step is granted | 138 | 0 |

The fifth row revealed C675. On a loaded machine, with 1M itemsets and 0.5.0 in alternation, the medians went from 87 to 80 ms for a write's next query, from 57 to 54 for a tree, and from 375 to 336 for NDJSON.
Nothing was measured at full size.

## The leader's part

At first, tiers only reported their size. Twelve analysts with plans near the limit then ended a coordinator of 256 MiB in five runs, each with more of the following in place. Heap dumps named the next cause.

| What a dump showed | Rule now |
|---|---|
| Steps beside full tables | A step must also fit the account. It waits for the requests, and evicts no tier for them. Its excesses may take only the free bytes, or the error is `OVERLOADED`. |
| A dozen plans just below 200,000 itemsets | The size that needs a grant follows the heap |
| Forks and their decoded vectors | A fork that does not fit starts from the empty plan. Vectors and predictions of supersets share the free bytes in three size classes, so no tier waits for a much larger one. |
| 112 bytes for each predicted itemset; the first guess was 48 | Samples are reserved as they arrive. If one does not fit, the build goes without. |
| Plans of discarded tiers, behind pending answers | They are charged with the answer |
| The heap was exhausted with 192 to 213 MiB live | The capacity is 56 MiB lower, for the fixed objects and the collector's unused regions |

A table above its budget used to be admitted whatever the tiers took. It now waits up to 8 s while the leader evicts idle tiers, such as those of its own scopes. With its full estimate, a comparison that
had worked at 1 GiB (879 MiB estimated; 813 live with both tiers) was refused, so the part above the budget counts three quarters.

| Scenario | Heap | Highest live heap | Account then |
|---|---|---|---|
| The twelve analysts | 256 | 138 | 182 |
| The same | 1,024 | 472 | 849 |
| 60 queries that wait for a site | 1,024 | 233 | 444 |
| The same, when the site returns | 768 | 663 | 422 |
| 40 results, then their first pages | 1,024 | 334 | 482 |
| The same | 768 | 306 | 372 |
| 60 stalled readers | 1,024 | 268 | 494 |

The fourth row revealed that a snapshot was not charged while its rows were stored. It is now, but that row was not measured again. Nothing was measured at full size, nor was the accounting timed:
it is a lock for each reservation, and a sum over the tiers in each pass.

## What remains

- The excesses of a refresh are not limited ([C1107](../bugs/coordinators/c1101-c1107-uncharged-memory-at-the-leader.md)), and one task of each size class runs whatever its size.
- An answer is not charged while its request's thread analyzes it. A substitute search holds it while the sites count. A stalled `topK` stream also keeps the content of its last approximation.
- Only packed snapshots demand a reservation by their type. `ResultRows.readTable` and the engine's snapshots still rely on their callers.
- A site's encoded reply, the planner's selection of joins and the work of a discarded tier are not charged.
