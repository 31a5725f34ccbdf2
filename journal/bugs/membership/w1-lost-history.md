# W1 and L12: a site assigned the sequences of a lost history again

Found by the independent tests of 0.3.0 (`restored_site_answers_from_lost_history`, `both_old_disks_lose_acknowledged_write`).

## How it showed

A site was backed up at sequence 1, committed two batches of tea that the leader counted but no answer included, and was restored. It
then acknowledged coffee as sequences 2 and 3. An exact answer at sequence 3 had 200 baskets of tea, and the site stopped at the next
probe. Without a restore, two old disks gave an exact answer with 100 of 200 acknowledged baskets.

## Cause

Restarted copies had to contain only the *published* position. Three other places knew more, and none was asked:

| Place | Knowledge | Now |
|---|---|---|
| The leader's verified positions and tiers | Counts at sequence 3 | Each assignment carries the position |
| The reply log, after a restart or failover | The same, but only once the tiers are restored | Copies of which none serves get no assignment until then |
| Heartbeats at any coordinator | Overwritten by the restarted node's first heartbeat | `CommittedReports` keeps the last one with a position |
| The site machine's memory | Nothing was kept | `CommitWitness` writes the committed record to `/dev/shm` before each acknowledgement |
| An aggregator | The heartbeats that it relayed | It [reports the highest](l37-writes-known-to-an-aggregator.md) |
| A spare | Its log | Was already asked |

Copies that both restart need a leader's assignment, so that message is the one gate. Copies that lack its position stop until
`restore-site`, which raises `joinedVersions` and so discards every count of the old history. An accepted loss starts an epoch, and
knowledge from earlier epochs is ignored. The store learns of that epoch before the engine does, so the engine's verified position
is used only if its member has that epoch; otherwise the discarded position would have come back with the new epoch.

## Options that were rejected

| Option | Why not |
|---|---|
| Forget the unpublished counts and go on | The answer would be right at its cut, but acknowledged writes would vanish without an operator |
| Publish each verified position | Raises the minimum cut, so a slow site could no longer be held at its counted position |
| Require `restore-site` after every `restore` | Misses old disks, and refuses a restore that lost nothing |
| Key the shared memory by process id | Two copies of one cluster directory on a machine would stop each other. The key has the directory. |

## What no node can know

A write is acknowledged while no coordinator, aggregator or spare hears the site, or less than a heartbeat before the fault. Both machines then
reboot and return with disks from before it. Every disk and every memory is now equal to that of a history without the write, in which
the site must go on. Only a third copy before the acknowledgement would tell them apart, and P43 promises writes without coordinators.
A process that restarts also forgets the heartbeats, and then has no byte of them either. A coordinator keeps what it has counted or published.

One lead remains, and was not reproduced. With three coordinators, leader B may lack the end of A's reply log and have heard no
heartbeat, release the rebooted copies, and be replaced by A before A has followed B and while no peer answers A. A then holds a position
of the lost history, until its first probe stops the site.

## Cost

One write to a tmpfs for each commit at each copy. After a start or failover, a site of which no copy serves waits for the tiers'
restore. `restore-site` is now also needed when the backup lacks an acknowledged write that no answer included.

## Tests

All four cases of `LostHistoryTest` failed first. `SpareRecoveryTest.divergentSpareStopsTheSiteUntilTheLossIsAccepted` relied on the
bug for its setup: its copies can now diverge only if the coordinator has not heard the writes and the machines reboot. Its assertions
are the same, two sequences later.
