# O24: the second failure of an aggregator cut off its sites

**Found by** the independent test of the core.

**How it showed.** With two aggregators, the first restart went unnoticed. After it, a restart of the other gave approximate answers before the exact one, and a
pause made every site lag for over 10 s. Restarting the same aggregator twice had no effect, which was the first guess.

**Cause.** The copies of a site start at different aggregators, but a copy that had moved never went back. After one failure both depended on the same process.

**Fix.** A node on a fallback keeps a silent connection to its first aggregator, and returns when that relays the leader's announcement of plans. The old
connection stays open for 6 s.

| Option | Why not |
|---|---|
| Close and reconnect periodically | Interrupts requests for as long as the first aggregator is down |
| Return once the port accepts | The aggregator may be cut off from the leader |
| Close the old connection at once | The old aggregator's report of the disconnection can be the last that the leader hears |

**Result.** In seven kills and pauses of real aggregators, 10 s after each other's recovery, no site lagged or was unreachable, and the slowest query took 1.1 s.

**Cost.** One connection attempt every 2 s for each node whose first aggregator is down. A return takes up to 7 s, so a second failure within that time still
hits both copies.

**Test.** `SiteAvailabilityTest.aggregatorsFailInTurnWithoutCuttingOffASite`.
