# C41: a replaced spare returned with its epoch and stopped the site

**Found by** the independent tests of the core and of client histories, in the two cases that the fix of [C30](c30-removed-spare-epoch.md) had left. Both need two old disks.

**`--with` another id: fixed.** It skips epochs as a removal does, once the new node has reported its log. A move does not: the new host may yet start with the spare's disk, and a skip would abandon that log.
The first version skipped for every other id. The independent test of the fix lost an acknowledged write that way, because a packed move changes the id (`spareThatMovesWithItsDiskToAnotherIdKeepsItsRecords`).
The first finder's script starts the node afterwards, and so still fails; `spareThatIsReplacedByAStoppedNodeDoesNotImposeItsEpoch` is expected to fail for that order.

**A second silent spare: open.** The removal cannot skip, because the other spare may hold a later epoch with acknowledged writes. It cannot be refused either, because two lost spares
could then never be removed (O30). The untried fix stores the removal, and skips once the other spare has denied the epoch. That accepts a loss without a command at that moment, and
the last automatic acceptance caused [L40](../coordinators/l40-accepted-losses.md). When the removed node returns, the site stops, and both logs are kept.

**An earlier skip: open.** The independent test of the operator's tools gave the coordinator and two nodes disks from before one skip. A second skip then reaches the same 10,000, which the spare has passed.
No remaining node knows of the first. An epoch from the leader's clock would exceed it only while that clock is right, so it was not built. `removedSpareDoesNotImposeTheEpochOfAnEarlierSkip` is expected to fail.

**Cost.** As C30's. **Tests.** `NodeMoveTest.replacedSpareDoesNotImposeItsEpoch`; `spareThatIsRemovedBesideASilentSpareDoesNotImposeItsEpoch` is expected to fail.
