# C55: a replica with slow syncs refused all writes

**How it showed.** With 3 s for each sync of the replica, no write was acknowledged in 60 s. Release 0.3.0, which synced once for a write, acknowledged 20.

**Cause.** The primary closed the connection after 5 s without a reply, and the reconciliation that followed needed even more syncs.

**Fix.** The replica reports that it still works, and a spare replaces a slow copy; see [the decision](../../decisions/site-epochs.md#slow-disks-c55). The same run now acknowledges 9 writes in 63 s, and refuses none.

**Tests.** `SlowDiskTest`, `TimedDiskTest`.
