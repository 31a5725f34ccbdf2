# L19: a failed replacement or a restore lost a saved result

Both were found by the independent test of 0.3.0.

## One failed sync

The state file was renamed and the directory's sync failed, so the file named the new rows while memory named the old ones. The process deleted
the new rows as unused. Its successor read the file and deleted the old ones.

The deletion waits for an empty log entry, which with Raft decides every earlier entry. `LocalStateLog` skipped empty entries. It now remembers
that a file may be ahead of memory, after a failed write of documents or membership and after each start, when the backup file may be ahead of the
main one. An empty entry then writes both snapshots again, and no rows are deleted until that has succeeded (`hasUndecidedChange`).

Failing the empty entry on an error was rejected: every query logs one, and a full disk must not fail queries at an unchanged cut.

## A restore beside a save

`restore` checked the name, uploaded for minutes, and overwrote a result that had been saved meanwhile. The store now decides in the step that logs the
document, which covers the catalog and groups too. For the reverse order, a save that has found the name unused, the restore takes the same reservation as saves.

## Fixed with them

- C9, `slow_restore_blocks_saves`: the store writes one attachment at a time, and read a restore from the client's socket. The upload now goes to an
  unlinked file first, which needs its size once more on the disk. Parallel writes were rejected: slow clients would hold the disk threads of the state log.
- O20: a save on a failing disk got 500, and on an almost full one `LIMIT_EXCEEDED`. Both are `UNAVAILABLE`.
- O13: `catalogVersion` returned to 1 after a restore. A restored document now has at least the time in milliseconds as its version. The version in the backup
  would not do: the lost disk may have used higher ones. A `PUT` on an empty disk without a restore still starts at 1.

Tests: `SingleDiskErrorTest` fails each sync of a replacement in turn; `BackupEndpointsTest` saves during a stalled upload.
