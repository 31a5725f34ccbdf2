# Independent checks of the engine at size, the fences, the upgrade and their fixes

Models that wrote none of the product tested it on real processes, on a shared machine whose cores were saturated. So none of these runs says anything about latency.

## Of the code before the fixes (2335e9ea)

| Part | Passed | Found |
|---|---|---|
| 36 to 180 sites with TLS: outages of a third, an expiry of 14 days before a failover, slow followers, nearly full and old coordinator disks | 49,000 acknowledged writes; 523 answers of up to 4.7M itemsets against an independent miner. Its checker caught planted errors. | [C1100](../bugs/sites/c1100-c1108-uncharged-memory-at-sites.md) |
| Fences and refusals under late and repeated requests, through all clients | 2,160 random histories; 3,488 commands with 5,400 late requests | [L950 to L954 and four others](../bugs/loading/l950-effects-of-repeats-and-refusals.md), [L1003](../bugs/loading/l1003-feed-applies-a-receipt-twice.md) |
| The rolling upgrade from 0.5.0 and its rollback, under faults | 5,950 answers; 303 large results; 550 series of writes compared across the releases | L1004, W1200, S1202, O1051, [C958 and O959](../bugs/membership/c958-mixed-releases.md) |
| 400 simulated days with a window of 90, and 21 pauses and restarts | An exact answer on each day, and no early purge | |

## Of the fixes

Every tester of a fix found something in it or beside it. The first versions of the feed's and the disks' fixes each caused several new bugs.

| Fixes | Passed | Found |
|---|---|---|
| Memory, for an hour, at 256 MiB to 2 GiB | 564 exact answers under pressure | C1101 to C1105, C1108 |
| Site tokens, erasure, repeats | 1,950 histories; erasure under 17 faults | C962, O963, and the log growth that undid O961's fix |
| Disk health | 57 rounds of a fuzzer; 67,920 checks of a history | C1052 to C1054 |
| Their second version, and a history of the merged code | 49 rounds; 103 faults and 113,149 checks | L800 with two losses, a gap of C1053's fix, and [C964](../bugs/coordinators/c964-warm-up-loses-its-snapshot.md) |
| Disclosure | 135,744 counts and bounds | [S1160 to S1166](../bugs/security/s1160-unchecked-inputs.md) |
| The feed and the readers, twice | 75 kills and lost replies beside 524 corrections | Nine and then eight bugs ([last lines](../bugs/loading/l1002-last-line-and-copies.md)). One undid the fix of W538. |

## The scripts of the known bugs

At 9f34dcd6, 100 of the 104 scripts outside the six on scale passed, and none showed its bug. Four failed in their setup: two [as before](fault-check-0.6.0.md), one because [a late export is rejected](../bugs/loading/l772-uncertain-order.md#limits),
and one through [O965](../bugs/membership/o965-status-names-a-removed-spare.md), which passed when it was repeated.

## Not tested

- The last repairs of the feed, of disclosure, of L800, of stalling disks and of the site tokens, and those of memory after d0e67d9e.
- A reply log above 2 GB, a site whose two copies both return with older logs, and power loss.
- The sizing table's heaps under an attempt to exhaust them, and with three coordinators.
- A forced compaction between a request and its repeat; revocation and disk errors during an upgrade; the failure of the audit log on real processes.

## Leads, each seen once or read from the code

- A follower with a full disk won an election, and the bounds of 19 absent sites widened fourfold over two failovers.
- Two queries with a `timeoutMs` of 500 took 3 s, on saturated cores.
- A restarted process with 60 sites needed 40 s to reconnect over TLS, on saturated cores.
- A coordinator with a read-only disk fails requests instead of redirecting them.
- After a rollback, 0.5.0 ends a void when its sale's batch expires.
- A late adoption confirms batches from after its fence, and a late void can restore an expired tombstone.
- `SpareTest.cloneOfARunningCopyStaysOutAndSaysWhy` may pass only by the order of its messages.
