# The replica is inside the site

## Problem

Raw baskets may not leave their site, and an operation is acknowledged only when it is durable on two
machines. Counts cannot stand in for the second copy: a new candidate has to be counted over the baskets.

| Option | Result |
|---|---|
| Replica at a neighbouring site or at the coordinator | Breaks locality. Each acknowledgement also takes a 30 to 120 ms round trip, against a target of 50 ms. |
| Encrypted replica elsewhere | Same latency; ingestion stops with the uplink; the replica cannot count; the key still needs a second machine in the site. |
| Three machines with consensus | Writes survive one failure without the coordinators, but every site must buy a third machine. |
| Two machines in a chain (chosen) | Either running copy answers queries. Writes wait for both, and clients repeat them. A spare is optional. |

Only the last was built; the others were rejected by argument. The cost: a site that loses both disks needs
its backup, and a copy that restarts alone cannot serve, because it cannot tell whether its disk is old.

## One exchange for everything

The primary has one request in flight. Each reply carries the replica's tail, and one function
(`Reconciler`) derives the next request from it: fetch, push or nothing. Reconciliation, forwarding,
repair and heartbeats are this one exchange, so repeats and reordering need only a request number, and any
timeout restarts the connection with new random incarnations. Group commit keeps this fast enough: see
[site-ingestion.md](site-ingestion.md).

## Rules added to the starting design

| Starting rule | Counterexample | Rule now |
|---|---|---|
| The replica wins unless the primary extends it | A replica disk from before a restore erases what was acknowledged since. | Each frame stores the last record known to be committed. A copy never overwrites that record, and reconciliation does not end below it. |
| The survivor persists the epoch first | The survivor's disk is wiped, it falls back to epoch 0, and it pairs with the replaced node. | A restarted copy waits for a coordinator's assignment. The cost: it cannot restart during an uplink outage. |
| Any node can take the free role | A former primary with an unforwarded tail returns as the replica, whose log wins. | The survivor becomes the primary, and a joining replica empties its log first. |
| The primary decides a 404 alone | A replaced primary denies a batch that its successor holds. | Such a refusal waits for one exchange with the replica. |

## A replaced node that returns

At first only a site with a spare waited for a coordinator, and a note told operators to keep a replaced node
off. That hid two faults. Each is a test in `ReplicationTest` that fails without its fix.

| Fault | Fix |
|---|---|
| The survivor restarts with an old disk and pairs with the replaced primary, which acknowledges writes in a dead epoch. | Every restarted copy waits for a coordinator's assignment. |
| A node moves to another host under the same id. The former host finds its id in the new assignment, and serves its stale log in the new epoch. | A node identifies itself by id, host and port. |

The wait has a cost: a copy that restarts during an uplink outage stops its site's writes until the uplink
returns. Waiting only when the disk is empty, or only when both copies have restarted, was rejected by argument: to a
replaced primary that was cut off, a survivor with an old disk looks exactly like a replica that has restarted.

The coordinators still index reports by node id. While both hosts of a moved node run, their reports
replace each other, so that copy appears to serve only part of the time.

## What the simulation found

`SiteSimulationTest` runs 400 steps a seed, about 65 seeds a second. The 300 seeds of the test suite found no
fault in the first version, and the guess that it was therefore right was wrong:

| Seed | Fault | Fix |
|---|---|---|
| 18,112 | Corruption hit the frame that superseded a torn one on the replica. The torn frame became its tail and was taken for another committed history, so writes stopped for good. | A primary that holds the replica's committed record resends its log. |
| 51,726 | The stale 404 above. | As above. |
| 84,570 | **Data loss.** An expired batch with a corrupt payload was copied again without a payload. The next recovery preferred the corrupt frame, took it for a torn tail, and dropped acknowledged records. | Frames of one record rank intact, absent, corrupt. |
| 33,581 | A replica's files were copied while a record was only in the page cache. Both nodes then lost the record, its sequence was used again, and the copy returned. Writes stopped for good. | The replica reports only what it knows to be committed, and the primary's committed record supersedes the rest. |

Each is now a directed test. Two of them needed several repairs in one log, so a quarter of the seeds now have
only disk faults. Seeds 34,001 to 102,000 passed before the last fix, and seeds 1 to 36,000 after it.

## Generations

One variant of the last case lost acknowledged records. If the primary also restarts, its stored commit marker
lags by its last groups. The logs `a b` and `a x` then look the same whichever disk is old, and the replica's won.
No seed had produced it, because snapshots were taken between tasks and only the last one was kept. The simulation
now takes snapshots between a write and its sync, keeps all of them, and often restarts both copies after a disk
fault. It finds the fault at seed 85.

| Option | Result |
|---|---|
| A counter on the primary | Repeats after a wipe. Not built. |
| A term in each record, and the later term wins | A lost record can return from one snapshot and be acknowledged, and then lose to a later lost record from another. Not built; the case is in `RecoveryTest`. |
| A durable commit marker before the first acknowledgement of each connection | Needs no counter, but the replica could no longer serve a record as soon as it has synced it. Not built. |
| A generation for each disk (chosen) | One more exchange and two small files for each reconciliation; nothing for each write. |

- Once the logs are equal, the new generation is the maximum of both plus 1. Neither copy starts to serve before
  both have it, so it cannot repeat when the disks are wiped in turn. It restarts at 1 only if both are lost together.
- The replica persists it first. A lower generation on the replica therefore proves that the replica has lost data,
  and the primary's records win. This replaced the special case for seed 33,581.
- A number alone, as first proposed, is not enough. After the repair both copies have the same generation, and
  corruption of the superseding frame exposes `x` again. The generation is stored with the reconciled tail, which
  recovery uses as a commit marker.
- An atomic rename needs free space, so a copy with a full disk could not have restarted. Two files are overwritten
  in place instead, the older first.

Seeds 1 to 20,000 passed with generations and the fixes for replaced nodes. Seeds 20,001 to 40,000 passed after the
later changes to the write path and to joining replicas.

## Planted bugs

Planted bugs, against the 300 seeds (before the disk-only runs were added) and the directed tests:

| Planted bug | First failing seed | Directed test fails |
|---|---|---|
| Acknowledge before the replica has synced | 1 | yes |
| The replica serves before reconciliation | 1 | yes |
| No directory sync for a new segment | 1 | yes |
| No sync on recovery | 4 | yes |
| No sync before a compacted segment is renamed | 20 | yes |
| No wait for the coordinator's assignment | 300 | yes |
| A joining replica keeps its log | none | yes |
| A constant replica incarnation | none | yes |
