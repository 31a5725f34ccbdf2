# Replacing a site copy

This was the design until 0.4.0. [Site epochs](site-epochs.md) replace it.

## Problem

A site accepts no write while one copy is dead. A spare must take over within 30 s, without losing an
acknowledged operation, although the "dead" copy may be paused and any disk may be old or empty.

## Designs, in the order that they were built

1. **One epoch.** If the survivor serves, assign (survivor, spare). A survivor that loses its disk
   before the spare has caught up then reconciles with the empty spare. The check of the published
   position does not cover acknowledged writes that no query has published. Found by reasoning.
2. **One epoch with a minimum sequence**, the survivor's last reported one. The loss is detected, but
   the site stayed down although the replaced node held the data (`MembershipFaultsTest`, seed 84).
   The minimum is also too low if the old pair acknowledges a write after that report.
3. **A frozen epoch first** (chosen). A survivor that serves in it can acknowledge nothing more, so its
   sequence is exact. If both new copies report less, no write has followed, and the replaced node can
   safely be the primary again. It costs a second log entry and one more check interval (1 s).

## Other failures that the simulation found

| Rule | Failure | Now |
|---|---|---|
| A retired site is added again at sequence 0 | An approximate answer went from sequence 17 to 0 (seed 6) | The retirement stores the position, but only since 0.2.0 |
| A coordinator without its disk infers the roles from who serves | It stalled when only the spare had received the newest epoch | Nodes report their assignment, and it is adopted as it is |
| Adding a retired site starts a new epoch | A coordinator without its disk counted up from outdated roles, and a former primary overwrote two acknowledged writes (seed 735) | The epoch is unchanged, and every new epoch needs a report from the current one |

The seeds refer to the code at the time of each failure.

This table called the first fault fixed while it was not. `addSite` read `retired_position`, which `retireSite` never set. No
row had a test of its own, and the simulation never combined a membership change with an election.
The rows are now tested by
`UncertainSitesTest.retiredSiteReturnsAtItsPublishedPosition` and by the cases `coordinatorWithEmptyDiskAdoptsAnEpoch...` and
`coordinatorWithEmptyDiskAddsARetiredSite...` of `MembershipSimulationTest`.

## When a copy is dead

For a spare that has not caught up, 15 s of silence is longer than a restart and leaves half of the 30 s for the copy. Silence alone is
not enough: the survivor must also report that it cannot replicate. Otherwise a lost uplink or a dead
aggregator would replace healthy copies at many sites at once.

## A coordinator without its disk

It believes epoch 0 until a node tells it otherwise, and a replaced copy that was cut off throughout
still serves at epoch 0 (seed 29).

| Rule | Result |
|---|---|
| Answer when all but one of the site's nodes have reported | Fixes seed 29. But with one current copy silent and the other wiped, the leader assigned epoch 0 again and answered from the replaced copy (scripted test). |
| Always wait for all nodes | Not built: after a restart, a coordinator could not replace a dead copy. |
| Wait for all nodes, or all but one if those hold an assignment in memory (chosen, `EpochVerifier`) | Assignments are withheld too. Nodes echo an inquiry id, so a delayed heartbeat does not count. |

The cost: if the coordinator and a copy restart together while the spare is down, the site waits for
the spare. The leader cannot tell that state from two old disks and a silent current copy.

An old disk can also predate the return of a retired site, and a scripted test showed an exact answer
without that site. The disk cannot be told from a current one, so `cluster.json` now decides at the
start. A retired site that is left in the file returns, with a line in the membership log; the
alternative omits a site silently. For the same reason a node must be in the file before it is added.

## Measurement

One site of 7.5 million baskets in 12,960 batches (154 MB, loaded by `IngestionBenchmark`) with a spare, three
coordinators, loopback, load average 14 to 52 on 32 cores. A client sends one batch to all three nodes every 50 ms
from the signal on, with a 1 s timeout. The time is that to the first 200.

| Design | SIGKILL | SIGSTOP |
|---|---|---|
| Empty spare, 15 s of silence (one run) | 18.7 s | |
| Following spare, 3 s of silence (8 runs each, primary and replica in turn) | 2.8 to 3.5 s | 2.7 to 3.6 s |

The changes were not timed alone. By their parts: the timeout gains 12 s. Following, with checks every 100 ms while
a change is expected, gains the other 3 s; the frozen epoch, in which the survivor verifies all payloads, now takes
0.4 to 0.6 s. The short timeout is affordable only with a following spare, because a needless replacement then
copies nothing. It needs a replication heartbeat of 1 s instead of 2 s. A client that waits on a paused primary
adds its own timeout.

## Faults before the new replica has caught up

Seeds 110 and 1012 ended with one batch corrupt on both copies. The first guess was that the survivor
had been corrupt at the freeze. That was wrong: in both traces the corruption came *after* the
assignment, so no verification could have found it. The intact batch was on the replaced node, which
nobody asked, and in seed 1012 a second replacement then made that node delete it.

| Change | What it prevents by itself |
|---|---|
| Spares offer their payloads to the copies | Corruption of the survivor after the assignment |
| The copies read all payloads before the frozen epoch, and a corrupt survivor blocks the replacement | Earlier corruption, where the replaced node is down or is removed from the site |
| A node that joins as replica keeps a log that holds the survivor's committed record | Replace A by S and S by A before S has caught up, then lose the survivor: every copy was empty |
| A rollback selects any spare that holds that record, by chain hash, and not the last replaced node by id | A cancelled second replacement forgot the id, and the site stayed down with its data on a spare (seeds 1396 and 1940) |

## No role change deletes a log

A node deleted its log when it joined as a replica, and inferred "joins" from its stored assignment. One flipped bit
in that file made the only intact copy delete itself.

| Option | Result |
|---|---|
| Treat a corrupt assignment as "does not join" | Not built: a missing file reads as epoch 0, and deletes the same log. |
| Keep the whole log, and let reconciliation decide | A former primary's uncommitted record would overwrite acknowledged ones on a survivor with an earlier corrupt record (`SpareTest`). |
| Keep the log, but hide its uncommitted end while it lacks the assignment's minimum record (chosen) | Needs no stored role. The minimum is now compared by chain hash, because an outdated log can be long enough. |

The deletion also served a restored site, whose spares hold another history with higher generations. Generations
now start at `epoch << 32`, and a node renames its segments when a *serving* copy lacks their committed record.

A follower first stored no commit marker for its last group. After a restart it took that group for uncommitted,
and overwrote it instead of archiving it. It now writes the marker after each group.

## Which copy to replace

The leader tested whether the survivor's display string was empty, and acted only on a silent peer. Heartbeats now
carry a `CopyHealth`.

For a cut link, "keep the primary" picks the wrong node when the primary is the isolated one, and replaces forever
when the site's whole network is down. The spare therefore follows whichever copy it reaches, and only that copy can
be the survivor. The replaced copy must have served, so a spare that never caught up starts no second replacement.
A full disk is replaced only by a spare that has caught up, which a full spare cannot.

## Where safety forbids progress

P and R are the copies and S is the spare.

**P does not return from a power cut.** These histories leave R, S and the leader in the same state:

1. All three lose power at time t.
2. S and the uplink fail at t. P and R acknowledge more writes. P stops, and R returns with its disk of time t.

An automatic replacement would lose writes that P still holds. A spare that confirms each write would tell them apart only
if the leader recorded its removal, so a dead spare with a dead uplink would stop writes. That was not built. Instead,
`replace-node` declares P's disk lost, which makes history 2 a loss of two disks. The command still refuses if the leader
or a spare has seen more than R holds.

**R restarts without an uplink while S is down.** P cannot confirm the epoch alone: it may have been cut off and
replaced by S, and R's disk may predate that. P and R would then acknowledge a second history. So every node must
answer (`EpochConfirmation`, and its counterexample in `SpareTest`).

**Both copies restart without an uplink.** Both disks may come from a backup, and only a coordinator knows the
published position.

## A restored site and delayed messages

A probe finds a lost published position only after the copies have reconciled, and a retrying client is faster.
The assignment, which a restarted copy waits for anyway, now carries that position.

A restore discards the position, so a former leader's delayed probe stopped the restored site. Probes and published
positions now count only for their epoch. Its other messages are harmless: a lower epoch's assignment is ignored,
and an old clock reading can only delay an expiry.

## A spare's log may be the only copy

Two scenarios lost acknowledged writes. Both copies returned with old disks, and the spare archived its longer log because a
serving copy lacked its last record. And a rollback made a just-wiped spare the primary on its last heartbeat, which demoted the
node with the restored backup. The common cause: "a serving copy is right" and "the primary's log is the site's log" were assumed.

| Option | Result |
|---|---|
| The leader makes the node with the longest log the primary | Rests on heartbeats, which can predate a wipe. That was the second fault. |
| Restarted copies wait for every spare | Not built: a dead spare would stop a site after each power cut. |
| A wiped primary pulls from a spare at once | Not built: a spare's uncommitted end could be marked committed against the replica's acknowledged record. |
| **Equal copies that lack a committed record accept the extension of their log from any spare** | No role changes, so a stale report costs nothing. |

A spare could not tell "the site gave this history up" from "the site lost it". The assignment now has the epoch of the last
accepted loss, and a spare's generation holds the last epoch in which a serving copy linked its log. Only a log from before an
accepted loss is archived; any other conflict stops the copies. `restore-site` refuses while a spare's last report is longer.

The first version deleted the rollback. `replacedNodeTakesOverAfterASecondReplacementIsCancelled` then failed: with the link between
the copies cut, they never become equal and ask nobody. The rollback remains for that case only.

The second version let that rollback demote any primary, because the demoted node would return its log as a spare. `SiteDiskFaultsTest`
refuted that in 10 of 60 seeds: a backup has no generation, so after an earlier `restore-site` it counted as abandoned, and no frame
marks its last group as committed, so that group was lost. A rollback now displaces only an empty log, and a log without a generation
counts as committed to its end.
