# C210: a deep query waited for a slow site that had missed a step

Found in multiplied days of 180 s, most of which had deep queries time out after 30 s in `refreshing`, waiting for one to six sites on links of 2 Mbit/s.
The cause below was reproduced in the simulation; those runs have no trace that proves it for them.

**Cause.** No answer is converged while a reachable site owes a step that the listing needs. The test for that was whether the listing may be incomplete.
A smaller tier had already published the site's file load or backlog, so the widening alone made it incomplete. Without the missed step, the same site would have lagged after 1.8 s (P10, P40).

**Fix.** The test omits the uncounted inserts of the late sites that have counted anything. The answer names them as lagging, and its `unlistedUpperBound` says that it may be incomplete.
Since then, [no late site delays a converged answer](../../decisions/late-sites.md), and that test of the listing is gone.

**Test.** `LateSitesTest.lateSiteWithALoadMayLagAfterAStepThatItHasMissed`.
