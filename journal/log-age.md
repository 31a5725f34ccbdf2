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
