# Coordinator recovery from an old or empty disk

## Problem

Raft assumes that a disk never goes back in time. Suppose A and B commit an entry while C lags, and B
restarts from an older disk while A is cut off. B and C elect a leader without the entry, and a
published cut or a membership change is lost. B can also vote twice in one term. No coordinator can
tell an old disk from a current one, so every start has to be treated as that case.

## Options

| Option | Verdict |
|---|---|
| Ratis alone: it ignores votes from empty logs | Covers an empty disk, not an old one |
| Rejoin as a listener through a configuration change | Needs a leader, so it cannot restart all three |
| Ask both peers for their term and last entry (a *fence*) before any Raft message | Safe, and one rule covers the first start and a restart of all three. With one coordinator dead, no other can restart. |
| The same, but go on with one peer after a timeout and rely on `possiblyStale` | Sites restore the cut, but not a membership change or the catalog. Rejected: it loses confirmed data by default. |
| The fence, and promises between two survivors (chosen) | Safe, and allows restarts in turn beside a dead coordinator |

Only the last option was built; the others were rejected by argument.

When A is dead, B promises C to exchange Raft messages with C only. C has then seen everything that B
acknowledges, and can supply B's fence alone. The promise records B's position, because B may hold an
entry from A that C never received. It lives only in C's memory, where it cannot be outdated.

The cost: B, bound to C, cannot form a majority with a returning A if C dies first. A killed A must
recover from both peers anyway, so a refused connection leads to a promise after 3 polls (0.3 s).
A silent A may come back with its memory, so silence needs 15 polls (30 s).

If two coordinators stop together and one returns, the cluster waits for the third, where plain Raft
would continue. That state cannot be told from the loss above.

`possiblyStale` is the second line. An entry disappears only if both of its holders lose it before
either has caught up, and every majority includes one of them. A leader is therefore possibly stale
unless both it and a voter have applied, since their start, an entry from a leader that was not, or
have [proved their disks current](uncertain-sites.md).

Restarts in turn beside a *silent* coordinator deadlocked at first. B recovered from C at once and was
ready, but needed its own 30 s to find A dead before it took C's promise. C's restart in that time
waited for A for ever. B now adopts C's verdict, and is ready only when it holds the promise.

## Transport

The gate must see every vote and append, and Ratis' gRPC transport was not the simplest place for
that. `RaftTransport` implements Ratis' RPC interface on the node port. It saves a port, a second TLS
configuration and the gRPC module, and lets tests cut links.

## Detecting a dead leader

Ratis sleeps for a whole timeout between checks and sends a heartbeat every half timeout. With 0.7 to
1 s, it took up to 2 s to notice a dead leader, yet a pause of 0.35 s could depose a live one. Its
heartbeats also wait behind entries, so a 3 MB catalog at 10 Mbit/s caused 26 elections.

The 100 ms peer polls have their own connections, so they now restart the follower's timer and trigger
Ratis' heartbeats. Followers that both miss the leader for 1.1 s start the election themselves. Ratis'
own timeout rose to 1.4 to 1.7 s, so that it does not compete.

Three real coordinators with tiny data, one run on a busy machine:

| Leader stopped with SIGSTOP | Ratis' timer alone | With the polls |
|---|---|---|
| Elections after ten pauses of 0.8 s | 3 | 0 |
| Until a follower leads: median and range of eight | 0.98 s (0.80 to 1.33) | 1.21 s (1.16 to 1.29) |

The guess that failover would also get faster was wrong: tolerating pauses costs 0.2 s in the median.

The new heartbeats alone still lost the leader when large entries were sent without flow control: they filled the
link's queue in front of the polls. They are bulk messages now. Documents are also split into entries
of 128 KiB, because publications would otherwise wait for the whole transfer.

The polls carry each coordinator's number of reachable sites. A leader that merely stepped down when it
lost its sites could be elected again, and would also step down when the sites are really off. It
transfers leadership to a follower that reaches more instead.

## What Ratis 3.3.0 did not do as assumed

`RatisContractTest` checks most of these against a bare server.

| Assumption | Finding | Change |
|---|---|---|
| A linearizable read confirms leadership | From the source: `ReadIndexHeartbeats` sends no heartbeat once the commit index has been acknowledged | Every publication is a log entry, also an empty one |
| The step-down wait can be 0 | It is also the JVM pause threshold. The leader stepped down every 300 ms. | 1 s |
| Refreshing a follower's response time only keeps the leader up | From the source: heartbeats are timed by the same field | Refresh it only while an append is in flight |
| A log that is truncated at a corrupt entry can be extended | Not if it ends before the snapshot: "gap between entries 1024 and 977", for ever | Delete the segments and start from the snapshot |
| The leader notices that a follower's log has shrunk | From the source: only when it has a new entry to send | Log an empty entry for a follower that has not caught up |
| A candidate that cannot persist its term tries again | It stays a candidate for ever | Restart a server that is a candidate for 4 s without requesting a vote |
| One intact disk elects a leader | From the source: votes from empty logs are ignored | Clear that field of the vote; the fence covers the case |

## Measurements

`CoordinatorGroupTest` prints the time until every client has completed two further requests. Real
processes, one run, 32 cores at a load average near 40:

| Fault | Time | Mechanism |
|---|---|---|
| Leader killed | 1.0 s | Election as soon as both followers find its port closed |
| Leader paused | 3.5 s | Ratis' timer alone, and the client's own detection of the pause |

`PublishBenchmark`, all coordinators in one process on one disk (`fdatasync` about 0.26 ms), load
average near 30, p50 / p99 in ms:

| Sites | Changed | 1 coordinator | 3 of 3 | 2 of 3 |
|---|---|---|---|---|
| 600 | 0 | 0.14 / 0.66 | 3.2 / 16 | 3.8 / 16 |
| 600 | 10 | 0.79 / 2.2 | 2.6 / 6.1 | 3.5 / 13 |
| 600 | 600 | 1.2 / 2.8 | 3.4 / 12 | 3.6 / 16 |
| 6,000 | 0 | 0.27 / 3.5 | 4.2 / 13 | not measured |
| 6,000 | 10 | 2.8 / 11 | 3.6 / 14 | not measured |

The lower limit is one sync and one round trip, under 1 ms here. The rest was not profiled: it is
small beside a wide-area round trip of 30 to 120 ms, and concurrent answers share one entry.

## Failover within two seconds

Three real coordinators and one site, six clients that write and query, a shared machine at a load average of 30 to 60. The leader is stopped with SIGSTOP.

| | Until a follower leads | Until its first exact answer | Elections |
|---|---|---|---|
| Before, 6 pauses | 1.20 to 1.26 s | 1.25 to 3.81 s | 6 |
| With the delayed rejection, 14 pauses | 1.14 to 1.27 s | 1.17 to 1.54 s | 14, and none in 20 s without a pause |

Detection needed no change. The outlier followed a resumed leader that logged "Failed to step down" and knew no leader for 5 s, twice in six pauses. Ratis
steps down under the server's lock and waits for its appenders, and an appender that has just been rejected waits for that lock. The transport now holds a rejection
back for 200 ms, in which the step-down interrupts the appender. Dropping rejections would leave a follower with a higher term stuck.

The Java client needed about 3 s to give up a request without heartbeats at a frozen leader. While its health check is pending, it now asks a peer who leads.

## TLS handshakes

1,200 clients connect to the last coordinator as it starts, on four cores of the busy machine. The delay of the first election, as the fault's script measures it:

| Change, each added to the last | Delay in each run |
|---|---|
| None | 7.0 s |
| Handshakes on their own threads, and Raft's on two others, chosen by an ALPN hint | 3.1, 2.1 s |
| The sites' handshakes at niceness 5 | 2.0, 1.5, 0.8, 3.3 s |
| The node port opens after the services listen | 1.4, 2.2, 1.0, 1.4, 2.2 s |

The last two steps are within the noise. Much of the rest is the script: its event loop performs the clients' handshakes before it reads the log. By the log's own
timestamps, the last three runs were delayed by 1.0, 0.3 and 0.8 s. The source address cannot mark Raft's connections, because hosts may run both roles.

## A download from a frozen leader

One query of a cluster run took 26.5 s, until the pause ended. The first guess was that the client did not notice the freeze, but it did. An
unsaved result exists only on its coordinator, and the peers kept redirecting there, because the kernel of a frozen process accepts their test
connection. They now answer `RESULT_EXPIRED` for a coordinator that no longer leads and has failed its last poll, which takes 2 s. Every client
then repeats its query, as after a crash.

## Abandoned histories

The fence orders logs by term, which assumes that no term was led twice. That fails once a majority of the disks has been emptied or restored. A former disk that
returned later [overwrote both current ones](../bugs/coordinators/l80-abandoned-raft-history.md).

| Option | Verdict |
|---|---|
| Start a new history at a term from the clock | A wrong clock undoes it |
| A random id in a file, drawn at an empty start | Misses restored disks, which keep their id, and the disks of earlier releases |
| Compare the whole logs | Uncommitted entries differ in a healthy group too. Beside one old disk, that could discard the only copy of an entry. |
| Compare the committed leadership ids | Built first, and failed the test with restored disks: a leader does not always log its id |
| Compare an id for each committed term (chosen) | Two logs of one history never conflict |

A term's id is the random client id that Ratis stores in each entry of its leader, so the logs of earlier releases have one too. Snapshots keep the last 1,024. Ratis stores no commit index
here. But every release logs a change only once the previous one is committed, so a start reads the log up to its last change but one. Two prefixes conflict if their ids differ in a term
that both cover, if their first membership events differ, or if the later term has the lower index.

A conflicting peer supplies no fence, so a recovering coordinator exchanges no Raft message. It renames its log if both peers conflict with it and not with each other, or if the
holder of its promise does. Those are the peers that could supply its fence, so this is as safe as a start with an empty disk. Otherwise it waits for the operator.

| Limit | Reason |
|---|---|
| Two former disks that return at a restart of all three outvote the current one | The three disks equal those after one former disk has returned. The marks reveal the loss, and the renamed log stays. |
| After restored disks, a former one is not recognized if it shares no covered term with them, or if its only later entry is the configuration that starts a term | Its prefix then equals that of a peer of the same history. Raft decides by the terms, and the marks reveal a loss. |
