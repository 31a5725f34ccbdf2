# L50, O100 and O97: only the leader was asked about a clock jump

**Found by** the developers who checked the proof of [L13](l13-clocks.md).

**How it showed.** In the simulation, the clocks advanced by 20 days while a site and the leader rebooted. A follower, an aggregator, a spare or another site's node kept running, or restarted without a reboot.
The site took the gap for a shutdown, and expired its window (L50). Conversely, a leader that had been suspended, or whose clock alone had jumped, stopped the expiry of a site that had really been off (O100).

**Cause.** [L38's fix](l38-jump-known-to-the-leader.md) compared one clock, for one term, and nothing could contradict it.

## The failed attempt

In 317bfb72, which is undone, every node runs that `ClockJumpDetector` on the leader's announced time, and keeps its state in shared memory.

| Rule | Reason |
|---|---|
| A node measures the leader's clock against its own uptime, from a reading that its wall clock agreed with | Its own wrong clock is no evidence, and a node whose clock stays right can tell too |
| Jumps travel up in heartbeats, down with the plans, and between coordinators. Every node keeps them for 32 days. | A rolling reboot forgets nothing |
| A node that has seen the clock run steadily since before a jump refutes it | A suspend stops the uptime, and so looks like a jump |
| A heartbeat has a report only while it adds or refutes a jump | Without a jump, no message to or from a site or an aggregator grows |
| A site decides after it has heard the same clock and jumps for 30 s | The reports need a round trip |

| Rejected by reasoning | Failure |
|---|---|
| Each node reports the jumps of its own wall clock | One machine of 600 sites that boots with the time of its shutdown would stop expiry everywhere |
| Two nodes must report a jump | One that stayed up can tell |
| Keep only the latest jump | A refuted one would hide a real one |
| A new leader waits, instead of the site | A spare that reconnects together with its site reports too late |

**Its known cost.** Expiry resumes 30 s later after a shutdown of over a day. Each node writes a small file in shared memory once a minute. For 32 days after a jump, the plans that a node gets every 5 s have about 30 more bytes.
If one machine was suspended for over a day while every other was off or rebooted, the sites that were off need `clock/confirm`. That machine has the clock readings of one that ran through a jump, and a wrong guess would delete data.
L38's cost, a leader that boots with the time of its shutdown, remains if no node ran through that shutdown, and now outlasts a failover.

It fixed 13 simulated cases.

## Why it was undone

An independent test on real processes found four regressions. Each passed with its trigger left out, and at e77b1234.

| Id | Trigger | Result | Cause |
|---|---|---|---|
| L56 | The leader reports a jump. Within the 30 s, the site takes a write and its replica is replaced. | 700 of 701 baskets expired | The waiting primary adopted the new replica's reading, which was the time of that write |
| L56 | Within the 30 s, every machine reboots | All 700 expired | The jump reached the disk only after the wait |
| O97 | In a cluster that has run for 3 days, the leader's clock is 5 days behind for 10 s | A site that returned a week later needed `clock/confirm` | The leader's own clock counted as agreement, so its correction was a jump. It began before any node had started, so none refuted it. |
| O97 | After a shutdown, the leader boots with a stale clock, and is corrected and restarted | Every site needed `clock/confirm` | The same, and shared memory kept the stale offset |

The tests of the attempt had no fault during the wait, and corrected the leader's clock only by less than the cluster's uptime, or by years.

Two rules had to hold: a reported jump expires nothing, and one wrong clock costs no more than at e77b1234. These repairs were designed, but not built:

| Repair | Remainder |
|---|---|
| Store a reported jump at once, and withdraw it on a refutation | It repairs L56. A restart before the refutation makes a false report permanent. |
| Share a jump only if a second node had agreed with the leader's earlier time | It repairs both triggers of O97, but not if a second process runs on the leader's machine and so has its clock. A leader that no node has confirmed would need L38's detector beside the new one. |
| A site refutes a jump that brings the leader's clock to its own | A site that got the wrong time first then expires its window, which L38's fix prevents |

No repair meets the second rule while one node's report suffices. If a machine's clocks stand still while all others are off, it has the readings of a machine that runs through a jump during which all others reboot.
At 317bfb72 such a replica stopped the expiry of another site, and so did a leader and an aggregator with one stale clock; both are tests now.

Not tried: require reports from two machines with different ids. That would narrow L13 to one surviving machine, and tolerate one wrong clock.

**Cost of undoing it.** L50 is again part of L13, and O100 is open. The wait of 30 s and the file `leader-clock` are gone.

**Test.** `ClockJumpReportTest`. Expected to fail for L13: `oneRunningNodePreventsExpiry`, `nodeThatRestartsWithoutARebootPreventsExpiry` and `jumpOutlastsARollingRebootWhileTheSiteIsOff`.
For O100: `jumpOfOnlyTheLeaderDoesNotSuspendExpiryAfterItsCorrection`, and one case each of `suspendedMachineDoesNotSuspendExpiry` and `correctedLeaderClockDoesNotSuspendExpiryAfterAShutdown`.
O97's tests failed at 317bfb72's code and pass now: `pastErrorOfTheLeadersClockDoesNotSuspendExpiry`, `leaderThatRestartsWithACorrectedClockResumesExpiry` and `machineWhoseClockStoodStillDuringAShutdownDoesNotSuspendExpiry`.

The undoing also deleted three tests of the removed mechanism: `spareThatReconnectsWithItsSitePreventsExpiry`, `jumpThatOnlyAnUnreachableNodeCouldReportExpiresNothing` and the test of its heartbeat size.
