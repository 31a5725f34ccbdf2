# L55: an old disk's configuration lacked the spare

**Found by** the independent test of the operator's tools. Earlier tests restored only data directories, but a machine's snapshot also holds its `cluster.json`.

In both cases a spare had been added and had replaced a paused replica, which resumed while the spare was off.

| Id | The old disk | How it showed | Cause |
|---|---|---|---|
| L55 | The primary's, while no coordinator ran | Two writes were acknowledged with one sequence | `EpochConfirmation` asked only the nodes of its own configuration |
| W107 | The single coordinator's, while the primary was off | An exact cut went backwards | `EpochVerifier` took the site for a pair, which needs no inquiry |

**Fix.** The replaced copy can mislead only while its process still runs, so it still has the membership's nodes in memory. A restarted copy now also asks those. Each heartbeat has their number of spares,
and the leader counts the nodes that may hold a later epoch by the highest number. It also resends the nodes to a copy whose number differs.

**Faults of the first version**, from its independent test. A restarted primary's first report, which knows of no spare, prevented the inquiry. And an empty primary's denial completed it.
The check now lasts until a copy serves, and the unknown spare counts in both rules.

**Still open.** A replica that was already silent when the spare was added has never heard of it. It and the old disk then hold exactly what they would after a reboot in a site of two nodes,
where writes (P43) and answers (P39) must go on. Only the stopped machines could tell.

**Not chosen.** The peers' configurations could name the nodes too. One that still lists a removed spare would then stop the site after each power cut.

**Cost.** 3 bytes in the heartbeats of sites with spares.

**Tests.** In `NodeMoveTest`: `primaryWhoseOldConfigurationLacksTheSpareWaitsForIt` and `coordinatorWhoseOldConfigurationLacksTheSpareDistrustsTheReplacedCopy`, and `emptyPrimaryDoesNotVouchForAReplacedCopyThatKnowsOfTheSpare`.
Expected to fail: `oldPrimaryWaitsForASpareThatTheReplacedCopyNeverHeardOf` and `oldCoordinatorWaitsForASpareThatTheReplacedCopyNeverHeardOf`.
