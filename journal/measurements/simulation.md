# Simulation sweeps

## Problem

CI runs 200 seeds of `ClusterSimulationTest` and 100 of `MembershipFaultsTest`. The faults below occur
in between one seed in 750 and one in 5,000, and any change of timing moves them to other seeds. Each
finding therefore became a scripted test.

## Runs

Each run used a frozen build with logging off, and a loop around the tests' per-seed code that
continues after a failure. `-DfirstSeed` and `-DseedCount` repeat a range.

| Test | Commit | Seeds | Result |
|---|---|---|---|
| `ClusterSimulationTest` | 06d1b3a | About 6,000; stopped | No failure |
| | 1983fc0 | At least 28,000 in eight ranges; stopped | No failure |
| | **9b083f4** | **100,000, from 0** | **0 failures; 4,366,605 exact and 1,955,084 approximate answers checked** |
| | f76a8ee | 100,000 to 100,999 | No failure |
| `MembershipFaultsTest` | 06d1b3a | 0 to 1,499 | Seeds 110 and 1012: a batch corrupt on both copies |
| | 9b083f4 | 0 to 9,999 | Seeds 1396 and 1940: a site stays down with its data on a spare |
| | f76a8ee, before its rebase | 0 to 4,999 | No failure; 40,710 epochs |

[copy-replacement.md](../decisions/copy-replacement.md) traces the membership findings.

## A cut that went backwards

In seed 217 of an earlier build, an approximate cut went backwards after the coordinator lost its disk.
A published sequence is in both logs, but may be committed only on the replica. A possibly stale leader
must therefore verify a site up to the *end* of one log, and it took that end from a heartbeat, which an
aggregator may repeat from before the publication.

| Fix | Result |
|---|---|
| Require one probe as well | The primary can still answer it with the lower sequence: `LostPublicationTest` got an exact answer at sequence 1 after one at sequence 2 |
| Send the end of the log in the probe reply (chosen) | Passes. The field is absent when the whole log is committed, so an idle site's reply has the same size. |

The 34,000 seeds that ran with only the first fix did not find its gap. Nor did a sweep find the two
coordinator faults that `MembershipSimulationTest` scripts; all three came from reading the code.

## Speed

All figures are from a 32-core machine with a load average of 25 to 125, so they are rough.

| Configuration | Seeds per second |
|---|---|
| Six threads in one JVM | 18 |
| Six JVMs with one thread each | 52 |

With six threads, 22 of 36 sampled stacks were in `Segment.release`, probably because closing a shared
arena synchronizes with every thread. A single thread's profile is flat: no method reaches 4%.

## What the first simulation could not find

Release 0.1.0 passed 100,000 seeds with a cut that went backwards and a replica that deleted the last copy. Three
coordinators shared one stub store with a fixed membership, only one copy of a site had any damaged file, and no run was
large enough for an eviction, a site checkpoint or a preemption.

| Addition | Choice | Rejected |
|---|---|---|
| Raft | `RaftModelNode`: elections and replication over the simulated network and disk, behind the real `RecoveryGate`, `DiskWitness`, `LeadershipPolicy` and `CoordinatorStore`. An entry is an object with the state after it, so there is no log matching. | One shared log: no old disk, so the gate has nothing to do |
| Restores | The history is split at the restore, and each part is checked against its own log of the site. | Exempting the site would hide a sequence that is assigned twice. |
| Corrupt state files | They do not count as the site's one lost disk. | |
| Progress during an outage | Within 10 s a query, a count and a watch must answer. Queries and watches must list every itemset that the reachable sites make frequent by themselves. | Only the flag `converged`: an empty list with a high bound would pass. |
| Recovered errors | A logged `java.lang` exception fails the seed. | Checking only answers: the engine counts a failed tier again. |

The two fixes were reverted on a258807, in `ClusterSimulationTest.everyPromiseHoldsThroughRetirements...`:

| Reverted fix | Failing seeds | Symptom |
|---|---|---|
| The retirement stores the position | 26 of 0 to 59, first 0, 1, 2, 5 and 6 | `MONOTONIC_CUTS`: the site is at sequence 0 |
| A node with a corrupt `assignment` keeps its log | 187, 188, 193 and 271 of 0 to 299 | `DURABILITY` violations, or a site that lacks its published sequence |

Among the seeds of CI, seed 13 of `MembershipFaultsTest` finds the second. Seed 11 of the scenario above was first counted
as a detection too, but it also failed without the revert: it is the last row below.

## Faults in the code of 0.2.0

No seed had a wrong count or an unsound bound.

| Fault | Frequency | Fix |
|---|---|---|
| A converged answer from another tier widened 1032..1032 to 811..1152, because its plan lacked a listed itemset. A membership change forgot the previous answer. | Several in 100 seeds | Intersect on the union of both plans, and keep the answer in the request |
| Answers of a wide and a restricted tier were intersected by plan index, although their rows mean different itemsets. The query failed with `INTERNAL`. | Several in 40 seeds; 2 in 2,800 after the first fix | Restrict both to the query's space. The first fix missed that a tier lists single items beyond `maxLength`. |
| Steps only shrank after a refusal, so a build took thousands of steps of one itemset. | Several in 100 outage seeds | Double the limit after an accepted step |
| A sampled site without baskets in the date range failed the tier, again and again. | 3 in 100 seeds | Skip the empty sample |
| Times only rose, so after a fast clock was corrected, old sets and cuts had the age 0. | 3 in 500 seeds | Set them back with the clock |
| A node that had lost its `clock` file trusted the time of the last record, which one wrong clock had written, and misdated batches. | 1 in 2,100 seeds | Records take the median of three clocks |
| During a restore, the last heartbeat of a wiped spare made it the primary. `restore-site` then accepted 3 of the backup's 10 operations. | 1 in 2,200 seeds | Ignore a spare that reports following a copy, since none serves. A spare that is wiped within 5 s *after* it has noticed the copies' failure can still cause this. |

Random seeds applied an expiry forecast in 2% of the runs, so `ForecastFaultsTest` draws only thresholds that permit one: 15
a seed. Reclaimed history occurs in 3% of the outage seeds, and has a scripted case.

After these fixes, the four scenarios of `ClusterSimulationTest` had no failure:

| Commit | Seeds of each | Exact answers | Approximate answers |
|---|---|---|---|
| 4b62365 | 0 to 499 | 44,178 | 47,403 |
| cd3ba59 | 5,000 to 5,349 | 30,704 | 32,713 |

## Not covered

Ratis itself and the threads that copy checkpoints and attachments are models here. Receipt replacement, top-k and counts at
an earlier cut are not drawn. Each site has at most one spare.

## Coordinators' disks, scopes and saved results together

`CoordinatorScenario` draws long steps instead of many small faults: a site is switched off or on, a coordinator returns from an old or empty disk
or on a former host, three disks are replaced in turn, `confirm-cut` runs when it is safe. Attachments are copied one a poll, so that readiness matters.

| Fix reverted | Failing seeds of 120 |
|---|---|
| A publication confirms only its sites | 12 |
| `confirm-cut` keeps reported positions | 10 |
| Founding sites | 4 |
| Sites echo the leadership | 19 |
| Readiness waits for attachments | 24 |
| Reads confirm leadership | 30 |
| Random document ids | 76 |

The first two failed 1 and 0 seeds until a restart without a site followed half of the disk faults: a full query had usually stored the positions
in between. The other rows were measured before that change. With the fixes in place, the new step then failed a seed through the scenario's own `confirm-cut`,
which did not know the position of a retired site.

Shifted timing also made two other scenarios find streams whose unlisted bound rose at one cut. In a date range, two snapshots estimate different basket
counts and thus thresholds. Comparing their widenings fixed one seed and not the other, so such an answer is now dropped by its bound.

## Seeds beyond those of CI, for 0.4.0

No seed lost an acknowledged write or had a wrong count.

| Scenario | Seeds | Failing seeds |
|---|---|---|
| Cluster: random faults | 200 to 599, 2,000 to 2,299 | 2284: [L52](../bugs/clocks/l52-outdated-coordinator-clock.md) |
| Cluster: outages | The same | 331, 428, 500, 570: [O38](../bugs/coordinators/o38-rebooted-sites-prove-no-disk.md) |
| Cluster: administration | The same | |
| Cluster: watches; coordinators' disks | 200 to 599 | |
| Query termination | 1,000 to 1,299, 2,000 to 2,299 | 1110: [C46](../bugs/queries/c46-refusal-from-lagging-counts.md); 1194: [C47](../bugs/queries/c47-most-sites-slow.md) |
| Membership faults; site disk faults | 0 to 599 | |
| Corrections; standby faults; borrowed vectors | 60 to 359 | |
| Forecasts; item groups | 1,000 to 1,299 | |
| Many sites | 3 to 202 | |
| Replication (`SiteSimulationTest`) | 301 to 1,000 | |
| `BorderPropertyTest`, `LogBaseTest`; `BoundsPropertyTest` | 0 to 699; 0 to 599 | |
