# A log whose size follows the window

**Problem.** Every operation kept its header as heap objects and on disk for ever. One basket a request would fill a 2 GiB heap
in about a month, and each restart read the site's whole history.

## Off the heap

Headers are kept in their encoded form in off-heap pages, with a 41-byte row each, and are parsed on use. Batch ids are found
through an off-heap hash table, and the live batches of a date through bitmaps. With 50,000 one-basket batches, the whole site
takes 34 bytes of heap for each live batch and 23 after expiry. The index takes about 155 bytes for each operation.

An index file would have bounded memory for any number of requests. It was not built: recovery must work on a full disk, and
the event loop reads the index without blocking. So memory still follows the number of requests within the retention.

## Forgetting

Level disk usage means that batch ids are forgotten eventually. The retention is 90 days after the expiry.

| Where the base is stored | Objection |
|---|---|
| In a replicated record | An empty copy needs the base before it reaches that record |
| In a state file | One flipped bit loses the start of the chain, and a backup must copy it in step with the segments |
| **In each segment's header** | None found: the rewrite that drops records stores the base atomically |

- A copy that has adopted a base, but not yet copied the expiries of the dropped batches, has positions whose windows lack
  baskets. The base therefore names the last such expiry, and a shorter log counts as incomplete.
- A clock that jumps ahead would make every expiry look old. An expiry must be old by both the newest record and the one 4,096
  operations earlier.
- The first version counted a segment's 60-byte base as garbage, and rewrote an empty segment for ever. The short fault tests
  passed; only the two-year test found it.

`SiteAgeTest`, with a 90-day window and 48 batches a day, levels off after about 320 days:

| Day | Records | Index | Disk |
|---|---|---|---|
| 183 | 13,176 | 2.1 MB | 2.5 MB |
| 365 | 21,648 | 3.4 MB | 3.6 MB |
| 730 | 21,456 | 3.3 MB | 3.5 MB |

## Memory for any number of requests

Memory still took 157 to 181 bytes for each operation within the retention. A repeat must return its first reply for 90 days after the
expiry, and `/log` lists those operations, so no header may be thrown away.

| Option (only the last was built) | Outcome |
|---|---|
| Compress old pages by column | Two hashes, a nonce and a checksum are incompressible: an estimated 6 times less, and still linear |
| Read old headers from the segments | The index is what lets a scrub rewrite a corrupt segment, and the event loop would call `pread` |
| A durable index with its own checksums | The only one that shortens a restart. Recovery would have to trust it instead of verifying the segments |
| **Map the same tables from unlinked files** | No new format, and nothing to repair or back up. The disk holds the index as well |

`LogStore` alone, with one-receipt inserts and their expiries, two runs each on a busy machine. Both builds have a heap of 128 MB.

| Operations | Index in memory, MB | Anonymous resident MB | Disk MB | Recovery s |
|---|---|---|---|---|
| 1M, before | 157 | 326, 356 | 198 | 3.3, 2.8 |
| 1M, now | 0.1 | 135, 190 | 355 | 3.3, 2.8 |
| 4M, before | 632 | 813, 822 | 798 | 12.1, 10.1 |
| 4M, now | 0.4 | 195, 188 | 1,430 | 11.6, 9.4 |

A pass over all records, in recovery or compaction, maps the pages again, so the peak resident size is unchanged while the kernel has
memory to spare. The first version also packed pages into shared blocks where nothing was mapped. Such a block is freed with its last
page, which made the index of `SiteAgeTest` swing between 3.8 and 4.6 MB.

**Restart time still follows the operations within the retention.** Its profile is flat: 27% of the thread's time is the scan, 31%
copies headers into the table, and 40% links them and hashes the batch ids. Hashing a header where it lies, instead of encoding it again,
paid for the mapped files and no more.

## A batch that never expires

The base stops at the first unexpired batch, so without an automatic window one forgotten batch kept every later record.

| Option (only the last was built) | Outcome |
|---|---|
| Unexpired records below the base | Replication, spares, backups and counting all assume that the window is a replay from the base |
| Insert the batch again, then expire the old one | A failover between the two leaves an unexpired batch that no id names |
| **One insert that supersedes the old one, and carries its first reply** | Counting sees a revision. Replication is unchanged |

The primary relocates the first batches once the old records behind them take more bytes than the copy does. With a 7-day window that a
client expires and one permanent batch, the log swings between 15,500 and 31,300 records with a period of half a year. After one and two years it
has 19,346 and 20,438 records, 3.4 and 3.5 MB of index and 2.7 and 2.8 MB of disk. It would have had 75,600 records.

A corrected batch is not relocated. Its removed receipts count as outdated exactly while the correction is unexpired, and that link is
by sequence; a copy would either bring a voided receipt back with the next rerun, or skip it for ever.

The first version told counting of the superseded insert only while that was above the base, as it does for corrections. Counts from between
the base and the relocation, such as an old disk's checkpoint, then gained the batch twice: an exact answer had 52 baskets for 34. A corrected batch
is safe because its expiry follows; a relocation is that expiry. Only an independent fault test with a retention of one second found it.
