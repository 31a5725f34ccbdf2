# Paging a sorted result

## Problem

Each page of a sorted result read and sorted all rows again. Sorted by items, that took 3 s at 2 million rows.

## Options

| Option | Outcome |
|---|---|
| Cache the sorted table | Not built. It takes about 80 bytes a row, and the cache of tables holds 2 million rows only with a heap of 8 GB. |
| Cache a prefix of the order | Not built. The first page stays cheap, but a jump to the last page sorts again. |
| Cache the whole order, 4 bytes a row, and decode only the blocks that hold the page's rows | Chosen. Later pages need neither the table nor its memory reservation. |

`mushroom.dat` at `minCount` 415 has 3,743,905 itemsets. The coordinator had three cores and a heap of 3 GB, on a machine with a load
of about 50. One run each, with 7 later pages at random offsets:

| Request | First page, before | After | Later pages (median), before | After |
|---|---|---|---|---|
| `sort=items`, 50 rows | 3,626 ms | 3,442 ms | 3,067 ms | 9 ms |
| `sort=length`, 50 rows | 388 ms | 807 ms | 625 ms | 7 ms |
| `sort=items`, 1,000 rows | 3,848 ms | 3,389 ms | 3,766 ms | 37 ms |

The cost: the first page of a numeric sort takes about twice as long, because it no longer selects only the top rows. The inline rows of
an answer, downloads, and the command line's first ranks have no next page, so they keep the partial selection.
