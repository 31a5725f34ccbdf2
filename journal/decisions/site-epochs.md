# Each site starts its own epochs

## Problem

Until 0.4.0, three places held a site's configuration: the coordinators' log, each node's file `assignment`, and `cluster.json`. The highest epoch won, but an old disk reissues or skips
numbers. Seventeen classes guessed which source was current, and each fix left another history that lost acknowledged writes or answered wrongly (L55, L64, W32, W107, W131).
A site also could not fail over without its uplink, and stayed frozen if the coordinator died between a replacement's two epochs (C56).

## Options

| Option | Result |
|---|---|
| More checks at the coordinators | Tried until 0.4.0; see [copy-replacement.md](copy-replacement.md). A spare was added without both copies, so no restarted node could know whom to ask. |
| Raft for each site | Not built. It assumes stable disks, a site of two machines would need a second protocol, and Ratis does not run in the simulation. |
| **Keep the pair and its log, and let the site's nodes agree on the pair** | Built |

## Rules

An epoch has a number, up to three *voters*, which are processes, and its *members*, which are machines. `EpochState` has every transition, and uses no disk, network or clock.

| Rule | Why |
|---|---|
| A restarted process is no voter | Nothing in a process can tell whether its disk is old |
| Two voters start the next epoch. The proposer leaves first and stores last. | Any two pairs of three voters overlap, and a voter leaves once. A stored proposal that the other voter never left for would hide a member. |
| Only the pair changes the members, and a failover keeps them | The replaced copy may be the only intact disk until the new replica has caught up |
| Without two voters, a survey asks every member of every reported epoch at or above the highest generation | Two disks stored each epoch that took a write, and one is lost at a time. The highest epoch alone may have been abandoned. |
| The best log by generation and length is in the pair, and so is the highest committed record | See the second failure below |
| If no voter has survived, the survey awaits a coordinator | Only that knows whether a machine was [declared lost](replacing-a-machine.md) |
| With a spare, a second voter confirms each probe | The other two may have gone on. Without a spare, every successor needs this copy. |

Each node sends its whole state after every change and as its heartbeat. A change is part of its leader's state, and an invitation names the change that the invited process must still be in.
So no message needs a retry or an order. Only ticks count as time, and a paused process blames nobody when it resumes.

A change of the spare keeps the pair's connection, and stores the generation between two writes. Restarting the roles would have failed every pending write at each restart of a spare.

## What failed

| Attempt | How it showed | Now |
|---|---|---|
| A replica votes when the primary's next request arrives | 1 of the first 3,623 seeds: the primary ended after the spare had joined, and the site waited for it with two nodes up | Any voter's state shows that the pair has reconciled |
| The pair is the two best logs | Found while reading a failure of `SiteSimulationTest`: a survivor serves a record as soon as the new replica has it, before either stores a generation. After the loss of the survivor's disk, that replica ranked third. | The second copy is the one with the highest committed record |
| A copy fails over whenever its partner has left the epoch | `SlowDiskTest`: the copy that was being replaced saw its partner leave, proposed too, and won the spare | It waits while the partner leads a change |
| A statement on a lost machine names one replacement | A separate model; see [replacing-a-machine.md](replacing-a-machine.md) | It names all successors |
| A higher generation always supersedes | A lost machine returned with an epoch that the survivor's old disk never had, and stopped the site (C41) | An epoch that lacks a reconciled `accepted_loss_epoch` is ignored. Treating every ended member as empty was rejected: once readmitted, it may hold the only copy. |
| Logs rank first by the history of their stored epoch | By reasoning: an interrupted restore put the one node that had stored the epoch ahead of a longer log | The history counts once the log has reconciled in it |
| A stopping node announces its end | Real processes have no shutdown hook, so a rolling restart paused writes for 1.1 to 1.8 s, until the new process spoke | A closed connection and a refused new one count as the end, which covers `SIGKILL` too |
| A node that awaits its disk delays any survey | By reasoning: a dropped spare with a stalled disk would block the pair for ever | Only a required member does |
| A copy fails over to any voting spare, and a pair that reconciles is never surveyed | The independent test: a copy restarted beside a full spare, and the new pair refused writes for ever, with two intact disks running | A failed spare is not chosen. After 2 s, a pair with a failed disk yields to a survey if another member is healthy. |
| Leases instead of confirmations | Not built: they need bounded clock rates, and a suspended machine's monotonic clock may stop | |

## Slow disks (C55)

The primary gave the replica 5 s to reply, and a write needs two syncs. The replica now reports each second that it still works, so the timeout detects only lost messages.
A node calls its disk slow after three syncs of at least 1 s in a row, or one of over 5 s. The other copy replaces it only if its own disk and the spare's are better, so equally slow disks keep their roles.
Timing the disk queue instead was rejected: rebuilding an index holds it for seconds, and each new primary would be replaced in turn. These thresholds affect only speed, because a failover is always safe.

## Upgrade (C57)

A disk of an earlier release has no member ids, and any spare may know a later assignment. So its epoch names all nodes of its bundle, by name, and their first survey awaits no coordinator. That lets the
sites upgrade before the coordinators. The exemption ends when the pair first hears one.

*Limit.* A machine that is declared lost before its first start in this release, and a survivor that returns to its disk from before the upgrade, pair up if neither hears a coordinator. Their bytes
equal those of an ordinary upgrade, which must take writes.

## Evidence

`EpochSimulationTest` drives the real transitions on three to five machines, with a model of the log. Each seed has over 60 faults, some of them within milliseconds of a change of phase.
It checks one history and fresh reads, and then requires writes, reads and a voting spare. `SiteSimulationTest` does the same with the real log, with corruption and full disks.

`WeakenedRulesTest` compiles the package with one of eight rules weakened, and expects a violation. At first, 20,000 seeds missed the one that omits a lost machine's successors, and another took 49 s.
A compound fault fixed that: one copy is cut off while the other's disk goes back one to three epochs, and a destroyed machine returns. All eight now show within 5 s.
A ninth, a surveyed copy that keeps serving, causes no stale read, because the copy also stops on seeing a later generation. The model checks that rule as an invariant ([T10](../bugs/tests/t10-weaker-after-site-epochs.md)).

20,000 seeds pass: `bin/test -pl site -am -Dtest=EpochSimulationTest -Dbordermine.seeds=20000`, about 3 CPU-minutes.

The longest gap between acknowledgements at a site of three real processes on loopback, without a coordinator, on a busy machine. Three clients write every 20 ms, with a timeout of 0.5 s.

| Each node in turn, twice | Gap |
|---|---|
| `SIGTERM`, and a restart | 0.5 to 0.8 s |
| `SIGKILL` | 0.2 to 0.7 s |
| `SIGSTOP` | 2.1 to 2.7 s |

One client on loopback, in milliseconds, as the range of three alternating runs on an otherwise idle 32-core AMD EPYC. A query is warm, with `allowLag: none`, so it includes one probe.

| | 0.4.0 | Now |
|---|---|---|
| Acknowledgement p99, pair | 8.2 to 10.4 | 7.8 to 8.8 |
| Acknowledgement p99, with a spare | 7.8 to 10.1 | 8.3 to 9.7 |
| Query median, pair | 1.37 to 1.91 | 1.51 to 1.83 |
| Query median, with a spare | 1.35 to 1.93 | 1.58 to 2.04 |

The runs vary more than the releases, but both sites ran at the same time in each. A spare added -0.02 to 0.03 ms to the query in 0.4.0, and adds 0.07 to 0.24 ms now: the round trip of
the confirmation inside the site. Probing two voters from the coordinator would hide it, but double the probes on the uplink, and was not built.

## Tests that changed with the design

| Before | Now |
|---|---|
| Tests gave roles to nodes by assignments | They cause a failover, a handover, a statement or a restore |
| `SpareTest`: restarts without a coordinator, and a replaced copy beside an old disk | `FailoverTest`, with a time limit for each write |
| `ReplicationTest.formerHostOfAMovedNodeDoesNotServeInTheNewEpoch` | `otherMachineUnderTheNameOfACopyJoinsOnlyAfterReplaceNode` |
| `SiteFaultScenario` damaged the spare's disk beside a copy's | One disk of the three at a time, because the spare is a member. It also checks confirmed reads. |
| A certificate of another site got no message | It gets only the empty message that opens a connection |
| With two different committed histories, the copy that kept running still served | Neither serves, if the other has committed more |
| `CopyFailoverTest`: no replacement while the survivor is full, and answers during the frozen epoch | A full disk stores an epoch. Each case expects exact answers, also the two of C14. |
| A dead copy was replaced by a spare that had been down | That spare is no voter, so the site waits for `replace-node` |
| `replace-node` was refused while the spare had more than the survivor | It succeeds, and the spare's log wins |
| `ConcurrentProcessesTest`: a new machine joined under a running one's name | It joins after `replace-node` or `restore-site`, and the former processes answer nothing |
| `SpareRecoveryTest`: two old disks served while the spare was off | They wait for it. The cases of a late spare now use disks from an epoch without it. |
| The coordinator died between a replacement's two epochs (C56) | There is one epoch and no coordinator: `FailoverTest` |
