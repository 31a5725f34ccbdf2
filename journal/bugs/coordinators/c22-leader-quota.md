# C22: a leader at its disk quota refused all queries

**Found by** the independent test of the operator's tools. The audit log failed with `EDQUOT` while the file system showed free space, so the leader stayed and answered `UNAVAILABLE`.
The cause, the fix and the test are those of [C21](c21-blocked-leader-writes.md): a write probe that fails counts like one that blocks. Each probe allocates its block anew.
