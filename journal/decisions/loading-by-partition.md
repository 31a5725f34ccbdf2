# Loading by partition

## Problem

Release 0.4.0 inferred whether it had seen a basket before. `ingest` listed a site's batches, looked up ids on other dates and compared runs of basket hashes, and Python
repeated most of that. Each threshold traded a double count for a false refusal, and 28 loading bugs stayed open. One late row in a `--replace-dates` file cut the previous day
from 300 receipts to 1, because the file's content chose the dates to replace. No threshold can fix that: a renamed copy and a new file can have equal bytes.

## Decision

The writer names a key: a receipt, a partition, a source or a range of dates. The site decides each write in log order, and compares contents only under one key, exactly.
[ingestion-api.md](../../docs/ingestion-api.md) has the contract. This entry has the choices at the site.

### Where a partition's state lives

| Option | Verdict |
|---|---|
| A file of partitions beside the log | It would need its own replication, repair, backup and crash consistency with the log. Not built. |
| A record of site settings that never expires | It pins the log's base until it is relocated, and a wrong rule or adoption outlives its data. Not built. |
| Tagged fields in each batch record, folded into a cache | Chosen. Whatever copies the log copies the state, and expiring a date forgets all about it. |

So everything is a batch. A claim, an adoption and a date that an overwrite has emptied are empty batches on their date. Each load copies the site's day rule into its record, so the
rule lasts as long as any data under it. The fields are a Protocol Buffers message, which costs a till's insert 7 bytes, and leaves room for tags and amounts. Earlier records are those without it.

The primary folds a date's headers when a write first needs them. A load needs all dates, for the day rule, its source and unconfirmed batches, so the first load after a restart reads
every unexpired header once. Later ones visit one cached object for each date. A till needs only its own date. Tills may expire a batch for each one that they insert, so such an
expiry leaves the cached state approximate, in the ways that no plain write can observe, instead of costing a scan of the date.

### Inputs that exceed a batch

| Option | Verdict |
|---|---|
| Claim the partition with the input's hash, then insert the parts directly | After a crash, the same rows in another order have the same hash but other parts. Not built. |
| Stage the parts, and compare and activate them in one commit | Chosen. The sums of the parts' headers are the content, so a commit reads no basket, and no cut shows a part. |

For the check before a load of several sites, staging everything and then asking would write on each rerun, and a dry run of everything would upload each input twice. The check has only
counts. It asks for baskets just where the site has some, and there the dry run usually replaces the write.

### Ids

A key is the hash of the normalized values, in the order of the fields' names. The log keeps ids as they were sent, so the normalization can change without a migration.

- Zeros are removed only from the start of a value that is a whole integer. In `A-01` or in a random code they may be significant, and `3.10` may be receipt 10 of till 3.
- Release 0.4.0 documents `"01"` and `"1"` as two ids. Between tills they still are, if their items differ. One byte of the item hash holds the length of the padding, so a receipt takes no more memory.
- A single column is named by its header. Calling each `id` would let a load by another column count twice. The unnamed `id` of a till matches any single field, so files and tills need no mapping.
- A till's id with one value is refused on a date whose ids have several, unless it states `additional`. That is a second exception to "tills need no step", besides appends to
  an overwritten date. It arises only after a load or an adoption of that date, and accepting the id could only count it twice.

### Voids

An upsert that always replaced a tombstone would let a scheduled `--replace` restore a voided receipt, and one that never did would make a mistaken void final. A tombstone
therefore records whether its void matched. An unmatched one stops any sale, which is the one that it voids. A matched one stops a file only from restoring a stored version.
A till's `replace=true` reinstates the receipt, as in 0.4.0.

### Adoption

An unconfirmed batch of A−1 may hold sales of A. By that rule alone, `adopt --from-date A` could never open A itself. The statement therefore includes that no earlier batch
has sales of A, and an empty batch on A−1 stores it.

### Date scopes over undated baskets

Leaving those baskets out gives an exact answer over nothing, and lets an analyst isolate them by subtraction. Each probe reply says whether the site has any, and the query is refused.

## Wrong guesses

- The first day rule always had a zone, by default UTC. A first load took times with offsets as written and stored UTC, so its rerun converted them, and moved evening sales
  to the next date. A rule may now have no zone.
- Times of day were not normalized, on the assumption that clients agree on ISO 8601. Python wrote `10:41:00.500000` and `ingest` `10:41:00.5`.
- The first normalization created strings for each padded or reordered id. The rows marked "strings" below show the cost.

## Cost at the site

7.5M baskets on 90 dates, in 180 requests over 4 connections, to a new local cluster of one site. Each cell has the primary's CPU seconds, or its peak resident memory, in each run.
The machine was shared and overloaded, so the runs of one build differ by up to 45%, and wall times are omitted.

| Ids | 0.4.0, CPU | Now, CPU | 0.4.0, GB | Now, GB |
|---|---|---|---|---|
| None; now a `create` of two parts | 10.7, 10.6 | 10.8, 11.3 | 1.1, 1.2 | 1.2, 1.1 |
| 11 digits | 14.4, 15.6 | 14.5, 17.4 | 2.3, 2.1 | 2.0, 1.9 |
| Zero-padded, strings | 15.9, 15.9 | 18.6, 21.6 | 2.1, 2.0 | 3.0, 2.4 |
| Zero-padded | 11.0, 15.8 | 15.5, 15.4 | 1.9, 2.0 | 2.1, 1.9 |
| Two fields, strings | 21.8, 28.7 | 22.7, 22.7 | 4.5, 3.3 | 2.8, 2.8 |
| Two fields | 24.0, 20.6 | 17.3, 14.7 | 3.8, 4.0 | 1.9, 1.8 |

Two fields gain because an array stays on the parser's fast path, which the escaped separator left. A night of 83,000 receipts took a median of 86 and 105 ms on the full window,
and 92 and 111 ms on an empty one.

## Limits

- A false site, date, source or adoption counts twice. The site has equal bytes for a true statement about other baskets.
- A load without a source that equals an earlier one is its repeat ([L522](../bugs/loading/l520-repeats.md)). Since 0.6.0, [exact copies](equal-inputs.md) are refused, and [padding](one-receipt-key.md) and [voids](../bugs/loading/w531-voids.md) have other rules than those above.
- An overwrite with ids counts as a repeat only with the same spelling of the ids. Otherwise it replaces the dates with equal baskets.

## Tests

`LoadContractTest` has each rule, also across a relocation. `LogOrderTest` sends random writes in groups to a site that keeps its caches, and one by one to a site that rebuilds them from
a new copy of the log, and requires equal outcomes. It found two of four faults that were planted in the cache's maintenance; `LoadContractTest` has a case for the other two.
`CorrectionFaultsTest` now also sends loads under random faults; 300 seeds passed.

| Changed test | Why |
|---|---|
| The models of `ReceiptIdentityTest` and `ReceiptWriter` | They have tombstones. Seeds and workloads are the same. |
| `checkedInsertConflictsWithAnotherSpellingInTheWindow` | Another spelling with equal items is skipped now, so the conflict needs other items |
| `diskUsageStaysLevelAndEmptyCopiesCatchUpAfterReclamation` | It subtracts the size of the headers, which now includes those 7 bytes |
