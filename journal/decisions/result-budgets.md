# One client's retained results, and pages of saved ones

## Whose request is refused

Retained results were spilled until the disk had 256 MiB left, and then every client was refused. Long filters had one shared limit too.

| Option | Verdict |
|---|---|
| A fixed quota for each client | Refuses the only user of an idle coordinator |
| Charge a snapshot's rows to the client that stored it first | A lower threshold appends to the same rows, so the wrong client pays |
| Drop the largest client's results | Breaks the retention that its answers promised |
| Keep the last quarter for clients that hold at most a sixteenth, and divide shared rows by their references (chosen) | The rule of `ResourceLimit`. A client's results are summed only while the budget is nearly full. |

Spilled rows now take at most a quarter of the disk. A request is admitted before its size is known, so a large one is
[checked again](../bugs/coordinators/c12-handshakes-and-reserve.md) when it is stored.

## A page of a saved result

Bytes that the first page of ten rows reads, of a result with 180,000 rows (`SavedResultsTest.firstPageReadsOnlyItsBlocks`, which
counts them above the 1 MiB chunks of the file):

| Saved result | Before | After | Change |
|---|---|---|---|
| Without filters | 1,055,238 | Under 100,000 | The header has an index of the blocks |
| With a filter or `topK` | 2,054,860 | Under 100,000 | The selected rows are stored too |

An index at the end would avoid encoding each block twice, but the reader does not know the attachment's length. Storing row numbers
instead of the selected rows would make a sparse page read one block for each row. An approximate result's selection depends on the
token's mask, and a comparison is always sorted, so both are still analyzed.
