# C52: a removed node kept the inquiry about the epoch open

**Found by** the independent test of the core. It was a regression of the fix of [L55](l55-configuration-without-the-spare.md); no release has it.

**How it showed.** A site accepted no write, without end, after `replace-node` had removed a dead spare or copy: after a reboot of the coordinator that one node had survived, after `retire-site` and `add-site`,
or after a former follower was elected.

**Cause.** The inquiry expects as many nodes as any report knows of. A node that kept running still counted the removed one, because the inquiry withholds the new membership. The removed node's own last heartbeat did too.

**Fix.** An answer to the inquiry names the nodes that it counts. Those that the leader has itself removed are subtracted, and a report must be from a member or a connected node.

**Failed attempt.** Ignoring the reports of an earlier epoch. Its independent test moved the empty primary, which also raises the epoch. The only report that knew of the spare was then ignored, and a sequence was
acknowledged twice (`NodeMoveTest.moveOfAnEmptyPrimaryDoesNotEndTheWaitForAnUnknownSpare`).

**Second failed attempt.** Subtracting the leader's removals from every report, without names. In its independent test, an old disk removed a spare that had long been exchanged for another,
and so discounted that other one (`removalOfAFormerSpareDoesNotEndTheWaitForItsSuccessor`).

**Still open.** A copy that is cut off from the removal until after a reboot of the coordinators reports exactly what L55's replaced copy does. Only a membership version in its report could tell them apart.
Restarting that copy ends the wait.

**Cost.** The node ids in the heartbeats during an inquiry, in the unreleased protocol 4. `status` still shows the removed node's last report until the coordinator restarts.

**Test.** `RemovedSpareTest`. Its second case first passed without the fix, because both copies kept running; a local cluster restarts them.
Expected to fail: `copyThatMissedTheRemovalDoesNotKeepTheInquiryOpen`.
