# C53: the upgrade steps stopped a site whose spare was off

**Found by** the independent test of upgrades. The upgrade from 0.2.0 to 0.3.0 does not have it.

**How it showed.** A spare, or a dead copy that a spare had replaced, was off during the upgrade. After step 4 that site accepted no write until the node started or was removed.

**Cause.** The first start of this release makes every site uncertain, because an earlier release's disk cannot be proven current. An uncertain site whose copies have restarted waits for its spares,
since only they may know of a later epoch. The steps did not say so.

**Fix.** Step 1 now has the operator start such nodes, and step 4 remove those that stay off. No code changed, so the finder's script, which follows the former steps, still fails.

**Not chosen.** `confirm-cut` could end the inquiries. But it is also the command that accepts a real loss of the coordinators' disks, after which a replaced copy could acknowledge writes.

**Cost.** Such a site is down from step 4 until that command.

**Test.** `RemovedSpareTest.removalEndsTheInquiryAfterAReboot` runs the remedy after a reboot, which leaves the same state.
