# A successor that has already run the leader's code

[A failover at 600 sites](failover-at-full-size.md) continues this entry. It explains the waits that remain below, shortens the silence, and removes the followers' bounds.

## Problem

The p99 in the minute after the leader's loss was 4.9 to 22 s, against a goal of 3 s. The election takes 1.3 s, and [followers have the tiers](reply-log.md) 0.2 s later. Earlier runs left
1.1 to 4.7 s in `answering` unexplained, equal for all thresholds.

## Where the time went

A reduced cluster showed the order of events: 150 multiplied sites, one tier of 94,000 itemsets, and all processes on three shared cores. The successor logged each class that it loaded.

| After it leads | The successor runs for the first time |
|---|---|
| 0.1 s | The first query arrives, and the tiers are in service |
| 1.3 s | That query's body has been parsed: the JSON mapper's first use |
| 1.5 to 1.9 s | Snapshot, answer and approximation |
| 2.3 s | The answer's fields and its stored result |
| 3.0 s | The first download |

About 900 classes were loaded in those 3 s, two thirds of them for lambdas. Each step is serial, and all waiting queries stand behind the first. That is why the wait did not depend on the threshold.
The existing warm-up covered only the loops over rows.

A second cause is on the clients' side. Each of the 40 analysts has a client that prefers the dead leader, and each waited its 1.5 s there with its next query, however long after the election.

Waits of equal length in `answering` also appeared without any failover, while the machine's disk and cores were overloaded: 3.7 s for every query of one moment. They share only the publication, so
a state log entry that takes over 0.5 s is now logged. Whether that was the 4.7 s of the earlier run is not known.

## Options

| Option | Verdict |
|---|---|
| Followers take snapshots of their own sums every few seconds | Not built. It reaches one row of the table, and costs a copy of the totals each time. |
| Load all classes at the start | Not built. It links no lambda and compiles nothing. |
| A class archive from a training run | Not built. It would need the same scratch cluster, in the launcher, and would compile nothing. |
| **Run a scratch cluster inside each follower, once** | Built. It is the production code from the HTTP parser to the sites, so it follows later changes by itself. |
| A shorter silence before an election than 1.1 s | No. It is the slack for collection pauses and stolen time, and a false election makes the former leader load its tiers again. |

`LeaderWarmUp` starts 30 s after a follower, if its heap has 1 GiB. Four synthetic sites and a coordinator share one thread of low priority, as in the simulation. It sends 120 queries with their
downloads, half of them with a site off, takes about 8 s by itself on three cores, and fits in a heap of 96 MiB. Its server has no port and its network no socket. Its directory is deleted, and its log messages are dropped.

It does not run the takeover itself, Ratis as a leader, or the checks of an analyst's token. The successor now loads about 120 classes after it leads.

## The other changes

| Change | Effect |
|---|---|
| A Java client asks a peer who leads after 200 ms without a first line, or 600 ms without a further one | A query after the election loses 0.2 s instead of 1.5 s. One during it follows within 0.1 s. |
| `HEAD /v1/status` builds no status | Those questions would each have visited all sites on the new leader's loop |
| The backoff is a tenth of the outage so far, from 20 to 400 ms. It used to double. | It had reached 320 ms by the end of an election |
| Every coordinator decodes the catalog within 5 s of a change | With the warm-up in place, that was the successor's largest cost: 0.3 s of CPU, before any query had its first heartbeat |
| A peer counts as silent for redirects when it could lose a leadership, not when its poll fails | A download at the dead leader gets `RESULT_EXPIRED` about 0.7 s sooner, computed. Such a query was the slowest, at 4.3 s. |
| Followers keep a connection to each other's reply log | The takeover's one call needs no handshake |

The Python client and the console still wait 1.5 s.

## Measurement

`frozen-leader:seconds=14:commits=30:analysts=20:+outage:-day` with 100 multiplied sites and one tier for 0.05%. All processes shared three cores of a machine whose load was 20 to 130. One build ran with and without
the warm-up and the early decoding of the catalog, alternately. Both had the other changes. Each run has about 60 queries.

| Waits, s | Without | With |
|---|---|---|
| The slowest query | 4.31, 2.89, 5.70 | 2.21, 2.28, 1.99 |
| The p90 | 3.36, 1.80, 3.96 | 1.58, 1.87, 1.53 |

Of the slowest warm query, 1.7 to 1.9 s pass before its last attempt, and the successor answers that in 0.3 s. What remains is thus the election: 1.1 s of silence, up to two polls, and the votes and syncs.
The warm-up took 35 to 46 s there, because its thread yields. The other changes were not measured one by one.

With 600 sites on the same three cores, the successor got half a core and the slowest query took 5.9 s, before the catalog was decoded ahead. None of these runs had a deep tier.

## What remains with deep tiers

One full day on three coordinators with cores of their own (3b0bda34) had 70 queries above 2 s at the leader's loss. The tiers were in service 0.6 s after the election. A query spent 0.8 to 1.3 s retrying,
0.5 s probing, and then **1.6 s in `answering` at 0.05%, or 3.7 s in a deep tier**.

One reduced run timed the parts of `answering` on the successor, and logged those above 0.15 s. It had 100 sites with an outage, and tiers of 44,000 and 1.7 million itemsets, on three shared cores.

| Part | Small tier | Large tier |
|---|---|---|
| The first bounds of the absent sites | Below 0.15 s | 0.34 s |
| The first snapshot, after those bounds | Below 0.15 s | 0.41 s |
| The publication, the flush of the reply log and the listing, each | Below 0.15 s | Below 0.15 s |

The deepest tier has five times as many itemsets, which would give about 3.7 s. That is an extrapolation from one run.

**Followers now compute those bounds** (`StandbyBounds`). They check a large tier every 3 s, and compute once its newest version and its absent sites are the same at two checks. A bound is a fact about one version and
the absent sites' reports, so the successor uses the result only if those are equal, and otherwise computes as before. That includes a failover within about 6 s of a step. The computation runs between two updates of the
sums, which it delays. Its arrays take 16 bytes for each itemset that an absent site lacks, and are not part of the follower's replay budget. The first snapshot itself is unchanged.

In `StandbyBoundsTest` the successor computes no bounds, against once without the handover. With a temporary check, 120 seeds of `StandbyFaultsTest` and that test used 86 prepared bounds, and each equalled the leader's own
computation. Of these, 33 needed decoded vectors, and 19 had borrowed ones.

**No gain in a query's wait has been measured.** In one repeat of the reduced run, the first bounds took below 0.15 s, but the first snapshot took 0.99 s, including its time in the sums' queue. The slowest query took 3.0 s,
against 2.5 s before. The stages that the change does not touch were also slower, so two single runs on shared cores decide nothing. The snapshot and the replies before it are the next thing to time at 600 sites.

The 1.6 s of the small tier **did not reproduce, and is unexplained**. Its snapshot may wait for workers that the deep tiers occupy, or behind the replies of several hundred sites. The same timers at 600 sites would tell.

## A warm-up with a launch gains nothing

After a failover in a heavy launch at 600 sites, compilation took 0.7 to 1.2 cores for 40 s. The guess was that the scratch cluster's replies and plans are too small for the code of large ones.

1c2c1907 gave it a deeper tier, a launch, slow links with the join codec, and a large plan size of 1,000. The other attempt was `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, so that code which the warm-up has compiled stays valid.
Each ran once in `launch-failover`, with 100 multiplied sites and a tier of 1.6M itemsets, on four shared cores. A flight recording counted the successor's first 20 s.

| | Unchanged | The larger warm-up | No uncommon traps |
|---|---|---|---|
| Deoptimizations | 252 | 245 | 41 |
| Seconds in which the optimizing compiler had a task | 19.1 | 19.5 | 19.4 |
| Cores in the recovery: that compiler; the loop; the workers | 0.36; 0.19; 0.16 | 0.26; 0.25; 0.18 | 0.29; 0.23; 0.20 |
| The warm-up alone: seconds; heap after a collection, MiB | 20; 48 | 39; 159, of a limit of 160 | |

Most deoptimizations are in Netty, TLS, the collections, the messages and the policy, where a real cluster takes other branches and has other receiver types. Few are in the loops over vectors, which followers run anyway.
Without traps the compiler was as busy, with fewer and larger methods. A second pair at a lighter load, disturbed by builds, had 0.31 and 0.28 cores of compilation, and 0.04 of workers in both.

**Neither is kept.** The compiler was short of CPU in all these runs, so a gain on an idle machine is not excluded. On 64 full-size sites, the p99 after the leader froze in that launch was 1.8 s without either.
What would reach the remaining code is real traffic, such as a follower that answers some queries from its own sums.
