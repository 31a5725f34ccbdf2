# L52: an outdated reading of the coordinator's clock misdated a batch

**Found by** seed 2284 of `ClusterSimulationTest.everyPromiseHoldsUnderRandomFaults`, one of 700.

**How it showed.** The coordinator's clock was wrong while a primary restarted. It was corrected just as the primary's turned wrong. An undated batch was dated 8 days early,
so a window would have expired it early.

**Cause.** The primary still had the coordinator's wrong reading, so the median of the three clocks was wrong. The trusted reading decides when all three differ, but only if a
coordinator has corroborated it.

**Fix.** If no two clocks agree and nothing is corroborated, an undated batch gets 503. The latest of the three clocks bounds an explicit date, so a correct one is accepted.

**Failed attempt.** The first fix ignored the coordinator's reading in that case, so the time at which the copies last agreed decided. Its independent test started both copies
8 days behind, and moved the replica 8 days ahead, beside a correct coordinator. An undated batch was dated 8 days early, and expired after the correction, in 3 of 3 runs.
Before that fix, the median dated it correctly. Each rule is wrong in one of the two cases, so neither is used.

**Cost.** Undated batches are refused until two clocks agree or `clock/confirm` is sent, also where the copies' last agreement was right. Meanwhile a clock that is ahead
admits future dates.

**Tests.** The seed, in `ClusterSimulationTest.outdatedCoordinatorReadingMisdatesNoBatch`, and `AutomaticWindowTest.threeDifferentClocksWithoutACorroboratedReadingDateNoBatch`.
