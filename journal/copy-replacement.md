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
still serves at epoch 0. A possibly stale leader therefore waits until all but one of a site's nodes
have reported. A gap remains if, at the same time, one current copy is silent and the other has no
record of its epoch (a lost disk, or a log that it is still recovering).

## Measurement

One site of 7.5 million baskets with a spare, three coordinators, loopback, one run on a loaded
machine: a write sent at the kill of the primary was acknowledged after 18.7 s, of which 15 s is the
silence timeout.

## Open fault

`MembershipFaultsTest` with `-DfirstSeed=110 -DseedCount=1` ends, after two replacements, with one
batch corrupt on both copies. The probable cause, not yet traced: serving does not prove that the
survivor's payloads are intact. The frozen epoch should verify them before the other copy is given up.
