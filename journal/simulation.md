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

[copy-replacement.md](copy-replacement.md) traces the membership findings.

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

## Not covered

Three coordinators are a model here, because Ratis has its own threads. Membership changes are
simulated with one coordinator and one spare per site.
