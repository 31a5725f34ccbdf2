# C40: the scans of several threads exhausted the heap

Found by an independent test of the fix of C28 (`packed_process_with_more_threads_exhausts_heap`). With 4 to 32 threads, C28's query ended both
site processes within 5 s, also with 9 copies or 2 GiB. 0.3.0 has it too.

## Cause

A histogram showed 356 MB of `int[]` in a heap of 384 MiB. In a heap dump, `MatchBuffer`s held 90 MiB and the plan 43 MiB, but the counts only 2 MiB.

- `MatchBuffer` checked its capacity only after a tile. In dense baskets, one tile has up to 32,000 itemsets times 2,048 matches of 8 bytes.
- Each thread ran another copy's scan, whatever the heap.
- Below 10 copies, large reports never waited.

## Fix

- `MatchBuffer` flushes within a tile.
- Scans use one thread for each 128 MiB of heap, or two if that is more.
- Tasks of 100,000 or more itemsets wait for similar ones of any copy unless they fit in an eighth of the heap, at 32 bytes for each itemset.
- Large reports of steps wait for memory at any number of copies.

## Failed attempt

With only the last two, which followed from reading, 9 copies were exact, but 100 ran out of heap after 20 s. The heap dump of that run showed the buffer.

## Cost

A process with less than 128 MiB for each core scans on fewer cores, and large builds and refreshes of different copies overlap less.
The loss of speed was not measured. The limits remain estimates: reports of refreshes, and a small step's join counters of up to 64 MiB, are not charged.

Tests: `MatchBufferTest`, `ProcessMemoryTest`, `ScanSchedulerTest.smallHeapLimitsTheScanThreads` and `scansOfDifferentCopiesWaitUnlessTheyFitInTheHeap`.
