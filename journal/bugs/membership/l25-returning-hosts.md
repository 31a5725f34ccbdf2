# L25: hosts that returned to the list got other ids

**Found by** the independent test of the operator's tools, in the fixes of [L9](../coordinators/l9-coordinator-count.md) and [L17](l17-host-order.md).

**How it showed.** `coordinator B C D` was shortened to `B`, which refused to start and advised the former list. With that list, C and D exchanged their ids and started empty.
Two confirmed changes that B had missed were lost. A corrected typo in two host names did the same.

**Cause.** Only removed sites were remembered. A returning host of a remaining line counted as new.

**Fix.** `host-history.json` ([L24](l24-renamed-hosts.md)) keeps every process that a line has had. A returning host gets its id, ports and directory back, unless a host that
stayed has the id. In that case the check of L24 refuses the empty start. This holds for coordinators, aggregators, copies and spares.

**Cost.** The ports of a departed process stay reserved on its host. **Test.** `ClusterInitTest.returningHostsGetTheirFormerProcesses`.
