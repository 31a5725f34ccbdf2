# W80, W81: a replaced process answered beside the current copies

Found by the independent test of client histories. Both continue [W32](w32-replaced-machine.md): a machine is replaced under its host name, and the former
process keeps running. The leader heard both current copies, and yet an exact answer had 100 of 200 acknowledged baskets.

| Id | Trigger | Cause |
|---|---|---|
| W80 (`restart_forgets_superseded_process`) | The primary and the coordinator restart after the replica's replacement | Only their memory held the supersession. Each heartbeat of the former replica then looked like a restart, and withdrew the primary. |
| W81 (`replaced_pair_revives_itself`) | Both machines are replaced from snapshots, and the former pair stays connected | Each pair revived itself and superseded the other |

**Fix.** The earlier rules inferred from a history which process is the later one. `ConcurrentProcesses` compares the present heartbeats instead. Every acknowledged
write passes through a process and its peer, so a process does not serve while another one of its site and epoch, heard within 6 s, has a different peer.

| Case | Result |
|---|---|
| The other process's own peer reports it as superseded, or its connection has closed | No conflict, so an ordinary restart waits for nothing |
| This process replicates. The other does not, has no further commit, and has no second process to pair with. | Only this one serves. Once the other has had no peer for 10 s, it stays withdrawn until it replicates. |
| Otherwise, as with two pairs | Neither serves, and `status` says to stop the former machine. After the conflict, a process serves only with every reported commit. |

A withdrawn process no longer overwrites the heartbeat of its node's serving process, and `status` lists both. Only the first heartbeat in which a process names a peer counts as a restart.

| Rejected option | Reason |
|---|---|
| Store the supersessions | No process of W81 ever meets the other pair |
| Prefer the pair with more commits | The logs are equal until the write that the answer lacks, and the former pair expires batches too |
| Refuse whenever a node has two processes | One forgotten replica would stop a site with two healthy copies |
| Probe every process | A request names only a node, also at an aggregator |

**A fault of the first version**, from its independent test. A paused aggregator delivered a dead primary's heartbeat from before its replica's restart, which withdrew the only running copy for good.
A heartbeat no longer does that to a process that names its sender as peer and has all its commits (`DelayedHeartbeatTest`). A simulated pause did not show the fault.

**Cost.** Two pairs stop the site's exact answers. If both machines lose power and return within 6 s, the site waits for the rest of that time; behind an aggregator, so does a single such copy.

**Not covered.** W32 remains: a former process answers if no current copy is heard and none has revealed it. By reading, that includes the heartbeat delay of 20 ms after a new pair forms.

**Test.** `ConcurrentProcessesTest`, with and without aggregators.
