# C582, L583: the commit witness of a spare was neither cleared nor heard

**Found by** the independent test of open leads (C582), and by seed 93 of `RestoreSimulationTest` (L583).

**C582.** After the loss of all disks the epoch numbers start again, so a witness of the abandoned history looks current. `restore-site` cleared it only in the heap, and only a copy rewrites the file.
A spare that restarted loaded it again, and the next failover stopped the site. The node now deletes the file before it stores the first epoch of a history.

**L583.** Seed 93 first looked like C582, and still failed after that fix. A former copy had lost its disk without a reboot, and was outside the new pair. Its witness named sequence 37, but only a copy checked its own,
so the site served 29 and reused the later sequences. It stopped at the next failover. A follower now sends such a record with each request, and the site stops at once, until `restore-site`.

**Cost.** Two fields in the follower's request, which release 0.5.0 ignores. **Tests.** `SpareTest.restartedSpareRequiresNoCommitOfAnAbandonedHistory` and `RestoreSimulationTest`; each fails without its fix.
