# C43: a truncated `revoked.pem` stopped the node's next start

**Found by** the independent test of the operator's tools.

**How it showed.** An interrupted copy truncated the file of a running node. It stored no later revocation, and its next start exited with 2 without naming the file.

**Cause.** `Credentials.reloadFiles` failed on parsing, before it rewrote the file from memory.

**Fix.** A malformed file that is unchanged for 15 reloads, or 30 s, is rewritten. An immediate rewrite would unlink the file that a copy is still writing, and lose its revocations unnoticed.
A list that another authority has signed is left alone, because it belongs to a new bundle. The error of a start names the file.

**Limit.** A node that restarts within those 30 s still refuses the file, since it cannot know what was revoked.

**Cost.** None. **Test.** `ClusterInitTest.truncatedRevocationListIsRefusedUntilItsNodeHasRepairedIt`.
