# W32: a machine that was replaced under its host name gave a stale exact answer

**Found by** the independent test of the operator's tools.

**How it showed.** A primary's machine was replaced under the same name. The old machine booted again, and the replica accepted the two in turn. The old one
paused during a write, both copies paused during the next query, and an exact answer had 200 of 300 acknowledged baskets.

**Cause.** A reconciled copy keeps serving without its peer, which is safe only while its node has one process. Both had the same id, address, certificate and epoch.

| Option | Result |
|---|---|
| A new epoch when a copy starts empty | The old machine gets that epoch too, as any old disk does |
| A node checks that its address leads to itself | A host often resolves its own name to loopback, and a paused process has passed the check |
| The leader prefers the newest process | The old machine boots last |
| **The other copy decides** | Chosen: every acknowledged write passes through it |

**Fix.** Each start of a node has a process id.

| Case | State |
|---|---|
| The old machine boots while the new primary replicates | The replica refuses it, so it never serves or acknowledges |
| It boots while the new one is silent | It takes over, as after a restart. The new one stops serving when the replica refuses it. |
| The old process was only paused or cut off, and cannot reach its peer | The peer has reported it as superseded, and each coordinator withdraws its position until the peer names it again |
| The peer has restarted meanwhile (W48, found by the independent test of this fix) | It cannot name the old process, so each coordinator remembers whom the peer's former process named. Superseding every other process of the node was rejected: a late heartbeat would withdraw a healthy copy. |
| Only a follower has heard the peer | It reports the old process to the other coordinators for 60 s, and for as long as it hears that process. Each report is applied once, so that a dead follower's last one withdraws no process that was accepted again. |
| Both processes use an aggregator that does not hear the peer, and it sends a probe to the old one (W96, suspected by the developer and shown in the simulation) | An aggregator's probe reply names the process, in 9 more bytes for each site. It is dropped if that process is superseded. A first version named it only in replies without a node, and failed: a site echoes the node. |
| The same for a replica | The primary reports it. A replica that boots is never dialled, so it never serves. |

The id comes from the clocks and not from the random generator, which keeps the seeds of the simulations.

**Not covered.** Take two histories. In the first, the replica is cut off from every other node, and the primary must answer (P39). In the second, the replica and a new primary are cut off in the same way, and
acknowledge a write, as they must without a coordinator (P43). The old process and all coordinators and aggregators receive the same messages in both, so they answer in both. A restarted coordinator that has heard neither
copy is in the same position.

**A follower's report came seconds late.** It waited for a timer at the follower, a poll, a timer at the leader and the old process's next heartbeat. On real processes, with the current copies cut off from the leader,
an exact answer had 100 of 200 baskets. Every answer already waits for a follower's Raft reply, so that reply now carries the follower's supersessions. A follower offers one as soon as it hears it.
The leader applies it before the publication completes. If the process is still connected, it also restarts the open requests, because that process may have answered their probes.

| Rejected option | Reason |
|---|---|
| Ask both followers for each answer | It needs a timeout, because one may be down (P46), and a report can be later than any timeout |
| Hold back a new pair's first acknowledgement for seconds | It delays the writes after every power loss |

**The peer's report came 20 ms late.** It waited for the heartbeat that commits share, so the peer could acknowledge a write and stop before any coordinator had heard it.
A copy now sends a heartbeat as soon as it pairs with another process. In the simulation, with writes 0 to 19 ms after the pairing and three coordinators, 3 of 6 runs gave an outdated answer before, and none after.
Behind aggregators, with 0 to 100 ms, 3 of 5 did before, and none after. The write does not wait for the heartbeat's delivery, so a lost or delayed one is the case that is not covered.

| What remains | Test |
|---|---|
| Only one follower has heard the peer, and the other confirms the cut. The next poll, every 100 ms, ends this. If that follower is cut off or paused first, it looks like one that is down. | `replacedMachineGivesNoOutdatedAnswerIfTheInformedFollowerPauses`, expected to fail |
| The followers hear only the new process, which cannot name its predecessor, and not the peer | `replacedMachineGivesNoOutdatedAnswerIfTheFollowersHearOnlyTheNewProcess`, expected to fail |

**Cost.** One more heartbeat for each pairing with another process. Up to 30 bytes in each heartbeat, and as many in each Raft reply for each process that was superseded in the last 60 s. A primary that restarts after a power loss may wait until its old connection has been silent for 2.5 s.

**Tests.** `NodeMoveTest`: `replacedMachineThatBootsDoesNotBecomeASecondPrimary`, `replacedMachineThatResumesGivesNoOutdatedAnswer`,
`replacedMachineGivesNoOutdatedAnswerIfOnlyTheFollowersHearACurrentCopy`, `replacedMachineBehindTheSameAggregatorGivesNoOutdatedAnswer`,
`replacedMachineGivesNoOutdatedAnswerBeforeTheFollowersReport`, `followersWithdrawAReplacedMachineBeforeTheNextAnswer`, `pollOfTheOnlyInformedFollowerWithdrawsAReplacedMachine`; `RaftTransportTest.supersessionInAReplyIsReportedBeforeRatisGetsTheReply`.
The case that is not covered reproduces in `replacedMachineGivesNoOutdatedAnswerIfTheLeaderHearsNoCurrentCopy`, which is expected to fail: the old process answers although its only batch has expired.
