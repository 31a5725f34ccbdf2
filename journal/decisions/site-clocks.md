# Dating and expiring batches with wrong clocks

## Problem

An undated batch got the latest day of all known clocks, because an early date deletes it. A coordinator that was ten
years ahead therefore kept batches for ten years. A site that was off over a holiday also stopped expiring until an
administrator confirmed its clock, and asked again after a failover.

## The date of a batch

The rejected rules were refuted by reasoning; `AutomaticWindowTest` has the cases.

| Rule | Failure |
|---|---|
| The latest clock | Any clock that is ahead |
| The primary's clock | That clock is wrong |
| The median of the primary's clock, its last trusted reading and the coordinator's | A primary with an empty log trusts its wrong clock, and votes twice |
| The median of the primary's, the replica's and the coordinator's | Both machines of a site start in 1970 after a power cut, and their batches expire when the clocks are corrected |
| That median, unless the coordinator's clock differs by a day and is nearer to the trusted reading (chosen) | Needs two wrong clocks, or one while no coordinator has been heard and no reading is stored |

The replica's clock travels in each replication reply, and a write needs the replica anyway.

Only one clock has to be wrong at a time for the median to see two: the coordinator's reading is up to 5 s old, or older
without a leader. Seed 7500030 of `MembershipFaultsTest` corrected the coordinator's clock as the primary's went wrong, and a batch came
0.2 s later.

| Remedy | Verdict |
|---|---|
| Let the injector wait a heartbeat between two wrong clocks | Changes the test; a partition keeps a reading stale for any time |
| Compare the primary's clock as it was when the coordinator's reading arrived | Fails in the mirrored order: the primary is corrected, and then the replica goes wrong |
| If no two clocks agree within a day, take the one nearest to the trusted reading (chosen) | Two wrong readings still win if they are within a day of each other |

## Expiry after a shutdown

"Trust the clock whenever the coordinator agrees" deletes the window when both take a wrong time from one source, or
run on one machine. Two limits remain:

- A jump against the monotonic clock needs a confirmation. It is stored, so a restart does not turn it into a shutdown.
- A gap across a restart is accepted for at most 31 days, which bounds what a shared wrong clock can expire.

The primary sends its trusted reading to the replica, so a confirmation survives a failover. The reverse direction is
unsafe: a new replica trusts the time of the last record, which may follow the jump.
