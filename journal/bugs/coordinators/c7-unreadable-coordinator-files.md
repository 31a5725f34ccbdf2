# C7: an unreadable sector stopped a coordinator

Found by the independent test of 0.3.0. With `EIO` in the first sector of a saved result's file, every download failed and the process exited at
each start, although both peers had the file. Only a wrong checksum led to a repair.

| File | After a failed read |
|---|---|
| An attachment, at the start or during a read | It leaves the index, so a peer's copy replaces it. It stays on the disk, because the error may pass and it may be the last copy. The next download tries it again. |
| An attachment with a corrupt chunk | The same; it was deleted before. It is deleted with its document. |
| `cluster-state` | The backup file is read. If that fails too, the start is refused. |
| A Raft segment or snapshot | See [L16](l16-raft-log-discarded.md) |
| `raft-meta`, `run-id` | Count as lost, which is harmless |

An attachment whose header has a wrong checksum is still deleted at the start: it has no key, and cannot be read again.

Cost: none. Test: `SingleDiskErrorTest`.
