# C648 to C650: many distinct items ended a site or a coordinator, at every start

**Found by** the independent test of limits. Its three scripts failed at 0.5.0 and pass now.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| C648 | `ingest` of 11M items exited with 0, and both copies then crashed at each start | The limit saw only the loaded window. Staged parts are not in it, nor is a batch in the first 500 ms after its commit. | An insert is checked with its own new names and those of its parts, and reserves them until the window has loaded it | `SiteRoutesTest.commitIsRefusedIfItsPartsTogetherHaveTooManyItems`, `batchWaitsWhileUnloadedOnesMayReachTheItemLimit` |
| C649 | `topK: 10` over 900,000 rare items ended both copies | An item was charged like a join, 40 bytes, but has a string, a tree entry and an encoded copy | Each report and plan is charged by name, where it is built, so refreshes are covered too | `RareItemsHeapTest` |
| C650 | `minCount: 2` over 3M rare items ended the coordinator, and each of its starts | The sums' map of items was in no size | It is, and is checked after every 512 entries, in a replay too. The step tells the sites how many items fit, since a reply is parsed before that. | `RareItemsHeapTest` |

## Options for C648

| Option | Why not |
|---|---|
| Reserve when a part is staged | A failover loses the reservation, and an abandoned load keeps it. The commit reads its parts' names from the log instead. |
| Encode the names in the dictionary at acceptance | Refused and failed writes would use up the 16-bit codes, which are never reused |
| Refuse with 413 when reservations fill the limit | Concurrent batches mostly share their new names, so that would refuse loads that fit. They get 503 until the window has loaded. |

Just below the new limits, a site with 256 MiB answered `topK: 10` over 240,000 rare items, and a coordinator with 512 MiB `minCount: 1` over 600,000, with 1.8M itemsets.

## Cost

Each insert decodes its names and looks them up, and a commit reads its parts once more. A site with 2 GiB reports at most about 2M items at once.

## What remains

These are limits of single allocations, and nothing adds them up yet. A refresh can still send the leader more items than a step could. `retained reinsert`, and writes while a restarted copy
loads its window, are not checked against the item limit. The names of the first 65,534 items are not charged. A log that 0.5.0 has overfilled needs a larger heap.
