# C15: a former host hid a death, and a lost spare stopped a site

**Found by** the independent test of 0.3.0.

## The former host

**How it showed.** A moved replica died while its former host ran. The spare never took over, and the site accepted no write.

**Cause.** Heartbeats were keyed by the node id, so the former host's replaced those of the new one.

**Fix.** A heartbeat carries the node's address, and the registry keeps one for each address. Only those at the membership's address count as the node's. One with a
higher epoch always counts, since it shows that the coordinator's disk is the outdated side.

| Reader of heartbeats | State |
|---|---|
| Failure detection, declaring a copy lost, the spares' logs before `restore-site` | Only the member's address |
| Serving copies, the verification of epochs, echoes of leadership ids, the first start | Only the member's address |
| An aggregator, which has no membership | Forwards both, and sends a request to the one that serves |
| `status` | Lists a connected displaced node with its problem |
| A move, and `restore-site` | Another address stands in for a silent copy, since both copies may move at once; for `restore-site` only with an empty disk |

Dropping the displaced heartbeats was the first plan. It fails for the last row: a new host is also displaced until `replace-node`.

## The lost spare

**How it showed.** After a power cut a site waited for the epoch of a spare that no longer existed. `replace-node SITE SPARE` exited with 0 and did nothing.

**Cause.** That command was always taken for the repeat of a copy's replacement, whose node is a spare afterwards.

**Fix.** It removes a silent spare, and fails for one that was heard within 5 s. If the log shows that the node was replaced as a copy, it stays a repeat without effect,
unless the site waits for that node. While the epoch is unverified, both copies must have logs: otherwise the spare and a wiped copy may have formed a later epoch. The epoch does not change.

**Cost.** About 20 bytes in each heartbeat. `replace-node` for a running spare that never held a copy now fails.

**Tests.** `NodeMoveTest`: `formerHostDoesNotHideTheDeathOfTheNewHost`, with and without an aggregator, and `lostSpareIsRemovedAfterAPowerCut`.
