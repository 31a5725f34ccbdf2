# Eleven files were misread with exit status 0

**Found by** the independent test of 0.3.0.

**Cause.** Each reader took the part of a value that it understood and guessed the rest.

| File | It was read as | Now |
|---|---|---|
| A NumPy array that wraps, `[4011. 4046.]`, `[np.int64(11)]` | One item, or `np.int64(11)` | Read; floats are refused like other float codes |
| `{"tea":2}` | The items `tea` and `:2` | Refused. So are tuples, nested lists, `Row(...)`, `tea -> 2` and NumPy's `...` |
| `[A1] Tea, green [500g]` | A list of two | One item: its first bracket closes before the end |
| `1,200` and `-2` | A return of 0.8 | The column's other numbers decide. `1,200,000` was 1200 |
| A store and date in a nested object, or a parallel list of quantities | Ignored | Refused, in JSON, Parquet, CSV cells and frames |
| Direction marks around a code | Another item | Removed, if the rest is ASCII (bug-w38-formatting-across-upgrade.md) |
| A last row cut within its item | The item `40` | Refused if it has no line end and fewer cells than every other row |
| Two jobs in one directory | One receipt | The UUID in a name is the job. `data_20260301.csv` is no generated name any more |

`PrintedList` is a grammar: every character of the cell belongs to an element or a separator. A list of several values among plain cells is refused too;
before, the order of the rows decided.

## Options that were weighed

| Question | Option | Result |
|---|---|---|
| `1,200` | Refuse every such cell | Not built: weights such as `1.250` are ordinary |
| | Refuse it in a column with a negative number | Not built: one return anywhere would refuse a file |
| | Sum under both marks, and refuse only if no cell shows the mark and the signs differ | Chosen. It takes two bits of the stored quantity |
| Nested keys | Flatten them | Not built: a loaded file would get other dates and sites, and count again |
| | Refuse every nested value | Not built: it refuses a customer object or a list of prices |
| Direction marks | Remove them in every cell | Not built: ids would change. Only items lose them, and an id that has one is refused |
| Short last row | Refuse it even with a line end | Not built: typed files omit trailing cells |

**Wrong guess.** Any negative integer in a nested value was first taken for a return, which refused a list of unsigned hashes. It must now have at most
three digits, or a quantity's name.

**What no byte tells.** A row that is cut within its last cell, and a file that is cut at a line end, equal valid files. So do two Dask or DuckDB jobs
that continue one numbering.

## Upgrade

A file that is now read differently must not count again. Sixteen inputs were loaded with the real 0.3.0, and again after the upgrade.

| The reading changed | Result |
|---|---|
| The items of receipts with ids | Refused as a conflict; `--replace` corrects them |
| The items of baskets without ids | Refused: the input differs from its source |
| The date or site, from partition directories; also renamed, or with a further partition | Refused, with `expire --source` |
| Two jobs in one directory | Already present, or refused |
| A key column is now asked for | Refused. Adding the column gives other ids and items, which no site can match, so the message says to expire the source first |

The first run found a double count: a renamed directory that had gained an earlier partition. The old batch was sought only at the start of the input.
`SourceResolver.startsAtSomeDate` now seeks it at the start of each date (`renamedDirectoryWithAnEarlierPartitionIsRefusedAfterUpgrade`). A directory
that is renamed and has also lost a part of every old batch matches no stored hash, and is loaded as new.

**Cost.** Nested Parquet columns without a role are now read. `mine` read complete_journey in 6.0 s (0.3.0: 6.3 s; single runs on shared cores).

**Tests.** The sections "Printed lists" and "Returns" of receipt-cases.txt, and in `InputOptionsTest`: `rejectsNestedKeyOrQuantity`,
`rejectsTruncatedLastRow`, `basketIdInFilesOfTwoJobsNeedsAnOption`. With the cases of the other reader bugs, 47 of that class's 204 fail at 0.3.0.
