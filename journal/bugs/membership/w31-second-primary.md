# W31: the former host of a moved primary acted as a second primary

**Found by** the independent test of the operator's tools, from a lead in the list of known bugs.

**How it showed.** A site's line changed from `B C` to `D C B`. B's new bundle was copied over the old one, and its old unit started the primary again, now with the new
`cluster.json`. Both primaries reconciled with the replica in turn, and the former host acknowledged writes.

**Cause.** A node compared the membership with the address in its own file, and listens on all addresses.

**Fix.** Three changes each remove it. A host that stays on the line keeps its process (bug-l17-host-order.md). A process refuses a certificate for another host, which is
all that a former host has. The replica refuses a second process (bug-w32-replaced-machine.md).

The first makes the reproduction's setup impossible: D becomes the new spare and no node moves, so the script ends in its setup. The tests below replace it.

**Tests.** `ClusterInitTest.formerHostCannotRunAMovedNodeWithTheNewClusterFile`, `NodeMoveTest.replacedMachineThatBootsDoesNotBecomeASecondPrimary`.
