# L50 and O100: only the leader was asked about a clock jump

**Found by** the developers who checked the proof of [L13](bug-l13-clocks.md).

**How it showed.** In the simulation, the clocks advanced by 20 days while a site and the leader rebooted. A follower, an aggregator, a spare or another site's node kept running, or restarted without a reboot.
The site took the gap for a shutdown, and expired its window (L50). Conversely, a leader that had been suspended, or whose clock alone had jumped, stopped the expiry of a site that had really been off (O100).

**Cause.** [L38's fix](bug-l38-jump-known-to-the-leader.md) compared one clock, for one term, and nothing could contradict it.

**Fix.** Every node runs that `ClockJumpDetector` on the leader's announced time, and keeps its state in shared memory.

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

**Cost.** Expiry resumes 30 s later after a shutdown of over a day. Each node writes a small file in shared memory once a minute. For 32 days after a jump, the plans that a node gets every 5 s have about 30 more bytes.
If one machine was suspended for over a day while every other was off or rebooted, the sites that were off need `clock/confirm`. That machine has the clock readings of one that ran through a jump, and a wrong guess would delete data.
L38's cost, a leader that boots with the time of its shutdown, remains if no node ran through that shutdown, and now outlasts a failover.

**Test.** `ClockJumpReportTest`; 13 cases failed first. No test covers the limits of 32 days and 32 jumps, or a node whose clock disagrees for over a day.
