# C861: a new leader predicted nothing for a launch in progress

**Found** by a tester at 600 sites, who froze the leader in a launch.

**How it showed.** Queries waited for five of the large tiers' next six steps, against two of 17 before.

**Cause.** An item was new only if the leader's own first sample of the tier lacked it. A successor found the launch's items tracked, and took them for old ones during its whole term.

**Fix.** [The plan chain says which items are new](../../decisions/launch-prediction.md#which-items-are-new). No format or message changes. In the tester's case of four real sites, the new leader now takes 4 steps against 3 without a change of leader; it took 10 and 13.

**Cost.** A successor still needs two samples, or about 3 s in a large tier, before it has rates.

**Test.** `LaunchTest.successorPredictsTheSupersetsOfANewItem`, after a failover and after a restart of all coordinators, with a site off. Both failed before the fix.
