# Only a running clock lets time pass

## Problem

Two decisions still rested on wall clocks alone, although the fault model allows any number of wrong ones.

- The log dropped a batch's id when the stamps of two later records were 90 days away ([W504](../bugs/clocks/w504-w505-wall-clocks.md)).
- A rebooted primary took any gap of up to 31 days for a shutdown if the leader's wall clock agreed, and any gap at all with an empty disk (W505).

[retention.md](retention.md) proves that the second cannot be detected when every machine has rebooted. The proof assumes that expiry must resume without an operator. This decision gives that up: late expiry
is visible in `status` and loses nothing, and early expiry is a wrong window.

## Forgetting

| Option, all but the last rejected by reasoning | Verdict |
|---|---|
| Stamp records only with a time on which two clocks agree | Both copies can share a wrong time server |
| Stamp them with the trusted time | A site without a window has none, and no operator who confirms a jump. The stamps of 0.5.0 would stay. |
| Put the site's run time into each record | Exact across disk losses, but a new record format, and it waits for the finalization |
| **Each node samples its committed record against its own monotonic clock** (`RecordAges`) | No replicated format. Every loss of the file only delays a drop. |

The first version took a sample at most every 17 hours, at the next compaction. A script that advances all clocks by 95 days just after an expiry then saw no drop. The last sample now follows each commit.

The stamps no longer take part. A node that runs for half of each day keeps 180 days of records. After the upgrade, and with an empty disk, a node drops nothing for 90 days, so its log can reach about twice its usual number of records.

## Gaps

A wall clock that is over 24 hours from the trusted reading needs a witness that has measured the gap.

| Witness | Verdict |
|---|---|
| The leader's wall clock, as before | The bug |
| The leader states since when its wall clock has had no jump | Survives a change of the leader. But a leader that has been 3 days ahead for 6 days vouches for a site that reboots with the same error. `ClockJumpTest.siteThatRebootsWithTheLeadersOldErrorLosesNothing` keeps that history. |
| A run time in the coordinators' log | Sound, and survives restarts. It needs a periodic entry in an idle log, and was not built. |
| **The leader's monotonic clock, with a random id for each process** | The site stores its trusted time minus that clock. The sum is a lower bound of the true time, whatever any wall clock shows. |
| **The other copy's trusted reading** | Covers an empty or old disk, and carries a confirmation to the replica at once |
| The time of the last automatic expiry | Deleted: the other copy's reading serves the same cases |

The reports of jumps that [failed earlier](../bugs/clocks/l50-jump-known-to-another-node.md) let one node suspend another. A witness can only end a suspension.

A node without a stored reading prefers the other copy's to the stamp of the last record. That stamp is the median of the wall clocks, so it follows a jump: a write and an empty disk would turn any jump into trusted time.
The stamp remains for a site of which no node has a reading, as after the restore of a backup.

At first a site without a window stored no reading, so a window that was enabled while an idle site restarted waited for a confirmation. The independent test of the fixes found that; every site now stores one.

**Cost.** A site that is off for over 24 hours while the leader's process changes needs `POST clock/confirm`. So does a whole cluster after such a shutdown, a local one too, and the restore of an older backup. Only sites with an automatic window are affected.

**What remains.** Steps of up to 24 hours are accepted one after the other, as before. Retention makes that reversible.

## Tests that asserted the former rule

| Test | Now |
|---|---|
| `ClockJumpTest.assertNothingLost`, which expected the first batch to be hidden and then reinserted | Expects every batch in the answers throughout |
| `oneWrongClockAfterAShutdownDoesNotSuspendExpiry`, `copyWithAnEmptyDiskResumesExpiryAfterAShutdown`, `machineWhoseClockStoodStillDuringAShutdownDoesNotSuspendExpiry` | The leader runs through the shutdown; the expectations are unchanged |
| `leaderThatRestartsWithACorrectedClockResumesExpiry`, and two cases of `suspendedMachineDoesNotSuspendExpiry` | Renamed. The same histories expect a suspension, and the expiry after one confirmation. |
| `AutomaticWindowTest.assertOldestIsRecoverable` | Expects no expiry, confirms the jump, and then checks the reinsertion as before |
| The shutdowns of `AutomaticWindowTest`, `RetentionTest` and `RetentionSimulationTest` | The coordinator's monotonic clock runs through them. An early expiry now takes a wrong confirmation. |
