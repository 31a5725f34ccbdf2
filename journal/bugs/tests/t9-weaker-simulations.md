# T9: simulations were weaker than before the sites' own epochs

**Found by** an independent review of the tests that changed with [site epochs](../../decisions/site-epochs.md).

| Test | It accepted | Now |
|---|---|---|
| `RandomAdministrator.replaceMachine` | No further loss of a disk at that site for the rest of the run | Two of three machines are destroyed. The command is repeated until it succeeds, and disks are lost again from then on. One that may return still counts as the lost disk, as the fault model says. |
| `RandomAdministrator.changeNode` | Only the damaged node as the target, with the site's disk faults paused | A further command replaces any node that the leader hears, and pauses nothing. Its premise was false: [L160](../membership/l160-handover-states-a-loss.md). |
| `MembershipFaultsTest` | Any run, because every site starts in epoch 1 | Copies move to other machines at least once a seed on average. 100 seeds have 391 moves. |
| `MembershipSimulationTest`, the corrupt survivor | Any state while the intact copy was down, and a repair in two minutes | The site is not healthy meanwhile. All three nodes have the payload within a minute, and the batch outlasts the disk that it came from. |
| `MembershipSimulationTest`, the empty coordinator | Any pair after a copy's disk was wiped, in two minutes | The expected pair within 5 s, which stays when the wiped node votes again |
| `CopyFailoverTest`, the failed link | Any number of epochs and outages in a minute, if the last pair was the first | The same healthy pair at every event, and at most one more epoch |
| `SiteFaultScenario` | A copy that never confirms a read, as only confirmed reads were checked | Both copies confirm one at the end. Every current copy has the last served position, as before. |

The last check failed for seed 129, and the check was wrong: a survivor commits a record with its new replica before it stores their epoch, so the replaced copy still had the highest stored number.
It confirmed no read. The check now counts such a survivor as being in the next epoch.
