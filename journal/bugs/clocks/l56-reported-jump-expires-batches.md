# L56: a reported clock jump still expired batches

**Found by** the independent test of [L50's attempt](l50-jump-known-to-another-node.md), and by the developer who undid it.

**How it showed.** Every clock advanced by 20 days while a site rebooted. The leader kept running and reported the jump, but the window expired. The attempt's wait of 30 s caused two such cases, which ended with it.
The simulation showed three more at e77b1234:

| Trigger | Cause | Fix |
|---|---|---|
| The site takes a write and gets a new replica, which later becomes the primary | The suspended primary sent no reading, so the replica trusted the time of that write | A copy that detects a jump sends its reading from before it |
| The site takes a write before it learns of the jump, and one copy then loses its disk | That copy trusted the time of the write, and the other could adopt its reading | An undecided copy sends its stored reading, which a copy without one prefers to the last record's time |
| The site's clocks follow the leader's jump three days later, at a reboot | The jump was older than the stored reading | The file `clock` records that the coordinator's clock was over a day ahead. A jump up to 31 days older then counts, if the two clocks now agree. |

**Rejected by reasoning.** Limiting a record's time to the trusted reading would misdate the records after a real shutdown. Comparing the gap with the jump's length needs no stored state, but a corrected clock then suspends expiry, as in O97.

**What remains** is part of [L13](l13-clocks.md): the leader forgets a jump at a restart, a failover or a later backward jump of over a day.

**Cost.** The file `clock` has version 3 and one more byte. Replication messages have about 8 more bytes between a reboot and the first accepted reading.

**Test.** `ClockJumpReportTest`: `newReplicaInheritsAReportedJump`, `copyWithAnEmptyDiskDoesNotTrustAWriteAfterTheJump` and `siteThatFollowsTheLeadersJumpDaysLaterExpiresNothing` failed at e77b1234.
The first two, and `reportedJumpSurvivesARebootOfAllMachines`, failed with the attempt.
