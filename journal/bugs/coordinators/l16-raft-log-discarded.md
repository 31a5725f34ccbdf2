# L16: a passing disk fault discarded the Raft logs

Found by the independent test of 0.3.0, with three faults that change no stored byte: 15 s of failed syncs, a disk with one free
block when a snapshot is due, and a pause of 63 s with a stalled sync. With three coordinators on one machine, all three started
empty, and the cluster answered without its catalog, groups and saved results.

## Cause

`RaftStateLog` took every exception of a start for corruption, renamed `raft/` to `raft.corrupt/`, and deleted that at the next
attempt. Nothing asked whether another disk had the entries.

| Where damaged or missing was taken for empty | Now |
|---|---|
| Any exception of a start (sync, lock, descriptor limit) | Repeated each second; no file is moved |
| `raft.corrupt/` was deleted at the next failure | Each gets its own name, and nothing deletes it |
| Ratis renames an empty `.md5` into place after a failed write, and then loads no snapshot | We write digests atomically, and again from the verified snapshot at each start |
| Ratis closes itself after a pause on another thread; our `close` returned while it held the lock | The next server starts when the former one is `CLOSED` |
| `WARN_AND_RETURN` truncates a segment at any `IOException`, also a failed read, and deletes it if that was the first entry | `EXCEPTION`. `RaftDirectory` verifies the files and drops only a torn tail. |
| The same policy dropped every entry after a corrupt one | `SegmentScan` searches for later intact entries. One makes the log damaged. |
| Without `raft-meta` and segments, Ratis formats the directory and deletes the snapshots | The term file is written first |
| `loadLatestSnapshot` returns null after an `IOException` | The start fails unless the verified snapshot was loaded |
| A corrupt newest snapshot | Deleted only if an older one and the log have all its entries |
| `raft/` is absent beside the rows of saved results | Damaged, not new |
| After a failed sync, a new server took cached entries as flushed | The open segment is written again at each start |
| A single coordinator's two state files | See [L14](l14-lost-coordinator-disks.md) |
| Attachments | See [C7](c7-unreadable-coordinator-files.md) |
| The reply log, `run-id` | Unchanged: their loss costs a recount, or counts as a reboot |

Only the first, third and fourth rows had scripts. The others come from reading Ratis 3.3.0.

## When a damaged log is replaced

A coordinator with a corrupt or unreadable log starts no server. It verifies the files and polls its peers, and moves the log aside
once one of these holds (`RecoveryGate.isLogReplaceable`):

1. Its last entry is known, and a peer's last entry is at or above it. By Raft's election restriction that peer has every committed entry.
2. A peer holds its promise, and has the promised entry.
3. Both peers run, and neither has started empty without catching up (`log_lost`, the file `raft/empty-start`). Each committed entry is on a second disk.

Otherwise it waits and says why, so a read error that passes costs nothing.

## Rejected

- Classifying the exceptions of Ratis: it reports a corrupt entry and a failed read both as `IOException`, and a held lock has an `IllegalStateException` as its cause.
- Moving aside at once and refusing in the gate: a passing read error on two disks would then need an operator.
- "Both peers have entries" as rule 3: a peer that is halfway through its own recovery has some.
- Merging three logs that are corrupt in different entries: possible, not built. They are refused and kept.

The test first failed with the fix in place. Its fixture stopped the members in turn, so the last two could elect a leader and log more than the one
intact member, which rule 1 refuses. The fixture now cuts the links first.

## Cost

A start reads the log twice and writes up to 4 MB. Two damaged logs beside a third that lags need an operator. A corrupt *last* entry still
looks like a torn tail, and counts as an old disk.

## Tests

`RaftDamageTest`: 8 of its first 9 cases failed before the fix. `RatisContractTest` now asserts that a corrupt entry fails the start and changes no byte.
