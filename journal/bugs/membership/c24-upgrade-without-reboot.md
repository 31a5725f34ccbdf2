# C24: a cluster of 0.2.0 never became ready after an upgrade without a reboot

**Found by** the new upgrade test of 0.2.0's files, and by the check of the changelog's reload step. It came with the fix of [W14](w14-former-host-evidence.md).

**How it showed.** Every site ran and had reported, but the coordinator waited "for every site to confirm the published cut" until a query or `confirm-cut`.

**Cause.** The witness in shared memory was valid, so the leader first waited for echoes, which 0.2.0 never stored. It then gave them up, and the log counted as possibly
stale. The fence starts once an entry holds that doubt. Normally the entry with the leadership's id does, but [O3](../coordinators/o3-confirm-cut-after-restart.md) defers that entry for such a log.
The archives of 0.1.0 have no witness, so they never took this path. Those of 0.2.0 took it only because the machine that had written them still had it.

**Fix.** The leader logs an empty entry in its place, and repeats it after a failed write, which would otherwise cause the same wait.

**Cost.** None. **Test.** `CutCertaintyTest.runningSitesFenceAWitnessedLogWithoutLeadershipIds`.
