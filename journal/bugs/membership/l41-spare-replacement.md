# L41: `replace-node SPARE --with` skipped the check of a removal

**Found by** the independent test of the core. 0.3.0 has it too.

**How it showed.** The single coordinator and one copy had lost their disks, and only a silent spare knew that it had become the replica. Its removal was refused, but its replacement
succeeded, and the next exact answer was below the published cut.

**Cause.** The new, empty spare denied the later epoch for the old one.

**Fix.** Removing, replacing and moving a silent spare share the check. The first version left no way out if the spare's address was gone, as the independent test of the fix showed.
A move under the same id therefore passes once the new host runs, which states as much as starting the old host with that disk (`NodeMoveTest.lostSpareBesideAnEmptyCopyMovesToARunningHost`).

**Cost.** In that state, the spare must first run under its id. **Test.** `LostNodeTest.spareThatMayHoldTheOnlyLaterEpochIsNotReplaced`.
