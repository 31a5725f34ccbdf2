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
| The survivor persists the epoch first | The survivor's disk is wiped, it falls back to epoch 0, and it pairs with the replaced node. | In a site with a spare, a restarted copy waits for a coordinator's assignment. The cost: it cannot restart during an uplink outage. |
| Any node can take the free role | A former primary with an unforwarded tail returns as the replica, whose log wins. | The survivor becomes the primary, and a joining replica empties its log first. |
| The primary decides a 404 alone | A replaced primary denies a batch that its successor holds. | Such a refusal waits for one exchange with the replica. |

A site without a spare does not wait for a coordinator. If an operator replaces one of its nodes, the old
node must stay off until its configuration is updated.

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

**Open.** One variant of the last case follows by argument, though no seed has produced it. If the primary also
restarts, and its stored commit marker (which lags by its last groups) is below the reused sequence, the two
logs look symmetric and the replica's wins, which loses acknowledged records. Only the check of the published
position can then detect it. It takes a copy of unsynced data, a power loss and two disk faults. The remedy is
a generation that both copies persist before the first write after each reconciliation; the higher one wins.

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
