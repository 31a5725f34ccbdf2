# L80: a disk from before three empty starts overwrote the current log

**Found by** an independent test. Three coordinators started empty, the loss was confirmed, and a catalog was saved. One of them then started with its disk from before that.

**How it showed.** It never became ready. After a restart of all three it was elected, and the confirmed catalog was gone. Three restored disks instead of empty ones had the same result.

**Cause.** Empty or restored disks reuse terms. The former disk's last entry had a higher term, so Raft and the recovery gate took its log for the most recent one.

**Fix.** A recovering coordinator [compares committed histories](../../decisions/coordinator-recovery.md#abandoned-histories) before it takes a fence from a peer.

**Tests.** `AbandonedHistoryTest` and `LogHistoriesTest`. Before the fix, both cases of `formerDiskCatchesUp` with a restart of all three returned the former catalog, and the third never became ready.
