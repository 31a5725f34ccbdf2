# C52: a removed node kept the inquiry about the epoch open

**Found by** the independent test of the core. It was a regression of the fix of [L55](bug-l55-configuration-without-the-spare.md); no release has it.

**How it showed.** A site accepted no write, without end, after `replace-node` had removed a dead spare or copy: after a reboot of the coordinator that one node had survived, after `retire-site` and `add-site`,
or after a former follower was elected.

**Cause.** The inquiry expects as many nodes as any report knows of. A node that kept running still counted the removed one, because the inquiry withholds the new membership. The removed node's own last heartbeat did too.

**Fix.** A report counts only if it has the membership's epoch, which those commands raise, and is from a member or a connected node. The report that L55 needs is from a member with the old disk's epoch.

**Cost.** None. `status` still shows the removed node's last report until the coordinator restarts.

**Test.** `RemovedSpareTest`. Its second case first passed without the fix, because both copies kept running; a local cluster restarts them.
