# C830: a rebuild that failed was repeated without end

**Found by** a developer, when a change of timing made seed 23 of `QueryTerminationTest.everyQueryGetsThePromisedLastLine` start over 20 builds. The code was the same in 0.5.0.

**How it showed.** A site refused the plan of an oversized tier's rebuild. The leader discarded it and started it again at once, so the sites kept scanning their windows.

**Cause.** A recorded defect forbids rebuilds, but any tier in service at that support clears it. The tier that was being rebuilt is such a tier.

**Fix.** That tier then is not rebuilt for an hour. Cost: it stays oversized for that long after a passing defect.

**Test.** `TierPolicyTest.failedRebuildIsNotRepeatedAtOnce`. It fails without the fix.
