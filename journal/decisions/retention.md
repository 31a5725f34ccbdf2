# No clock destroys data

## Problem

An automatic expiry deleted a batch on the word of two wall clocks. When all clocks moved 20 days ahead while a site rebooted, a window of 7 days was gone for good
([L13](../bugs/clocks/l13-clocks.md)). Four fixes asked more nodes whether they had seen a jump. Each closed some histories, and two added false suspensions (O42, O100);
[the widest](../bugs/clocks/l50-jump-known-to-another-node.md) lost data itself and was undone.

## Why detection cannot converge

Take two histories of a cluster that is running at time T. In the first, every machine is off for 20 days and boots with the right time. In the second, every machine reboots at once
and boots with a time that is 20 days ahead. A monotonic clock restarts at a boot, so every disk, memory and clock reads the same in both. The first must expire its old dates without an operator, because
stores close for holidays. So the second expires them too. **Early hiding is a limit.**

A machine that stayed up could tell the histories apart, but a machine that was suspended has the same readings as one that ran through a jump. Acting on its report stops the expiry of healthy
sites. So we no longer ask: the limit holds whenever the primary's own machine has rebooted, and what it hides can be undone.

Release 0.6.0 lets such a gap [wait for a confirmation](running-clocks.md) instead, and the copies exchange their trusted readings again.

## Decision

An automatic expiry *retains* its batch. It is purged only on evidence that no wall clock supplies:

| Condition | What it rules out |
|---|---|
| The site holds batches of `windowDays` + 2 later dates | A jump at a site that is idle or sells little. A window has that many dates, so with right dates the batch is outside it. |
| It has served for 7 monotonic days since then | A load of many wrong dates, or a clock that keeps jumping, without time for an operator |

The 7 days start when the first condition holds, not at the expiry. That costs a daily site one more date, and is the safer reading.

Deleted: the leader's report of its jumps, and the trusted and stored readings that the copies exchanged. The plain wall clocks of the replica and the leader remain, because they
[date undated batches](site-clocks.md).

## How the log stores it

| Option, all but the last rejected by reasoning | Verdict |
|---|---|
| Move payloads to a side directory | Needs its own replication, repair, catch-up and backup |
| Expire as before, keep the payload, and reinsert it as a new batch | Corrections name baskets by the sequence of their insert, so each would be rewritten. A crash in between shows a receipt without its correction. |
| Hide a batch with a revision | The counting keeps an entry for it, and the forecasts of the next expiry no longer match |
| One record for a whole date | The listing of the log would lose its line for each batch, and a replay from the log's base could not name the batches |
| **The batch stays unexpired, and three small records move it: retain, reinsert, purge** | Compaction, repair, catch-up and backup already keep every unexpired batch. The counting sees an expiry and an insert of the same key, so corrections and tombstones need nothing. |

A purge is invisible to clients: listings show the automatic expiry before it, and a `DELETE` of a retained batch is that expiry's duplicate, as in 0.4.0. It still ends the batch, or a reinsertion would undo it.

The run time is local to each copy (`RetentionTimer`), keyed by the hash of a date's last retain record. Replicating it would add a record every few minutes to an idle log. Every loss of that file only delays a purge.

## Writes while a date is retained

After a correction of the clocks, retained dates accept writes again. If their keys were forgotten, a reloaded file and the reinsertion would count twice.

- A till must not be refused, so its write first reinserts its own date.
- **Wrong guess:** that rule would do for loads too. Their keys span dates: a source, the day rule, and unconfirmed batches of the day before. A check or a dry run must also not write. So a load is refused
  while any retained batch is inside the window.
- **Wrong guess:** the first day for that is the one that admits writes, by the earliest clock. Then one clock that is set back refuses every load, and a reinsertion takes rightly expired dates. It is by the median clock.
- Reinserting without a command was rejected: clocks that are all set back would then change answers in silence.

## What the deleted reports did

| Case | Now |
|---|---|
| A confirmed jump needed no second confirmation after a failover | A copy takes the time of the last retain record as trusted. Before the first such record, it asks again. |
| An old disk was no long shutdown | The same. A disk older than 31 days at a site without any expiry since needs `clock/confirm`. |
| An empty disk did not suspend an idle site | Without a stored reading, the leader's agreement suffices |

## Tests

`RetentionTest` has each rule, `RetentionSimulationTest` mixes wrong clocks with power losses, failovers and old, empty and corrupt disks, and `RetentionCommandsTest` runs the commands and a backup on real processes.
3,000 seeds pass. The tests fail with 6 days, with one later date fewer, without the reinsertion before a write, without the refusal of loads, and without the undoing of a truncated record.
The last of these mutations survived at first: no simulated fault left such a record on one copy only, so `truncationUndoesEachTransition` was added.

Seeds 479 and 1518 of the simulation, whose logs keep records for 2 days instead of 90, met an older rule: an old or corrupt log whose last record has a time far beyond the other copy's base counted as another history. The simulation
wiped that disk at first; [the cause is now removed](../bugs/sites/c80-old-disk-with-future-times.md).

| Earlier test | Now |
|---|---|
| `ClockJumpReportTest` and `LeaderClockJumpTest`, which expected a suspension | `ClockJumpTest` runs the same histories, corrects the clocks, reinserts, and expects every basket in an exact answer |
| `AutomaticWindowTest`: a jump during a reboot of every machine, of one copy at a time, or with a lost disk | The same histories expect the batch to be reinserted |
| `promotedReplicaNeedsNoSecondConfirmation`, `oldDiskOfThePrimaryDoesNotSuspendExpiry` | In `RetentionTest`, with an expiry in the log. The old-disk history without one is `oldDiskOfAnIdlePrimaryCountsAsALongShutdown`. |
| `SiteAgeTest` moved only the wall clocks, for two years, which now purges nothing | It advances the monotonic clocks with them. Its limits are unchanged. |
| The fault script `replaced_disk_suspends_expiry_at_idle_site`, whose setup is a jump | `AutomaticWindowTest.emptyDiskOfAnIdlePrimaryDoesNotSuspendExpiry` |
