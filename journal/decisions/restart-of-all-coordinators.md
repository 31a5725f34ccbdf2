# A restart of all coordinators

## The problem

With 600 real sites and nearly full disks, 0.5.0 elected a leader 10 s after all three were killed, and restored its tiers of 33,000, 1.6M and 11M itemsets 10, 14 and 63 s later. Nine queries timed out.
The target is an exact answer 2 s after the election, and a larger tier within twice the time to read its checkpoint.

## Where the time went

| Part | Cause | Evidence |
|---|---|---|
| Kill to election, 8 to 10 s | The slowest process's start. The election follows it within about a second. | With 64 real sites the processes served after 4 to 7 s, and the leader led 0.9 s after the last. The heap is touched in advance, which [prevents long pauses](speculation.md). |
| Election to the first tier, 3.6 to 6.2 s | Nothing was read before the election. Then every header of the log was applied on the event loop, with three system calls each. | 384,000 headers took 2.8 to 4.2 s by themselves |
| The same | The new leader asks its peers for their logs, and that TLS handshake queued behind those of 1,200 site copies. A former follower then fetched all that it lacked: 1 GB is 20 s. | By reading |
| Each tier, 1 to 50 s | The replies since its checkpoint. The next checkpoint waited 50 times the duration of the last, which on busy cores is minutes, and a new leader wrote none for a minute. | With multiplied sites, 76% of the workers' time was in adding replies |
| Until the largest tier had loaded | No tier could grow, and after a power loss no site was probed | `CoordinatorRestartTest` |

A stage `refreshing` that named a slow site looked like a late reconnection. It ended exactly when the query's tier was restored; sites retry within a second.

## The limit

A restart needs the plan, the checkpoint and the later replies. For 6.9M itemsets of 64 real sites those took 1.9 to 2.5 s, 0.5 to 1.2 s for 38 MB, and 0.14 to 1.4 s for 26 MB; the slowest was at the leader, beside its queries. The plan is built by one thread.

## Changes

| Change | Its own gain | Cost |
|---|---|---|
| Load from the start of the process. A copy that turns out to be divergent, far behind or corrupt loads again. | The time until the election: 1.1 to 2.7 s in the run below | A follower that was down for long loads once in vain |
| Scan the segments backward and in parallel, and apply only what no checkpoint supersedes | 384,000 headers: 4.17, 4.16 and 2.77 s before, 1.24, 1.21 and 0.72 s after, alternately on three cores of a shared machine | None known |
| A checkpoint when the backlog has ten times its size, whatever the pause; also after a change of the sums that is no reply | Simulation with slow workers: a restart reads 19% of the log instead of 73% | At most a tenth more bytes in the log. At 150 commits a second, a deep checkpoint about every 30 s instead of 75 to 100; computed. |
| Restore the sites' positions from the headers, and let each loaded tier grow | Simulation: an answer while the other tier loads, against none in 20 s | A query that needs a new tier still waits for all |
| The former leader has 1.5 s to win, because its log is the longest | Not measured; it avoids the fetch | 1.5 s if it cannot win |
| Priority for all TLS handshakes among coordinators | Not measured | None |
| A lagging follower counts as current by its last fetch | Simulation: it has its tier within 1 s of its election. Without the change it has not, because it waits 2 s for the frozen leader. | After minutes of lag it asks the sites for those minutes, instead of fetching them |

The backlog's ratio was first 4, on the guess of a deep checkpoint of 150 MB. With 38 MB the leader would have encoded one every 11 s.

With 64 real sites on 14 machines, one run each, from the kill to the exact answer. The second run had the first, third (with the ratio 4), fourth, fifth and last change, and other changes to sites and leader.

| Threshold | 0.5.0 | After |
|---|---|---|
| The election | 8.0 s | 5 to 6 s; the processes started sooner, for no known reason |
| Election to the tiers of 0.05%, 0.005% and 0.002% | 4.3, 6.3 and 8.4 s | 0.8, 1.3 and 4.1 s |
| Exact at those thresholds | 14.5, 17 and 22 s | 7.0, 9.3 and 12.7 s |

At 600 real sites, one restarted follower read 474,000 headers in 1.6 s. Its tier of 6.7M itemsets took 1.9 s for the plan, 1.8 s for a checkpoint of 62 MB and 5.7 s for 314 MB of replies, while it also copied the log.
That is 2.5 times the plan and the checkpoint, so a backlog of five times the checkpoint already misses the target. Replies replayed at 55 MB/s there, not the 100 on which the ratio of ten was chosen.

With three coordinators, the sites and the analysts all on three cores, the restart took 37 s and queries timed out. The former leader started last and lost its 1.5 s, and loaded tiers waited 5 s for their takeover, for no known reason. No recounted row was wrong.

## Not done

| Option | Why not |
|---|---|
| Followers write local checkpoints | It spares the link and the leader, but the former leader, which has the longest log, would have none |
| Start at the checkpoint and ask the sites for the rest | Replies replay at 55 MB/s or more, and the slowest uplink has 0.25 MB/s |
| Read the checkpoint while the plan is built | The sums need the plan's size, which is not stored. It would save about a second of the deep tier. |
| An index of the last checkpoints | A new format, and forecasts need the scan anyway |
| A cache of compiled code | A cold leader still spends 1 to 2 s in probing and answering. No trial was made. |
