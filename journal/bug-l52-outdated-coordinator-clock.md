# L52: an outdated reading of the coordinator's clock misdated a batch

**Found by** seed 2284 of `ClusterSimulationTest.everyPromiseHoldsUnderRandomFaults`, one of 700.

**How it showed.** The coordinator's clock was wrong while a primary restarted. It was corrected just as the primary's turned wrong. An undated batch was dated 8 days early,
so a window would have expired it early.

**Cause.** The primary still had the coordinator's wrong reading, so the median of the three clocks was wrong. The trusted reading decides when all three differ, but only if a
coordinator has corroborated it.

**Fix.** If no two clocks agree and nothing is corroborated, the coordinator's reading is ignored. The time at which the copies last agreed then decides. Without one, an
undated batch gets 503.

**Cost.** That refusal says that no coordinator's clock is known, although a contradicting reading is.

**Test.** The seed, in `ClusterSimulationTest.outdatedCoordinatorReadingMisdatesNoBatch`.
