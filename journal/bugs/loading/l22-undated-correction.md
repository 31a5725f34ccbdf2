# L22: an undated correction was dropped

**Found** by the independent test of loading, in the changes for 0.4.0. A till numbered from 1 each day. Today's receipt 5 was tea and beer, and `ingest correction.csv --replace`, without
a date, made it tea. Because an earlier day had a receipt 5 with only tea, the command printed "already present", and beer still counted. 0.3.0 replaced it.

**Cause.** The [lookup](w4-undated-receipts.md) reports one match for each receipt, and preferred `equal` on any date to `changed` today.

| Option (only the last was built) | Outcome |
|---|---|
| Prefer `changed` today | A rerun of yesterday's undated file with `--replace` overwrites today's receipts |
| Report `changed` with the other date | The message names a date on which the items are equal |
| **A kind `ambiguous`: several dates have the id, and one has it with other items** | Refused with "pass --date", as the manual already said |

| Other places | State |
|---|---|
| `changed` today hid `changed` on an earlier day, and `equal` today hid it too | Both are `ambiguous` |
| Two sites' replies for a spread receipt | Merged by the same rule |
| An undated `--replace` that equals its own source skipped the lookup | It is looked up |
| Python's `assign_dates` | Refuses too, unless the batch id is a repeat, which the site compares with its first content |

**Cost.** Once an id has been reused with other items, an undated file with that id needs `--date`, unless it is an unchanged file under its own name.

**Tests.** `IngestCommandTest.undatedReceiptWhoseIdHasOtherItemsOnOneOfSeveralDatesIsRefused` and Python's `test_undated_receipt_with_a_reused_id_is_refused`.
