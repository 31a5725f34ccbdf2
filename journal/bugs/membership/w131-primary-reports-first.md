# W131: an old primary that reported first paired with its replaced replica

**Found by** the independent test of the core, in the fix of [L55](l55-configuration-without-the-spare.md). It also loses data.

**How it showed.** A spare was added and replaced a cut-off replica. The single coordinator returned with a disk and bundle from before the spare, and the primary with an old or empty disk, while the spare was off.
If the primary reported before the replica's link returned, an exact cut went from 2 to 1, and sequence 2 was acknowledged again.

**Cause.** The leader took the site for a pair, and sent the primary its assignment. That ended the primary's own wait for its peers, one of which knew of the spare.

**Failed attempt.** Counting only those denials as confirmed that know of the spare, as the finder proposed. The test and the script still failed; a primary that already has its assignment can pair with the replica without the leader.

**Undone attempt** (3d973950). While only one node of an uncertain pair had reported, it got an inquiry instead of its roles. That passed the finder's script and the simulation, but its independent test found two outages.
The documented recovery from a backup onto a new host was refused without end, and two running copies stayed down while one was cut off from the coordinator. Adopting the old primary's epoch also still ended the wait.

**Test.** `NodeMoveTest.primaryThatReportsFirstDoesNotVouchForTheReplacedCopy` is expected to fail.
