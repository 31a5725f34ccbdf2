# O124: with one copy down, analysts' queries waited after a coordinator's start

This describes release 0.4.0. [Replicated marks](../../decisions/replicated-marks.md) have since replaced its mechanism and closed its open cases.

**Found by** the independent test of the fix of [S27](../security/s27-outdated-disclosure.md), which caused it. No release has it.

**How it showed.** With one copy of `north` stopped, an analyst's query of `south` with `timeoutMs` 1000 took over 4 s after a restart of the coordinator. That breaks P111 and P58.

**Cause.** Every request of an analyst waited until two nodes of each site had reported their `minDisclosedCount`, or the coordinator was 5 s old.

**Fix.** Only requests for saved results wait. Queries, counts, watches, comparisons and substitutes already get `UNAVAILABLE` if the value has risen when their counts arrive, and a copy's heartbeat precedes its counts.
The finder's query takes 0.2 to 0.3 s. An outdated coordinator was polled for 6 s from its start with each `allowLag`: queries got 503 and then 403 while the sites ran, and no answer while they were paused.

**Cost.** If the first copy to answer has the coordinator's outdated bundle, and no other node has reported yet, that answer has the former value. This is the open case of S27.
While a copy is down, requests for saved results still wait until 5 s after the leader's start.

**Test.** `OutdatedBundleTest.queryAfterARestartDoesNotWaitForAStoppedCopy`.
