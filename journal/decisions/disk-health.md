# One health signal for every call on a disk

## Problem

A site timed only its log's syncs and writes, and probed only a disk that had already failed. A coordinator probed one file, and read nothing. Every other call could block or fail while the node was ready
(C740 to C745). An epoch change then waited for that disk for ever, although two intact nodes ran.

## The signal

`DiskMonitor` wraps the disk of a site's node, or those of a coordinator, and probes it.

| Choice | Why |
|---|---|
| A failure lasts until a probe that began later succeeds | "Until a call of the same kind succeeds" would end within microseconds on a busy node, before any peer hears of it. "Until the same call succeeds" would never end for a bad sector whose record was repaired. |
| Blocked means that no call of that kind has returned for 5 s | The age of the oldest call alone would count the sync of a large checkpoint on a busy disk. A call older than 1 s starts a probe, which supplies the other calls. 30 s bounds a hang of one file. |
| The idle probe overwrites, and only the probe after a failure allocates | A full disk still stores epochs and serves reads. The two results tell "full" from "cannot store". |
| The probe has a thread of its own | The blocked calls of other sites can occupy the process's disk pool. Timing the wait for that pool would count 150 recoveries as a stall. |
| A background write that may only lack space starts a probe, and does not count itself | A compaction that does not fit would move the copy between equally full nodes every few seconds. I first judged by the free space alone, which a quota does not show; two simulated tests of full disks then lost their idle spare. |
| Only the log's syncs make a disk *slow* | I first counted all syncs. `SlowDiskTest.equallySlowDisksKeepTheirRoles` then saw a failover, because one node reached three slow syncs earlier. I then still let a fast probe end the condition. The independent test had a disk that overwrote fast and appended in 6 s, which was never replaced ([C1052](../bugs/sites/c1052-probe-hides-a-slow-log.md)). |
| 10 s between idle probes | 1,800 nodes on one test machine make 180 syncs a second. The protocol below does not depend on the interval. |

## The epoch change

| Option | Result |
|---|---|
| Only probe, and drop a stalled spare | Leaves the interval between a failure and its detection |
| The proposer returns to its epoch after a timeout | Unsafe: a voter that has left must never vote there again |
| The proposer gives up, and surveys | The survey needs an answer and a stored epoch from the same disk |
| **The node with the bad disk leaves, answers from memory, and need not store** | Built |

| Rule | Why |
|---|---|
| A process that cannot store leaves its epoch or change, but only if two other members could form a pair | Otherwise its stay costs nothing, and equally slow disks would abandon each other's changes for ever |
| It answers a survey from its index. A write that is still running then commits nothing. | It could otherwise commit a record that the survey did not see |
| A member outside the pair need not store the epoch, if both copies are members of every reported epoch and no loss is accepted | That is what a failover stores. The leader still waits until it has *begun* to store, because only then has it stopped serving. |
| Its log ranks last if its partner has all that either may have served | A failed primary often has a longer, unsent tail, and a failed replica a higher committed record. Without the rule it was chosen again. |
| A failed primary omits the records that it never sent from its answer | It reads a record before it sends it, so a fault of the reads always leaves such a tail. Beside a restarted replica, that log was required. |
| Two nodes whose disks both *stall* do not replace each other, and a node probes its disk when a peer's stalls | With syncs of 6 s on all disks, each counted as blocked for one second in six, and left every change ([C1053](../bugs/sites/c1053-stalling-disks-abandon-every-epoch.md)) |
| A process reports the last epoch that it *attempted* | The abandoned write may still reach the disk, and a spare must not join the epoch that it has left |

Nothing stored changes. Release 0.5.0 ignores the new fields: as a survey's leader it waits for every disk, as before, so nobody leaves its survey.

## What the simulation lacked

A simulated task was atomic, so a "blocked" sync returned at once with a later clock. `BlockableTask` now stops a task inside a call, on a thread that never runs beside the simulation. The new faults found:

| Find | Fix |
|---|---|
| Read errors on both copies marked an intact payload as corrupt until the next scrub, 10 minutes later | Missing payloads are read again when the disk recovers |
| A passing read error of both epoch files counted as their loss. Beside an old disk, the site then waited for a coordinator. | The recovery fails, and is repeated three times |
| A passing read error made a primary drop its intact last record. Beside a replica with an old disk, a served record was lost. | [L1050](../bugs/sites/l1050-read-error-drops-the-last-record.md) |

`WeakenedRulesTest` no longer found "a failover drops a member" in 3,000 seeds once blocked disks were among the faults of every run. Each seed now runs without and with them.
