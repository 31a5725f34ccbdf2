# The site log's format

## Problem

7.5M baskets must fit in 500 MB, level over a turnover, with a tenth more retained for refreshes: at most
about 55 bytes a basket. The normal record is a 10-minute batch of 578 baskets with 2,647 distinct names, so
nearly half of all item occurrences are the first of their name in the batch.

## Payload

Bytes a basket over 347,000 generated baskets, with Zstandard level 1:

| Encoding | 578 a batch | The same, 13-digit names | The same, UUID names | 57,870 a batch |
|---|---|---|---|---|
| Text | 58.4 | 143.5 | 377.5 | 58.4 |
| Text, compressed | 23.6 | 43.8 | 109.5 | 22.9 |
| Dictionary and varint codes | 45.8 | 83.6 | 188.8 | 22.9 |
| The same, compressed | 33.6 | 49.9 | 117.7 | 19.3 |
| Symbol 0 for a first occurrence, byte planes, compressed (chosen) | 21.1 | 35.8 | 95.0 | 17.0 |

The surprise: the obvious dictionary is worse than compressed text for small batches, because a name that
occurs once pays for its text and for its code. Compressed text is nearly as small as the chosen format, but
each read would parse it again: 1,274 ns a basket with the parser of that day against 193 ns to decode, and 566
against 50 for large batches.

A dictionary shared by batches would approach the last column for any name length. It was not built: one
corrupt or reclaimed record would make others unreadable, and repair and catch-up could no longer move single
records. The cost is that UUID names in 10-minute batches miss the target (713 MB, extrapolated).

Tried and reverted: a branch-free encoder loop, and hashing four characters at a time. Encoding took 512 ns a
basket before, 476 with the first and 557 with both, which is within the noise of the shared machine.

## One stream of frames

| Option | Result |
|---|---|
| Headers and payloads in separate files | Simple reclamation, but two syncs on each copy for each commit. Not built. |
| Truncate at the first bad checksum | Copies with different corrupt records both lose everything after the later one. Not built. |
| Append only; the last valid frame of a sequence wins (chosen) | One sync. Repair and replacement are appends, and records beyond a gap attach when it is filled. A superseded frame can reappear after corruption, which caused two of the four faults in [replica-inside-the-site.md](replica-inside-the-site.md). |

There are no index files: recovery reads and verifies the whole log, which counting has to read anyway.

## Reclamation

Rewriting a segment once it is half garbage would copy about as many bytes again as were inserted, under
expiry in insertion order. Compaction instead waits until all garbage exceeds two segments and takes the segment
with the best yield, which is then wholly expired.

Directory size for 7.5M baskets in 10-minute batches: 160 MB after the load, and 205, 209 and 212 MB after each
third of a turnover. The step is the 32 MiB of retained batches and the tolerated garbage. Headers add about
3 MB a turnover for good, because batch ids outlive their batches.
