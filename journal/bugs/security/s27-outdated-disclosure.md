# S27: a coordinator's old `cluster.json` lowered `minDisclosedCount`

This describes release 0.4.0. [Replicated marks](../../decisions/replicated-marks.md) have since replaced its mechanism and closed its open cases.

**Found by** the review of the other settings that an old bundle brings back, after [L54](../clocks/l54-outdated-settings.md).

**How it showed.** The sites ran with 5. A coordinator started with a bundle that had 2, and answered an analyst's query with `minCount` 2.

**Cause.** A coordinator used only its own setting, and no message had it.

**Partly fixed.** Every site node reports its value in its heartbeat. The leader applies the highest among its own and those of the members' nodes, also of disconnected ones, and `status` warns while that is not its own. Followers read the reports too ([S28](s28-former-leader-old-value.md)).

| Gap | Remedy |
|---|---|
| A request begins before the sites have reported, and waits for their counts | It keeps one value throughout. If the value has risen when counts arrive, an analyst gets `UNAVAILABLE`, which clients repeat. |
| A saved result needs no site | In the first 5 s of a coordinator, analysts' requests for saved results wait until two nodes of each site have reported |

| Rejected | Why |
|---|---|
| Refusing analysts while the values differ, as L54 suspends expiry | A rolling restart would stop their queries |
| The majority's value | One host may run a coordinator and a copy, and a disclosure cannot be undone |
| Storing the value in the coordinators' log, or with a saved result | An old disk has the old value, and an old file cannot be told from a deliberate lowering |
| Refusing saved results until a site reports | They are readable while the sites are off |

**Still open.** A leader that hears no node with the current bundle is in the same state as one whose cluster never raised the value. It serves saved results, and the counts of sites with its own bundle, by the former value.

**Cost.** A lowering takes effect only once the leader and every site node that it has heard have restarted. One node with a higher value restricts all analysts. While a copy is down, analysts' requests for saved results wait until 5 s after
the leader's start. A heartbeat has 3 more bytes for values below 128.

**Tests.** `OutdatedBundleTest`, on real processes, includes a rolling restart in each direction. Expected to fail: `savedResultStaysDeniedWhileNoSiteReports`.
