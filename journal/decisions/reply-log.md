# The reply log, and followers that keep every tier

## The problem

Release 0.2.0 stored each reply as a file, on three machines, in a replicated key store. At 600 sites:

| Symptom | Cause |
|---|---|
| The loop spent 40 to 84% in `VectorCompactor.selectVectors`, and 0.97 cores without any write | Twice a second it looked up every key of every vector in a `TreeSet` of strings |
| 248,000 files and 14 GB after 20 minutes | One thread merged a vector every 32 commits, at 1 s for the deep tier. It fell behind from about 26 commits a second. |
| A failover took 38 s, and the sites sent 1.7 GB again | Followers only copied files. The successor read them all, and forecasts were not restored. |

## The limits

A commit brings 5.5 + 41 + 92 KB for three tiers: 21 MB/s at 150 commits a second, and 83 MB/s at 600. The vectors and
forecasts of 600 sites are about L = 7 GB, and the disk budget is 12 GB. A reply can be deleted only after its vector was
written again, so a log that holds L + G rewrites L bytes for every G bytes of replies. G = L/2 gives 10.5 GB, three bytes
written for each one received (63 MB/s at 150 commits a second), and about 3.6 merges a second in each tier. With 1 s a deep
merge, that is more CPU than applying the replies (1.3 cores). No layout within 12 GB avoids it; it can only be moved.

## Options

These were compared on paper. Only the chosen one was built.

| Option | Verdict |
|---|---|
| One log, equal byte for byte on all three, cleaned from its start | Chosen. An empty disk needs no second protocol, a record's address is its offset everywhere, and any coordinator can read any vector. |
| A logical log, and a base file for each tier and site that each coordinator merges itself | A third of the network traffic, but three times the merges, 4,200 files, and a snapshot transfer for empty disks |
| Merging only the deltas, as in a levelled LSM tree | Fewer bytes rewritten, but the base vectors then pin every segment, so deletion can no longer be a prefix |
| Asking the site for its whole vector instead of merging | 8 MB over a 2 Mbit/s link |
| The replies as Raft entries | Publications would wait behind 80 MB/s |
| Followers running `TierCounts` | It is keyed by the leader's `Site` objects. Followers instead call the same `CountSums` methods, which commute, so they need no queue. |

## Decisions

**Pace, not threshold.** The first design cleaned when the log passed 1.5 L. Working through the first cycle refuted it: after a
build all base vectors are contiguous, so rewriting them frees nothing until the last one is done. At 21 MB/s the log would overshoot
by about 5 GB, and the vectors would stay bunched in every later cycle. Now each byte of a refresh pays for rewritten bytes from
the start. The threshold remains for the garbage of evicted tiers. The ratio was first fixed at 2. The full-scale store of 0.2.0
had 8.0 GB right after count-ahead, which with slack would have passed 12 GB, so it is now 3, for half as many merges again.
A ratio that follows L, from 1 to 3, was tried. It saves merges only where they are cheap anyway, and was dropped.

**Followers merge.** They have the same records at the same offsets, so the request is a list of offsets. A follower merges the prefix
that it has copied. It checks the segments' epochs before and after: a new leader could have replaced those offsets with other valid
records. If no follower answers, the leader merges.

**Manifests instead of a record for each kind of change.** A fork, a set of sites, a retirement, a reset and a borrowed vector all log
the tier's contributions. A follower subtracts and adds the vectors that differ, and starts a new tier as a copy of the one that has most
of them in common. The same rule repairs any gap, so a full disk or a corrupt segment needs no other mechanism. It relies on a
report being a function of site, plan version and position.

**A restart is a follower that starts late.** It scans only headers, and then takes the last checkpoint and the later replies. If those fail
it adds up the vectors, and leaves out the sites whose vectors fail. Each fallback is tried once, so nothing loops.

**A new leader fetches before it writes.** Raft may elect the coordinator with the shorter reply log, and followers discard what their
leader lacks. A copy that was current within 5 s waits for one peer only, because the other one is usually the frozen leader.

**Deletion waits for the copy.** A follower that deleted a prefix on seeing the leader's list could lose a vector whose merged
replacement it had not fetched yet. It deletes only after it has reached the end of the list that showed the deletion.

## Failures and wrong guesses

- Segments of 64 MiB with four of slack let a tiny cluster's log grow by 3 MB a year towards 128 MiB, which `SiteAgeTest` caught. A
  floor relative to L would make a small, busy cluster merge all the time. A segment now holds 30 s of records or 1/128 of the log.
- The cleaner's flush replaced the future that answers with absent sites wait for, so each round would have delayed them. Found by reading.
- Refreshes were first throttled whenever the log exceeded 1.7 L. In a real run an evicted tier of 7.8M itemsets kept it there for 75 s,
  and a tier in construction makes L look small. Only unpaid refresh bytes throttle now.
- A simulation seed gave negative upper bounds, and a double-counted forecast was the guess. No vector was negative. The workload had asked
  a restarted coordinator for a result from before the loss of its disk.
- With the tiers ready 0.16 s after the election, the slowest query still took 3.35 s. The client timed out at the frozen leader after
  1.5 s, a follower redirected it there again just before the election ended, and it waited another 1.5 s. It now avoids that node for 1 s.

## Measurements

These runs used multiplied sites on one machine of 32 cores whose load from other jobs was 40 to 90, so times are upper
bounds. They had 150 clones of 2 real sites with 2M baskets each, TLS and emulated links, and three coordinators limited to 4
processors and 4 GB. The tiers had 47,000, 1.4M and 3.9M itemsets, and one site was off. There was one run of each, with a ratio
of 2, and none of 0.2.0 at this size.

| Run | Result |
|---|---|
| 100 commits a second for 150 s, the leader merging | Leader 2.3 cores, followers 0.6 and 0.7. The log moved between 1.3 and 1.8 GB in 20 to 27 files. |
| The same for 30 and 40 s, the followers merging | Leader 1.9 and 1.6 cores with twice the analysts, followers 1.1 to 1.6. Other changes of the leader lie between the two builds. |
| 300 commits a second for 70 s | 1.9 to 2.1 GB in up to 35 files. The real sites were the bottleneck. |
| Election to all tiers in service, leader frozen under load | 0.16, 0.04 and 0.11 s. No tier was built again. |
| The same, leader killed 1 s after its successor had become ready from an empty disk | 0.2 s for three tiers, and 1.7 s for the deepest |
| Election to all tiers after a restart of all three | 2.7 and 3.9 s |
| Start with an empty disk to ready, for a log of about 1.5 GB | 14 to 17 s, against 7 to 9 s with its own or an old disk |
| 240 s at 100 commits a second: a follower paused, killed and given an old disk; all three disks emptied in turn, each after readiness; the leader frozen | 590 queries, none failed, p99 2.0 s, slowest 2.4 s. 0 of 4,775 recounted rows were wrong. |

A follower's profile showed 11% in growing the merge's dense array for each growth step in a vector, so it now has headroom.

## At full scale

The local runs hid three faults. With 600 multiplied sites on separate machines (9M itemsets, 150 commits a second, ratio 2),
the first failover took 109 s to its first tier, 64% of the queries timed out, and the log reached 18 GB.

| Finding | Change | Result |
|---|---|---|
| The elected follower lagged by gigabytes, mostly of rewritten vectors, and fetched them at 41 MB/s before it served | Rewrites wait while a follower lags; the next fetch overlaps the write; a recent copy that is far behind asks the sites instead; the standby sums outrank merges | Followers mostly within 30 MB; one was 1.5 GB behind in an expiry, whose replies came faster than the link. Tiers in service after 0.19, 0.61, 0.16 and 0.22 s. |
| Nothing was deleted for a whole cycle. A forked tier's vectors all begin with their parent's chunks, at the start of the log. | Any unused segment before the checkpoints is deleted, and vectors are rewritten in the order of their largest chunk | Deletion is steady, except that deltas go only when their vectors have all been merged: drops of 5 GB remain. |
| Pausing large tiers' refreshes at 1.9 L gave a p99 of 21.9 s, and the cleaner still did not catch up | Refreshes pause only when the disk would fill | p99 2.4 and 3.0 s, with 13 to 19 GB |
| An independent check found a wrong exact answer. A follower started a tier as a copy of a resembling one, and subtracted a report of a version outside the new chain under the wrong plan. | Such a change fails, and the sums are computed from the vectors | `StandbyFaultsTest` |

The limits above left out the network, which is the real one. The first guess was the leader's link, 1 Gbit/s shared by two followers, and
relaying through one follower was designed. Plain TCP then gave 61 MB/s to one peer, 64 and 57 MB/s to two at once, and 62 MB/s over two
connections to one. The limit is per pair, so relaying would gain nothing. The log reaches 47 MB/s of it, of which replies take 22. The ratio is thus near 1
whatever is configured, and the log levels near 2 L. The target of 12 GB is missed at this rate, and no run showed it at a lower one.

With the tiers ready, the p99 around a frozen leader is still 5.2 to 5.7 s: the client's 1.5 s timeout, and then up to 2.1 s of answering and
1.5 s of refreshing at the successor. Cold code there is a guess.

## The real day, and parts by site group

With 600 real sites the log grew from 7.5 to 25 GB in ten minutes, with one small drop. There were four causes.

| Cause | Evidence |
|---|---|
| Every segment had replies of all sites, so none could go before all 600 had been merged | The first drop came after 8 minutes |
| A cycle was slow: one merge at a time on each follower until 2 L, at about 1 s for a deep vector | The followers' background threads took 0.3 to 0.9 cores for four minutes, and then 1.4 |
| Nothing after a tier's last checkpoint could be deleted | The deep checkpoint takes 8 core-seconds, and the next waits 50 times its duration |
| A new leader began the cycle again | By reading |

The leader's 11% in `ReplySum` was attributed to the cleaner, wrongly. The stacks are on the workers and come from decoding absent sites' vectors. The
cleaner uses the background threads, and those of the followers.

### The limit

Refreshes bring r = 21 MB/s. The vectors are V = 6.6 GB once a fork no longer shares its parent's records, and forecasts and checkpoints 1.5 GB. Partly filled
files and the group in progress take about 0.5 GB, which leaves G = 3.3 GB of 12 for unmerged replies. A pair of coordinators carries 60 MB/s.

| Design | Period of a vector | Rewritten | Link | Verdict |
|---|---|---|---|---|
| Delete in log order: G = rT | 157 s | 42 MB/s, 3.8 deep merges a second | 63 MB/s | The old design. It cannot reach 12 GB on this network. |
| Delete each reply when it is merged: G = rT/2 | 314 s | 21 MB/s, 1.9 deep merges a second | 42 MB/s | The limit for whole vectors |
| The same with a period for each tier, proportional to the root of size over rate | | 6% less | | Not worth a second schedule |
| Merge only the differences every 72 s, and the base once a day | 72 s | 32 MB/s, 8 merges a second | 53 MB/s | Worse on every count |

All four were computed, not built. Merging only the differences was the favourite, and fails on entropy. A deep count changes by a Poisson variable with a mean of about 0.012 a
refresh, so 16 refreshes of 92 KB merge to about 0.8 MB and a day's to 2.4 MB, a third of the base. Such a sum also has a number for most itemsets, so it costs nearly as much CPU as the base.

There were three ways to delete a reply when it is merged.

| Way | Verdict |
|---|---|
| Punch holes into the segments | The least code, but it needs a system call that not every file system has, and file sizes would no longer show the usage |
| Compact sealed segments locally, as Kafka does | At a threshold of one half it gains a factor of 1.5 instead of 2, and doubles the disk writes |
| One payload file for each group of sites and segment | Chosen. Offsets, epochs and the order of headers stay as they were. It costs about 700 files, and 33 syncs a second instead of 12. |

Forecasts have parts of their own, or each cycle would copy 1.4 GB of them. A small log keeps its payloads in the main files.

### Decisions

**Payloads before headers.** A follower fetches a segment's parts first, so every header that it has is backed by its payload, and a copy is still described by a list of sizes.

**Checkpoints follow the cleaner.** One is written after every 8 groups, and replies stay until one includes them. That costs about 0.1 cores at low priority and 0.3 GB, both computed. The first
version let the cleaner delete those replies, on the estimate that adding up the vectors costs about as much as replaying. That was wrong by a factor of four: see the measurements.

**Followers delete after their sums.** Deletion used to trail the end of the log by minutes. Now it trails by seconds, and a follower that was still adding up vectors would have lost sites.

**Refilling is no rewind.** Followers delete at different moments, so after a failover one may fetch a part that it had already deleted. That used to restart its sums, and a new leader would have waited
for 200 MB of obsolete replies.

**A round visits one group.** The cleaner remembers each group's records and the end of the log at that time. A site's later vector refers only to those and to newer ones.

### Measurements

`ReplyLogSizeTest` has 200 distinct sites. Its merges take no time and its network has no limit, so the old cleaner levels there too. Both wrote 11.1 MB in 20 rounds of commits.

| Stored bytes over those after the build | Old | New |
|---|---|---|
| The leader's peak in the first cycle, sampled every 4 s | 2.19 | 1.46 |
| The peak of any coordinator at the second expiry | 1.95 | 1.97 |
| The highest after that | 1.61 | 1.51 |

Headers are a third of that test's replies, against 0.3% at full scale, and they still go in log order. The followers' peak comes from merges that outrun their sums.

The test near a full disk failed three times, each time with refused writes and lost vectors. The thresholds ignored the disk's reserve. A backoff meant for a log that cannot shrink also ended the pause
under steady load. And open long polls deliver one more refresh each, for which segments of 8 KB left no room; at full scale they are 83 MB of a margin of 1 GB.

**At full scale the level is not shown.** With 600 multiplied sites on separate machines the log had 9.7 GB after count-ahead, 12.0 GB after 90 s of `day`, 13.4 GB after an expiry and 13.9 GB
34 s later. Clones have 2 GB more live bytes than the real sites had, and the computed level for them is 13.5 GB.

Six runs on one machine, with 6 cores for each coordinator, restarted all three between runs. They were meant to add up to ten minutes of cleaning, and instead found the fault of the first
version. In five runs the deep tier had no usable checkpoint and took 2 to 3.5 minutes, against 3 s in the one that had it. The cleaner waits for all tiers, so it hardly ran, and the log reached 23 GB.
In the one undisturbed run the followers merged with 1.8 cores each, and the log rose from 14.8 to 16.7 GB and fell to 15.1. The correction has been tested only in the simulation, where checkpoints are
so frequent that the first version passes too.

## The failover in the real day

The p99 was 22 s in that minute, against 10 s in the phases before it. The successor's profile, by second:

| From the power loss | What happened | Change |
|---|---|---|
| 0 to 1.3 s | The election | |
| To 2.1 s | Idle workers, until the tiers were restored. The path had two syncs of the reply log and a call to the peer. | No syncs |
| To 12 s | The workers got 2.1 cores, and spent 8.5 of these 20 core-seconds on the vectors of absent sites. No result was written in the first 7 s. | Followers decode them in advance |
| At 4 s | The cleaner's first sweep took 120 ms of the loop | One group at a time |
| At 6 s | Copies that lacked a plan asked for it, which took 0.3 s of the loop. The new leader did not know which copy had been answering. | The log names it |
| 8 to 30 s | A checkpoint of the deep sums took 0.2 to 0.6 cores | None in the first minute |
| To 30 s | The Java threads got 3.6 cores, against 4.5 at the first leader. Compilation of the leader's code is the guess for the rest. | |

With multiplied sites the tiers were restored 0.19 to 0.28 s after the election, with and without the followers' decoding, and the p99 around a frozen leader stayed at 4.9 to 5.7 s. That change thus has no
measured gain; the runs with it were disturbed by the restarts. The slowest queries spend about 2 s until the client leaves the frozen leader, 0.8 s probing and 1.1 to 1.9 s answering. The last is
the same for thresholds of 0.005% and 0.077%, so it is not the absent sites' bounds. Its cause is not known.

## Forecasts after a restart

A forecast is in the memory of the copy that computed it. A heartbeat now says when a copy lost its state, and the forecast's record names its holders. Listing the held forecasts in the heartbeat
was the alternative. It races with the reply, and clones of one real site would have evicted each other's.

`newLeaderAppliesTheForecastsOfItsPredecessor` failed in 3 of 150 seeds. A site had declined because its window was shorter than 20 times its oldest day, and only a new leader asked again.
A new store would thus have had no forecast for its first expiry. A decline now names the size at which to ask again.

## The level with forecasts of four bits

Uncompressed forecasts are 5.4 MB for a site's two large tiers, or 3.2 GB, beside 7.4 GB of the clones' vectors. A used forecast stays until its vector is merged, and the next one was fetched at once.

**The next forecast now waits for that merge,** unless the cleaner has been idle for 30 s or the log has no parts. That spreads 3.2 GB of downloads over a cycle, instead of adding them to the minute after the expiry.
A second expiry within that cycle has no forecast at some sites, and is only slower.

| In the simulation, deterministic | Before | After |
|---|---|---|
| The leader's forecast bytes after an expiry, over those before: 50 sites | 1.40 | 1.00 |
| The peak of any coordinator's disk at the first expiry, over the initial bytes: 200 sites | 1.95 | 1.79 |

**The target of 12 GB cannot be met with these sizes at 150 commits a second.** The live bytes are 10.6 GB, a cycle at the ratio 1.5 takes about 290 s, and 24 MB/s of refreshes leave 3.5 GB on average: 14 GB, computed.
The 1.4 GB that the target leaves would need 66 MB/s of rewritten vectors, which the link between two coordinators does not carry. Compressing the stored forecasts would save about 1.7 GB, and cost the leader about 3 ms for each at the expiry.

| Also considered | Verdict |
|---|---|
| Merge only the tail every 24 commits, and the base daily | Computed: 20% fewer rewritten bytes at the same level |
| Keep the base's excesses, 42% of its bytes, in a record that is rewritten only daily | Computed: 25% fewer. It needs a vector of two kinds of records. |
| Write the entropy codes backward, in the same pass as the states | Built, with equal bytes. A real deep vector took 397 ms against 423 in one comparison and 336 against 288 in another, so it was dropped. |
| A merge of sorted excesses without branches | Built. Adding took 546 ms against 490, because each step then waits for the previous one's loads. Dropped. |

A merge of one real deep vector with 79 replies takes 0.63 s of CPU since the byte gaps, and allocates 1.1 GB. An encoder that takes its input in parts would remove most of that allocation.

## The level with compressed forecasts

Compression takes the forecasts from 3.5 to about 2.2 GB. The peak of a multiplied day of 180 s fell from 16.2 to 15.2 GB, and to 14.5 GB once the followers deleted during an expiry. It ended at 13.2 GB before the leader's failure.

**12 GB remains out of reach at 150 commits a second.** The clones' live bytes are 10.1 GB, and the 1.9 GB left would need a cycle of about 160 s: 50 MB/s of rewritten vectors beside 24 MB/s of refreshes, on a link of 60 MB/s. Each
rewritten byte also costs the leader about 6 ns, as it is received, stored and sent twice, so the present 40 MB/s take 0.25 cores. Storing each vector on two of the three coordinators is the only design that I found which lowers both.

## What the level consists of

Multiplied sites ran at 150 commits a second, with an expiry every ten minutes. The files were summed every 5 s for three of those periods, and their frames were read twice.
**The log levels at 14 to 15 GB,** with a peak of 15.6 GB. It falls to 12.5 GB after each, presumably because the used forecasts then count as garbage and force a faster cycle.

| Content | GB |
|---|---|
| Deep vectors, of which excesses are 34 to 53% | 7.1 |
| The other tiers' vectors | 1.3 |
| Forecasts | 1.9 |
| Checkpoints and plans | 0.1 to 0.3 |
| Headers | 0.1 |
| Refreshes that wait for their merge: 26 MB/s for half a cycle of 290 s | 3.5 to 4.0 |
| The group that is being merged | Up to 0.3 |

The 32 groups' oldest files were spread evenly over one cycle, so nothing is deleted late. In the second real day each coordinator wrote about 53 MB/s, near the limit of their links: 22 of refreshes, 5 of forecasts and 23 of merged vectors.
Its cycle took about 400 s, judging by the forecasts' return, and it ended at 14,180 MiB.

**12 GB leaves 1 GB for refreshes, which needs 3.5 times the merges:** 110 MB/s on each link, and 0.5 more cores at the leader, computed. Nothing was changed.

| Option | Gain | Verdict |
|---|---|---|
| Encode merged vectors for size | Ten vectors of that log shrank by 3 to 10%, so about 0.8 GB | Encoding took 1.5 times as long and decoding twice, which queries with absent sites pay |
| A cycle for each tier, with files of its own | 7% of the refreshes, or 0.3 GB; computed from the real day's bytes | Too little for a new layout |
| Rewrite the excesses only daily | About 1.3 GB at equal cost; computed | Still a miss. It needs a vector of two records. |
| A higher `alpha` for deep tiers | About 2 GB if it halves the excesses; an estimate | The next step, together with the previous one. It shortens a launch's warning, so it needs a day's measurement. |

## At the limits: bursts and short disks

With 600 real sites, 0.5.0's log grew from 10 to 24 GB in 15 minutes of outages, launches and a large expiry. Replies came at 20 to 100 MB/s, the followers lagged by 1 GB, the cleaner waited for them, and
the pause never applied ([O750, O751](../bugs/coordinators/o750-o751-reply-log-on-a-full-disk.md)). The target was 1.4 L at any load, without a query that times out for it.

### The limit

A log that takes r bytes of refreshes and rewrites c bytes a second levels at L (1 + r / 2c), so 1.4 L needs c = 1.25 r. A pair of coordinators carries B = 47 MB/s of the log.

| Bound | Formula | Highest r at 1.4 L, computed |
|---|---|---|
| The link, if a follower fetches all merged vectors | r + c = B | 21 MB/s |
| The link, if it keeps those that it has merged | r + c / 2 = B | 29 MB/s |
| The followers' CPU, at 19 MB/s of merged vectors a core and 3 or 6 merges each | c = 1.25 r | 45 or 90 MB/s if a merge computes for half of its time, and half that on slow cores |

The day has 22 to 26 MB/s, a heavy launch 60, and an expiry of 14 of 90 days brings 6.8 GB at once. **So the two parts of the target conflict while queries use the deep tier.** Such a query needs every site's refresh.
Admitting the expiry's 6.8 GB only as the cleaner frees them takes (6.8 + 7) GB / B, about 5 minutes, against 1 to 2 without a limit. Longer intervals help little: a refresh of a fraction f of a site's baskets has about
2 √f times the bytes of its vector (that fits 0.8 MB for 16 commits, 2.4 MB for a day and 11 MB for 14 days), so four times the interval saves only half, and would make each deep query wait 8 s on average.

### Decisions

**Queries outrank the target size; the disk outranks queries.** `LogSpace` decides from the spare bytes alone. A deep tier that no query has used for 10 s pauses at the target size, or when a follower lags by 256 MiB.
A tier in use pauses only for the disk or the heap, the largest first. Bulk refreshes reserve 2 √f of their vector when they are requested.

**A pause needs an end.** It requires garbage, present or reserved, a cleaner that is not backing off, and a last write that succeeded. That replaces "only during a round, and not for 10 minutes after a failure".

**A follower keeps what it merges.** The leader names the sum in its request, the follower lists the ids that it holds, and the reply has only the frame's header in their place. Nodes of 0.5.0 ignore the fields.
Naming a sum by its length and CRC needed no plumbing, but two small vectors can collide.

| Change | Where | Peak over the initial bytes, without and with |
|---|---|---|
| The pause of an unused deep tier | Simulation: 50 sites, 240 ms between all nodes | 2.01, 1.58. Slack is a fifth of so small a log. |
| Kept sums | Simulation: 50 sites, deep tier in use, 20 kB/s to each follower for 25 kB/s written | 1.96 at the end of the run, 1.64 and falling. A follower receives 79% of the written bytes. |
| Six merges a follower instead of three, above the target size | Simulation: 200 sites, deep tier in use, 40 ms | 1.83, 1.51 |

These are deterministic runs of one seed, each with only that change removed. Kept sums and the further merges were not timed on real machines. They cost a follower 30 s of its unfetched merges on the heap, and up to three more cores at low priority.

With 64 real sites on 14 machines (L = 0.87 GB, one run, without the further merges) the log had 1.2 to 1.5 L after the builds, and up to 1.75 L for half a minute of the large expiry.
In one real day with 600 sites and all these changes (L = 8.5 GB, sampled every 10 s), it had 1.15 to 1.39 L, about 11 GB, in most phases. It reached 1.51 L (12.2 GB) for a minute after the nightly expiry, and 1.47 L (12.5 GB) after the leader's failure.
With 600 multiplied sites and only the first version of the pause, the large expiry took it to 1.99 L, because deep queries ran. **The target is missed there.** The peak is the level plus the burst, about 2 L, which a disk of 32 GiB holds.

### Wrong guesses and dropped options

- The first version paused at 1.3 L, where the day's load levels. It also counted the nightly expiry's used forecasts as garbage (1.9 GB) and reserved bytes for refreshes that forecasts cover. Deep queries are often more than 10 s apart, so each would have
  waited for a catch-up. Found by reading. Now the cleaner goes to its highest rate at 1.25 L, and a used forecast counts as live until it is deleted, because its successor takes its place.
- A follower 64 MiB behind first counted as lagging. The cleaner's own merges put it there.
- Merging only a vector's tail, and its base every fourth to eighth cycle, saves 33 to 48% of the rewritten bytes by the root law. It needs a decision for each group, keeps headers 2.5 times as long, and does nothing for a large expiry. Computed, not built.
- A faster merge. One of 1.8M itemsets and 107 replies takes 116 ms, and no method has more than 15% of it.
- The steps of a build neither reserve nor pause. Their estimate is over twice too high, and would pause the deep tier during every lowering. A build that does not fit the disk thus still fails writes.

## Not done

- Checkpoints of sums are encoded by the leader, at 2% of a core at most. A follower could do that too.

At 85fe9710 the log had 8.1 GB after count-ahead, 11.3 after 90 s of `day`, 14.4 after another 210 s at 150 commits a second, and 14.1 to 15.0 half a minute later.
