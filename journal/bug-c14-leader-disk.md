# C14: a leader with a full or stalled disk stayed

Found by the independent test of 0.3.0. In both cases the leader was ready and answered no query, beside two healthy followers.

- Full: the Raft segment is preallocated, so Ratis saw no error, while the audit log refused each query. Free space was checked only at a start.
- Stalled: Ratis commits only what the leader has flushed, and keeps sending heartbeats.

Each second the leader now checks its free space (16 MiB) and whether its flush index has stood still behind its log for 10 checks. If so it
stops its Raft server, which the followers see as a killed leader, and starts it again when the disk works.

It leaves only while both followers run and have caught up. Otherwise it would take the majority with it, and three coordinators on one full disk would all
stop although their segments have room. Transferring the leadership was rejected: the coordinator would stay ready, and could be elected again.

Cost: a sync of over 10 s on the leader causes a failover. Test: `LeaderDiskTest`.
