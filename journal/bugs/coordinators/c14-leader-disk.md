# C14: a leader with a full or stalled disk stayed

Found by the independent test of 0.3.0. In both cases the leader was ready and answered no query, beside two healthy followers.

- Full: the Raft segment is preallocated, so Ratis saw no error, while the audit log refused each query. Free space was checked only at a start.
- Stalled: Ratis commits only what the leader has flushed, and keeps sending heartbeats.

Each second the leader now checks its free space (16 MiB) and whether its flush index has stood still behind its log for 10 checks. If so it
stops its Raft server, which the followers see as a killed leader, and starts it again when the disk works.

It leaves only while both followers run and have caught up. Otherwise it would take the majority with it, and three coordinators on one full disk would all
stop although their segments have room. Transferring the leadership was rejected: the coordinator would stay ready, and could be elected again.

Cost: a sync of over 10 s on the leader causes a failover. Test: `LeaderDiskTest`.

## A restart on a full disk

Each start unpacked the Zstandard library into a new file, so no node started if its temporary directory was on the full disk too. On Linux a site node now keeps a copy in
`native/zstd/` (0.9 MB), compares it with the jar's at each start, and loads it if unpacking fails. A data directory that is mounted `noexec` still needs a temporary
directory with space. Test: `NativeLibrariesTest`.

The first version kept the copy on every node. `LocalityTest` decodes each Zstandard frame on a coordinator's disk, and failed on the magic number inside the library.
Only sites are promised a restart without space, so coordinators and aggregators keep no copy.

## Both copies full, beside a spare

The leader started a replacement, neither copy could store the new epoch, and the leader ignores copies below the membership's epoch. Exact answers waited until there was space.
Two fixes were considered and not tried. A reserved file covers one epoch, but a replacement takes two or more. Overwriting `assignment` in place can tear the only
record of the epoch when it grows. Either would also make a primary of a copy that cannot write.

An automatic replacement now needs a survivor whose [test write](../membership/c26-survivor-disk.md) has just succeeded. Test: `CopyFailoverTest.copyWhoseDiskIsFullBeforeAnyWriteStartsNoReplacement`.

`replace-node` is refused if the survivor's last test write has failed, which covers a dead or failing peer.

## `replace-node` of a healthy copy, with a full survivor

No test write runs while the peer is healthy, so the command froze the site. Exact answers then waited for space if the replaced copy was full too, or stopped.
So did they if a disk filled in the second after its test.

**Fix.** A frozen epoch has the copies of the previous one and accepts no write. While it lasts, the leader also takes answers from a copy in that previous epoch
which reports `DISK_FAILED`. The replacement itself still waits until the survivor has stored the epoch. No format or message changes.

Former machines are compared only with the processes of their own epoch. Without a further condition, a former pair with full disks served beside the current primary.
So once any copy has served in the frozen epoch, the full copy must have the same position as one that did.

**Tests.** In `CopyFailoverTest`: `manualReplacementWithAFullSurvivorKeepsExactAnswers`, `fullSurvivorAnswersAfterTheReplacedCopyHasStopped` and
`replacedCopyWithoutTheFrozenEpochAnswersNothingInTheNextEpoch`. `ConcurrentProcessesTest.formerPairWithFullDisksDoesNotAnswerDuringAReplacement` fails without the last condition.

**What remains.** If the coordinator restarts in that state and the site is uncertain, answers wait for space. The copies' echoes count only in the membership's epoch, and
a node that is writing an epoch denies none. Both rules protect against a coordinator's old disk, so they stay. By the code, answers also wait if the replaced copy restarts,
because its position is then no longer reported. `CopyFailoverTest.fullCopiesAnswerAfterTheCoordinatorRestartsDuringAReplacement` is expected to fail.

**Rejected.** A test write at all times costs a sync for each copy and second. One that starts when the free space is low misses a quota.

**Failed attempt.** The leader requested a test write with the assignment, and refused the command after 5 s without a success. Two cases of `MembershipSimulationTest` failed; one requires that a replacement
starts while the leader's messages reach neither copy. The case with a running primary failed too, because that primary's disk stays full, so its writes need the replacement.

## Open: `replace-node` of a spare, with both copies full

Found by the independent test of the previous fix; 0.3.0 has it too. `replace-node SITE SPARE --with NEW` succeeds, and exact answers then wait for space. Removing the
spare without `--with` did not stop them.

**Cause.** That replacement starts an epoch that is not frozen. Neither copy can store it, and `Site.mayLackFrozenEpoch` does not apply.

**Why it stays open.** It was found too late for a fix and its independent test, so none was tried. No small change is clearly safe:

- The new epoch accepts writes, so the argument for answers from the previous epoch does not hold. An error there would be a wrong answer instead of a delay.
- The command cannot be refused reliably, because no test write runs while both copies are healthy.
- Keeping the epoch changes how a moved spare, which may bring its disk, is told from its former host.

**Test.** `CopyFailoverTest.fullCopiesAnswerAfterALostSpareIsReplaced` is expected to fail. It also checks that writes and answers resume once there is space.

## Since 0.5.0

The open cases are gone, and their tests pass. A site [starts its own epochs](../../decisions/site-epochs.md) in preallocated slots, so no copy has to store one in free space.
