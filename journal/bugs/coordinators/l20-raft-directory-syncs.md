# L20: no directory below raft/ was synced

Found by the independent test of 0.3.0 from the system calls. After an emulated power loss that removes each directory entry
that no sync covered, all three logs were gone. ext4 and XFS commit a new name with the file's own sync, which hides this.

Ratis 3.3.0 syncs files, but no directory.

| Name | Synced |
|---|---|
| `raft/`, the group's directory, `current/`, `sm/`, `raft-meta` | Before each start, up to the data directory |
| A new, renamed or deleted segment | Before the reply to the leader, and on the leader before the change completes |
| A snapshot from the leader, and the rename of `sm/` | Before the reply to the leader |
| An own snapshot and its digest | By their atomic replacement |
| `raft-meta` after a vote | Not at once: the recovery gate makes a lost term harmless |

Ratis has no callback for a new segment. Syncing the directory for each entry would double the syncs of a publication, so
`RaftDirectory.syncSegmentNames` lists it and syncs only if the names or the last entry's term have changed. The term covers a truncation
that creates a segment again under its name.

Cost: one directory listing for each append; not measured. Test: `RaftDirectorySyncTest` records the JVM's `jdk.FileForce` events.
