# The independent checks of 0.6.0

All ran on real processes on one shared machine, mostly at a load average of 40 to 200. Nothing ran at full size.

## Histories

| Commit | Seed | Faults in 240 s | Writes | Exact and approximate answers | Violations |
|---|---|---|---|---|---|
| 21c82f3e | 770101 | 48, with changes of the membership | 3,343 | 598 and 506 | 0 |
| 20369e6a | 770102 | 11, with disk errors | 5,051 | 297 and 389 | 0 |
| 20369e6a | 770104 | 38 | 3,931 | 229 and 286 | 12 reports, all from the checker |

The checker took a group's `basketCount` for exact, and ignored its documented `basketCountBounds`. With that corrected, the third history has no violation. Nobody has reviewed that correction.
The checker found all 28 errors that were planted in the first history.

Time lapses with pauses and restarts passed for 400 days on f5c99b9b (seed 8317), and for 60 days on 21c82f3e (seed 770103).

## Upgrade from 0.5.0

A cluster upgraded node by node under load, rolled back, upgraded again and finalized, on fa7d1129, 4d84d1d2 and 55d77104. About 1,000 answers of each run equalled a model.
So did 1,819 with empty disks, kills and partitions. A run with dropped records had no wrong count in 2,412 answers, but one timeout, because its script advanced the monotonic clock during a query.

## Scripts of earlier faults

On 21c82f3e, 209 of 240 scripts passed, at 14 at a time on 13 cores. Those of memory and scale were not in this run. The other 31:

| Scripts | Reason |
|---|---|
| 13 | Open bugs in the [known issues](../../docs/known-issues.md) |
| 8 | They [fail on 0.5.0](fault-check.md) too |
| 6 | They need an earlier release, which the run lacked. `upgrade_ignores_window_of_late_site` passed with 0.4.0; the others were not run. |
| `coordinator_backup_after_disk_loss_is_empty` | It waits for the former message, and passes with the new one |
| `retired_site_purges_by_former_window` | The retired site now refuses its setup's writes. `ConfirmedSettingsTest` has the scenario. |
| `lone_surrogate_blocks_queries`, `corrupt_attachment_fails_saved_result` | Queries timed out after 5 and 8 s. Both then passed twice on less loaded cores. The load is the likely cause, but that is not shown. |

## Fixes that no independent test has seen

The third round of the feed (L770 to O775), the last fixes of the memory account (O790 to O792), L800, and the second versions of W664 and W668. O711, O716 and O719 were only read.

`FollowModelTest` is weaker than its first version in one respect: it lets any late file be rejected, also one that should be done. Only `FeedOrderTest` forbids that.
