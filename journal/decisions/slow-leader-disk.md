# A leader with a slow disk hands over

## Problem

With syncs of 6 s at the leader, first answers took 6 to 12 s beside two healthy followers (C58). Ratis commits only what the leader has
synced, and the check for a stalled disk saw progress every 6 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Lower the limit for a stalled disk, and leave the group | A slow disk still holds a good copy. The coordinator would also rejoin and leave in a loop. |
| Time the leader's appends | An idle leader has none, and a slow network or follower looks the same |
| Hand over above a fixed duration | Three disks on one busy storage system would pass the leadership around |
| Every coordinator times a test sync each second, and the leader compares (chosen) | Costs a follower one sync of 4 KiB a second |

The leader yields after 3 s in which its sync takes at least 1 s and four times the follower's. A running sync counts with its age. No
threshold affects safety.

The older rule hands over to a follower that reaches more sites, and would hand back. One order now covers both: a tenth of the sites outweighs a slow disk,
which outweighs fewer sites. Both followers qualify at the same moment, so a decision restarts the delays of both.

With syncs of 6 s at the former leader, the last ten first answers of a run of 60 s took 20 to 60 ms.

The simulation's Raft model reports a duration and runs the real policy, but delays no write.
