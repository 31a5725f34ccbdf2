# W506: a repeat counts again once the log has dropped its batch

**Found by** the independent inventory of the documents, which listed it as a limit. **It is open.**

**How it shows.** Without an automatic window, or without a `date`, a client repeats a batch after its expiry is 90 days of run time and 4,096 operations old. The site inserts it again.

## No fix fits in bounded storage

Let a site insert and expire batches with distinct ids, one at a time, in a state of at most B bits. There are more than 2^B sets of such ids, so two histories end in the same state, and one of them has a batch that the other lacks.
A request with that batch must count in one history and not in the other. The site gives both the same reply. So it either counts a repeat twice, or refuses a new batch, or its state grows with every batch that it has ever had.

| Way out | Verdict |
|---|---|
| Refuse an unknown id whose date is not after that of a dropped batch | Bounded, but it refuses every backfill of such a date, and a batch without `date` has nothing to compare |
| Never drop a record | About 355 bytes an operation for ever, and a restart reads them all: the growth that [log-age.md](../../decisions/log-age.md) removed |
| Keep a hash of each dropped id and its baskets | The only complete one, at 8 bytes a batch for ever. A local file of them [was tried](#a-local-file-of-hashes). |

## What the hashes would take

A file beside the log is not enough: a copy with an empty disk adopts the other's base without it, and a backup lacks it. The hashes belong in records that never expire, like those of erasures. The primary would log one before any node may drop the inserts that it covers,
once the cluster has version 6. Each such record stops the base until it is relocated, so every log would swing between one and two retentions.

The first reply would be gone, so a match could only get 409. That refuses a till which reuses its ids after 90 days and sends equal baskets, as release 0.5.0 allows. It also gives up the level disk usage that `SiteAgeTest` requires.
I did not attempt those records in code: it trades one documented property for another, and a mistake in a new kind of record is a wrong answer in every log, where this bug needs a client that repeats a request months late.

## A local file of hashes

The commit "Try a local hash for each dropped batch" has it, and the next undoes it. Each node appends 8 bytes to a file before it drops an insert, reads them into a set at its start, and answers a match with 409.

| Check | Result |
|---|---|
| A late repeat; the same after a restart of each node, or with an empty disk at the primary | Refused |
| The same after each of the three nodes has had an empty disk, one at a time | Counts again |
| `SiteAgeTest`, second year, one run each | Fails: the heap grows by 1.08 MB, and the disk by 160 KB. Without it they change by -1.07 MB and 8 KB, so the heap's figure is within its noise. |

So it fixes the bug only until ordinary replacements have reached every node, and it grows for ever: at one request a second, by 252 MB a year. By reading, a restore of an older backup would also have to discard
the file, and compaction could no longer free a full disk. A refusal that depends on which disk has survived is worse to operate than the documented 90 days. The replicated records above remain the one complete fix.

Also rejected, on paper: to refuse a till's write whose `date` is before the time of the log's base, which is bounded and already replicated. It would refuse every write of a site that replays historical dates, and misses requests without `date`.

[W504](../clocks/w504-w505-wall-clocks.md) makes the 90 days hold under any wall clocks.

**Test.** `LogBaseTest.repeatIsRecognizedAfterTheRetention` is expected to fail.

## Two more bounded options, on paper

| Option | Why not |
|---|---|
| A Bloom filter of fixed size in the log's base | It is replicated and backed up with the base. But 1 MiB holds about 440,000 ids at one false match in 10,000, which is ten months at one request a minute. After that it refuses new batches ever more often. |
| Refuse an unknown id whose `date` is not after the latest dropped date, unless it has `additional=true` | It spares a site that replays history in order, and would cover every request with a date. It needs that date in the base of each segment, in backups and in the adoption of a base, and earlier bases lack it. A request without `date` would still count again. |

The second is the cheapest partial fix that is left. Neither was attempted in code.
