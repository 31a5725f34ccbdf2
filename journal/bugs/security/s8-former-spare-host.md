# S8: the former host of a spare kept copying baskets

**Found by** the independent test of 0.3.0.

**How it showed.** After a spare had moved, its former host started with its old bundle, was ready, and received every later batch.

**Cause.** An assignment named only the two copies, so a spare could not see that the membership has it elsewhere.

**Fix.** The coordinator's message lists all nodes of the site, and a spare at another address takes no role. Nodes pass the list on in their reports, so it also arrives when
the peers confirm the epoch without a coordinator. A displaced node answers no survey, where it would have denied a later epoch in the name of the current host.

Storing the list with the assignment was rejected: adding a spare would change the assignment within an epoch, which makes both copies reconcile again, and assignments of earlier releases would lack it.

A node that is not in the list at all still follows the log. It may be a replaced node with the only other copy of a record (docs/membership.md), and its certificate permits the site. It is no longer ready.

**Not covered.** This stops an honest process. A stolen host needs a revocation, as docs/security.md says.

**Cost.** A protocol field. **Test.** `NodeMoveTest.formerHostOfASpareCopiesNothing`, with and without a coordinator.
