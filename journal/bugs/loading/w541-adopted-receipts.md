# W541 to W543: reloads after an upgrade from 0.4.0

**Found by** the independent test of clients. Each command ended with status 0.

| Id | Trigger and effect | Cause | Fix |
|---|---|---|---|
| W541 | An id has an INT96 time without a zone; 48 receipts became 96 | 0.4.0 stored it as an instant, and it is now read as a local time. Those are two keys. | A new id whose time field has an offset where the date's have none, or the reverse, needs `--additional`. That holds for any writer. |
| W542 | 0.4.0 had emptied a date with ids of two columns; its 48 receipts returned | `adopt` looked only at active batches, so the overwritten ids kept their stored order | It also names the ids of overwritten batches |
| W543 | 0.4.0 had voided 10 receipts; a reload with `--replace` restored them | Its voids have no tombstones | A removal by such a batch without a new version counts as one, while both batches are unexpired |

Taking a local time for UTC was rejected: it fits W541, but would merge two sales of a till whose other writes have a real offset.

**Cost.** Tills that share a date and differ in that spelling of a `:time` field need `additional=true`. A date's index reads the batches that such a void has changed once more.

**Tests.** `AdoptedReceiptsTest`. Each failed before the fix.
