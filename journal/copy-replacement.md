# Replacing a site copy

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
| A retired site is added again at sequence 0 | An approximate answer went from sequence 17 to 0 (seed 6) | The retirement stores the position |
| A coordinator without its disk infers the roles from who serves | It stalled when only the spare had received the newest epoch | Nodes report their assignment, and it is adopted as it is |
| Adding a retired site starts a new epoch | A coordinator without its disk counted up from outdated roles, and a former primary overwrote two acknowledged writes (seed 735) | The epoch is unchanged, and every new epoch needs a report from the current one |

The seeds refer to the code at the time of each failure.

## When a copy is dead

15 s of silence is longer than a restart and leaves half of the 30 s for the copy. Silence alone is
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

One site of 7.5 million baskets with a spare, three coordinators, loopback, one run on a loaded
machine: a write sent at the kill of the primary was acknowledged after 18.7 s, of which 15 s is the
silence timeout.

## Faults before the new replica has caught up

Seeds 110 and 1012 ended with one batch corrupt on both copies. The first guess was that the survivor
had been corrupt at the freeze. That was wrong: in both traces the corruption came *after* the
assignment, so no verification could have found it. The intact batch was on the replaced node, which
nobody asked, and in seed 1012 a second replacement then made that node delete it.

| Change | What it prevents by itself |
|---|---|
| Spares offer their payloads to the primary every 5 s | Corruption of the survivor after the assignment |
| The copies read all payloads before the frozen epoch, and a corrupt survivor blocks the replacement | Earlier corruption, where the replaced node is down or is removed from the site |
| A node that joins as replica keeps a log that holds the survivor's committed record | Replace A by S and S by A before S has caught up, then lose the survivor: every copy was empty |
| A rollback selects any spare that holds that record, by chain hash, and not the last replaced node by id | A cancelled second replacement forgot the id, and the site stayed down with its data on a spare (seeds 1396 and 1940) |
