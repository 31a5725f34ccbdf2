# C30: a removed spare undid its removal and stopped the site

Found by the independent test of client histories (`removed_spare_imposes_its_epoch`). A spare had become the replica. After a power cut the single coordinator
and the primary had old disks, and the operator removed that node. When it returned, the leader adopted its epoch, and the site stopped with two committed histories.

**Cause.** The removal ended the verification of the epoch, but left the site below the epoch that only the removed node knew, and recorded no loss.

| Option | Result, by reading |
|---|---|
| Ignore the reports of nodes outside the membership | An old disk can lack a real member. The primary still surveys every configured node, and a single coordinator adds them again at its start. |
| Start the next epoch | The removed node's epoch is at least two higher |
| **Skip 10,000 epochs and record an accepted loss** | Chosen: all existing checks then treat the node's assignment and log as outdated |

**Fix.** The skip applies only if the epoch is unverified and all other spares have reported their logs. The loss is recorded only if a copy has every sequence that the
leader and those spares know; any other loss still needs `restore-site`.

**Cost.** The copies reconcile again, and the removed node's log is abandoned even if it only extends theirs.

**Not covered:** [C41](c41-replaced-spare-epoch.md); and, by reading, a node with the unknown epoch that leaves as a copy that is declared lost. The fix caused [L40](../coordinators/l40-accepted-losses.md).

**Test.** `NodeMoveTest.removedSpareDoesNotImposeItsEpoch`, with a restarted and a paused spare.
