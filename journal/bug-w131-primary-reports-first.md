# W131: an old primary that reported first paired with its replaced replica

**Found by** the independent test of the core, in the fix of [L55](bug-l55-configuration-without-the-spare.md). It also loses data.

**How it showed.** A spare was added and replaced a cut-off replica. The single coordinator returned with a disk and bundle from before the spare, and the primary with an old or empty disk, while the spare was off.
If the primary reported before the replica's link returned, an exact cut went from 2 to 1, and sequence 2 was acknowledged again.

**Cause.** The leader took the site for a pair, and sent the primary its assignment. That ended the primary's own wait for its peers, one of which knew of the spare.

**Failed attempt.** Counting only those denials as confirmed that know of the spare, as the finder proposed. The test and the script still failed; a primary that already has its assignment can pair with the replica without the leader.

**Fix.** While only one node of an uncertain pair has reported, and it does not serve, it gets an inquiry instead of its roles. It still stores the leadership and the mark. A lone restarted copy cannot serve anyway,
and two that reach each other confirm each other. A command that raises the epoch ends the wait.

**Cost.** After a reboot of the coordinators, the first copy of a site may get its assignment one heartbeat later; not timed.

**Test.** `NodeMoveTest.primaryThatReportsFirstDoesNotVouchForTheReplacedCopy`.
