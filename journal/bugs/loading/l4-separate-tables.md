# L4: separate tables shared receipt ids

**Found** by the independent test of 0.3.0. Two tills each had a receipt 1. `mine --separate-tables` read 4 baskets. `ingest` stored 3 if the two were equal,
and otherwise failed after the first file.

**Cause.** A site identifies a receipt by site, date and id. The option only turned off the reader's check.

| Option (only the last was built) | Outcome |
|---|---|
| Put the file's name into the id | A renamed file, the same file without the option, and every file that 0.3.0 loaded count again |
| Number the second receipt with an id | The identity depends on the other files: `till2.csv --replace` alone overwrites the first till's receipt |
| Refuse | Safe, but the option promises to load such files |
| **If tables share an id, load the command without ids** | Stores what `mine` reads. An id that two receipts have identifies neither, and input without ids is already recognized by content or refused. |

No receipt gets another identity. A later load of one such file, with its ids, is compared by content like a file of 0.1.0. Two equal tables both count.
Tables whose ids do not collide keep them.

| Other places | State |
|---|---|
| Files whose site columns differ but which `--site` merges | Refused: [L1](l1-replace-dates-files.md) |
| Files that collide only after `--date` or `--site` has been applied | Refused if the items differ: the check runs on the routed receipts |
| Two tills in separate commands | Not decidable: an equal receipt is by definition a repeat, and another gets 409. `--basket-column` takes the till's column. |

**Cost.** `--replace` is refused for such tables; `--replace-dates` corrects them.

**Test.** `IngestCommandTest.separateTablesKeepReceiptsWithOneId`.
