# S28: a former leader kept the `minDisclosedCount` of its last term

**Found by** the independent test of the fix of [S27](s27-outdated-disclosure.md).

**How it showed.** A coordinator lost the leadership without a restart, and the value was then raised at the sites. As a follower, it served its retained results by the former value.
In 2 of 6 re-elections, it also served a saved result once by that value.

**Cause.** Only a leader's session recorded the reports, and requests can precede the start of a session.

**Fix.** Once a second, a follower derives the value from the last heartbeats of the members' nodes. The finder's script then showed no disclosure in 6 elections.

**Cost.** A follower looks up each copy's membership once a second. A raise reaches it up to 1 s after the heartbeat. One that hears no node with the current bundle is the open case of S27.

**Test.** `OutdatedBundleTest.formerLeaderAppliesALaterRaiseToItsRetainedResult`.
