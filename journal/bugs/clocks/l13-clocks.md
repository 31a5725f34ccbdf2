# L13 and O18: wrong clocks misdated and expired batches

Found by the independent test of clocks. [Site clocks](../../decisions/site-clocks.md) has the earlier rules.

## Cases

| Script | Cause | Fix |
|---|---|---|
| `slow_coordinator_clock_misdates_batches` | After a restart the stored reading is only a lower bound, but it voted for the coordinator, whose clock had resumed at the shutdown | A reading of an earlier process is no evidence against a later median |
| `wrong_clock_without_coordinator_misdates_batches` | The primary's clock won against the replica's within 24 hours | Clocks that differ by over 5 minutes are decided by the time at which they last agreed, advanced by the monotonic clock. If they never agreed in this process and show two dates, an undated batch gets 503. |
| `shared_clock_set_back_expires_new_batches` | The floor at the trusted reading applied only without a coordinator | It also applies if the primary's own clock has fallen below a corroborated reading |
| `restart_with_shared_clock_jump_expires_window` | A jump that the 5 s check had not stored looked like a shutdown | Shared memory keeps the trusted reading minus the uptime. If it survives, there was no shutdown. |
| `replaced_disk_suspends_expiry_at_idle_site` (O18) | An empty disk's reference was the last record, 40 days old | A primary without a stored reading accepts the replica's trusted one |

## Wrong guesses

The first floor applied to every trusted reading. A primary that starts with an empty log trusts its own clock, so one clock that was ten
years ahead and then corrected would have misdated every later batch. A reading is now stored, sent and used as a floor only once a second
clock or an administrator agrees with it. `correctionOfAClockThatNoOtherConfirmedMisdatesNoBatch` keeps that case.

The last two scripts contradict each other: both move all clocks by 20 days and restart the processes without a reboot, one to model a
jump and the other a shutdown. The second now fails in its setup, correctly. `emptyDiskOfAnIdlePrimaryDoesNotSuspendExpiry` replaces it, with
the same days and no shared memory.

## What remains

If all machines reboot and every clock returns up to 31 days ahead, each disk and memory equals that after a real shutdown, which must
resume expiry without an operator. One machine that stays up can tell, and is used if it has [a copy](l27-reboot-during-clock-jump.md) or
[the leader](l38-jump-known-to-the-leader.md). Any other, such as a follower, a spare or another site, could tell too, and is not asked: [an attempt](l50-jump-known-to-another-node.md) was undone. If both copies restart with a clock that is ahead, their batches are now dated late instead of by
the coordinator. That takes two wrong clocks and deletes nothing.

## Cost

The 503 above, until a coordinator is heard or the clock is corrected. The replica's reply has one more field.

## Tests

Six cases of `AutomaticWindowTest` failed first, from `coordinatorThatResumesAtTheTimeOfAShutdownMisdatesNoBatch` to
`emptyDiskOfAnIdlePrimaryDoesNotSuspendExpiry`.
