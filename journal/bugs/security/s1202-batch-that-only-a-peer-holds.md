# S1202: `erase` missed an expired batch that only a peer held

**Found by** the independent test of upgrades.

**How it showed.** After a large expiry, the primary had reclaimed a batch, and the replica still held it: it had been off, or had been upgraded first. `erase` said that the site has no such receipt, and the items stayed in the replica's log for a day or two.

**Cause.** Only the primary searches. Without a match it logged no erasure, and only an erasure makes the nodes drop their expired payloads.

**Fix.** If the dates have an expired batch with ids that the primary cannot search, and no erasure has followed its expiry, the request logs an erasure without an id, and waits for the sweeps.
The reply is still `NOT_FOUND`: the site cannot tell that receipt from a mistyped id, and recording the id could drop another customer's sale.

**Cost.** Such a request, also with a mistyped id, makes the site count its window again, and ends the hold of expired payloads.

**Test.** `ErasureTest.receiptThatOnlyTheReplicaStillHoldsIsRemovedButNotKeptOut`, which was seen to fail without the fix.
