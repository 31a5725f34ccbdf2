# L41: `replace-node SPARE --with` skipped the check of a removal

**Found by** the independent test of the core. 0.3.0 has it too.

**How it showed.** The single coordinator and one copy had lost their disks, and only a silent spare knew that it had become the replica. Its removal was refused, but its replacement
succeeded, and the next exact answer was below the published cut.

**Cause.** The new, empty spare denied the later epoch for the old one.

**Fix.** Removing, replacing and moving a silent spare share the check.

**Cost.** In that state, the spare must first run at its old address. **Test.** `LostNodeTest.spareThatMayHoldTheOnlyLaterEpochIsNotReplaced`.
