# The independent fault check

The check was made by a model that wrote none of the product. It listed the promises, recorded what plain HTTP clients
send and receive while real processes fail, and compared the two. It found no wrong answer and no lost acknowledged
write. It found eight other faults, which are fixed.

## What is promised

| Promise | Check |
|---|---|
| Durability, exactly once, exactness, monotonic cuts, sound bounds, no omitted site | `FaultHistoryTest` |
| An exact cut includes earlier acknowledgements; `allowLag` limits which sites are held | `FaultHistoryTest`, `ApiContractTest` |
| `/v1/counts` and `/v1/watch` are right at their cuts; a whole result agrees with its line | `FaultHistoryTest` |
| The log of either copy lists only committed operations, without gaps | `FaultHistoryTest` |
| A stream ends with one exact or error line; 503 has `Retry-After`; every query URL serves or redirects | Asserted on every reply |
| Recovery from any kill, pause, partition and old, empty, full or corrupt disk needs no operator | After each round, every process is ready and every client succeeds |
| A restarted node catches up before it answers or reports readiness; either running copy answers alone | `ApiContractTest` |
| Repeats, conflicts, decimal thresholds, code point order, paging, 410, the fields of `cluster.json` | `ApiContractTest` |
| No basket leaves a site; the byte counter has all bytes that do | `LocalityTest` |
| A huge query or a stalled client harms nobody; excess queries get `OVERLOADED`; a disconnect cancels | `ClusterOverloadTest` |

Membership changes, spares, backups, the automatic window and credentials have their authors' tests only. Windows here
have under 20,000 baskets (60,000 in `LocalityTest`), so the check does not reach mechanisms that start at larger sizes.

## Design

| Need | Choice | Rejected |
|---|---|---|
| Partitions, one way too | A TCP proxy for each pair of processes. It holds bytes and delivers them after healing, which also replays a dead process's messages. It doubles as the capture. | Network namespaces need privileges. |
| A full disk | `prlimit --fsize=0` on the running process | A small tmpfs needs a mount, so it ran only by hand. |
| Clients | Plain HTTP, with every attempt recorded | The product's client hides replies behind retries. |

The file size limit also stops the process's log file. Finding 4 left no trace until the log went through a pipe.

`HistoryChecker`'s rules agree with the API on review, and the planted bugs below exercise them. It sees only answers and
acknowledgements, so a cluster that refuses everything passes it. The new clients add what it lacks: permitted statuses
and error codes, the last line of a stream, log reads, equal final logs on both copies, and progress after each fault.

## Findings

| | Fault | Found by | Fix |
|---|---|---|---|
| 1 | A site with quota 0 listed its item excesses in dictionary order, the order of first occurrence. Baskets of new items crossed the wire item by item, in their original order. | Reading; the capture confirmed it | Sort by name |
| 2 | One flipped bit in `identity.json` made a node refuse its own directory. | The first `CORRUPT_DISK` round | A checksum file |
| 3 | A restarted single coordinator reported readiness while it could answer nothing. | Reading | Readiness waits for the published cut |
| 4 | With a full disk, Ratis's leader thread throws on the closed log, and the process halted. | Four of five longer runs; not the default seed | A thread group that restarts the Raft server |
| 5 | A candidate that cannot persist its term never starts another election. The three coordinators stayed without a leader after space had returned. | Short full-disk periods on each coordinator in turn | Detect the missing election thread, and restart the server |
| 6 | A write error that free space does not show was taken for corruption. | Another model's reading; the same run moved three logs away | Probe a write first |
| 7 | When the write of its term file fails, Ratis renames the empty file into place. The log was then discarded as corrupt. With all three files empty, a test lost the whole coordinator state. | That run still discarded nine logs after fix 6, which was wrongly taken for the whole cause | Restore the term from the log; then none |
| 8 | Ratis does not sync a snapshot that it receives. After a power loss, that coordinator discarded its log and recovered from its peers. | The run on separate machines | Sync it when it is loaded |

Findings 1 to 7 have regression tests. Those of 4 and 6, in `RaftDiskErrorTest`, came only with 0.2.0 and inject the error; for a
really full disk, use `-Dfaults.pattern='FULL_DISK|PAUSE' -Dfaults.cycles=12`. Fix 8 has no test and has not been under a
real power loss, because Ratis writes that file outside the simulated disk.

Javalin logged an `IllegalStateException` for aborted responses, with no effect seen on any client. After
`ServletChannel.abort`, Jetty reports the request as asynchronous, and Javalin asks for an async context that does not exist.
The server now closes the connection's endpoint instead.

## Planted bugs

Each was compiled into a temporary copy of the product. `FaultHistoryTest` ran with its defaults and one coordinator.

| Bug | Patch | Detection |
|---|---|---|
| Double count | One refresh in 500 is added twice | 5,849 `EXACTNESS` and 7,353 `SOUND_BOUNDS` violations |
| Double count | One insert in 20 skips the duplicate check | 56 `EXACTLY_ONCE`, 43 `DURABILITY` |
| Early acknowledgement | The primary acknowledges after its own sync | The expiry of an acknowledged batch got 404 |
| Early acknowledgement | Appends are not synced | `SiteSimulationTest` and `ClusterSimulationTest` fail. Killing a process cannot show this: the page cache survives. |
| Omitted site | Cuts drop unreachable sites | 829 `EXACTNESS`, 1,208 `SOUND_BOUNDS`, 11 `MONOTONIC_CUTS`. The answer showed the site at sequence 0, so `NO_OMITTED_SITE` did not apply. |
| Omitted site | An unreachable site is held and not listed | 1 `FRESHNESS` |
| Cut goes backwards | Approximate answers ignore the published cut | 93 `MONOTONIC_CUTS` |
| Cut goes backwards | A restarted coordinator trusts its disk | `ApiContractTest` received an answer instead of a refusal |
| Unsound bound | Bounds widen by an eighth of the inserted baskets | 14 `SOUND_BOUNDS` |
| Unsound bound | `unlistedUpperBound = minCount - 1` | 139 `SOUND_BOUNDS` |
| Leak | Replies carry 40 compressed item names | `LocalityTest` found them |

## Runs

No history had a violation. Runs that ended at a finding are not listed. The local runs shared a heavily loaded machine.

| Run | Operations | Exact answers | Approximate answers, counts and watch states |
|---|---|---|---|
| Default, 3 sites and 1 coordinator | 3,310 | 628 | 801 |
| Default, 2 sites, 2 aggregators and 3 coordinators | 2,094 | 1,559 | 961 |
| Seed 4: 30 rounds of corrupt disks, 30 restarts of everything | 10,874 | 5,443 | 4,596 |
| Seed 5: 24 rounds of full disks and pauses, 12 restarts of everything | 4,932 | 1,493 | 1,853 |
| 36 short full-disk periods on the coordinators, after all fixes | 3,393 | 4,285 | 1,221 |
| A full tmpfs and a restart on it, for each process; 1 and 3 coordinators | 1,400 | 3,486 | 1,555 |
| 12 separate machines, before fixes 6 to 8 | 10,386 | 1,517 | 1,985 |

The machines ran 3 coordinators, 2 aggregators, 3 sites and `RecordedLoad`, with TLS and tokens, for 195 s. Seven power
losses dropped unsynced writes: of one copy, one coordinator, a whole site (twice), all coordinators, and all 11 servers
(twice). After three of them, one node returned with an empty disk. Three partitions lasted 12 to 14 s, and one was one-way.
After the two total power losses, every client had succeeded again within 17 and 19 s, of which 3 s were the outage.

In `LocalityTest` the site sent 16 to 18 KB for 60,000 baskets, half of them planted. Its counter equalled the capture.

## The counterexamples

| Refuted rule | Test |
|---|---|
| Report a cap once | `MiningCounterexampleTest.capIsReportedAgainAfterItsReplyIsLost` |
| Plan versions count up | `MiningCounterexampleTest.coordinatorWithAnOldCheckpointDoesNotConfusePlans` |
| Apply a reply when its start equals the counted sequence | `MiningCounterexampleTest.repeatedPollRepliesApplyOnce` |
| One counted sequence per site | `MiningCounterexampleTest.queryAtAHighThresholdDoesNotSkipChangesOfALowerTier` |
| `unlistedUpperBound = minCount - 1` | `MiningCounterexampleTest.unlistedUpperBoundCoversItemsetsBelowTheFloor` |
| On recovery the primary wins | `RecoveryTest.emptyPrimaryErasesNothing` |
| The longer log wins | `RecoveryTest.oldPrimaryDiskWithLongerLogErasesNothing` |
| Truncate to the last acknowledgement | `RecoveryTest.unacknowledgedRecordThatReplicaServedKeepsItsSequence` |
| The incarnation is a stored counter | `ReplicationTest.delayedAppendFromEarlierIncarnationIsIgnored` |
| No sync on recovery | `RecoveryTest.recordInPageCacheIsSyncedBeforeItsAcknowledgement` |

## Reviews of changed tests

"Require a write at every site after healing" had a valid reason: only a successful write clears the report of a failed
one. It was stricter in one way, since every site had to accept a write. It was weaker in another: the old test required
reconciliation and repair without any client write. `ClusterScenario` now requires both. Before the writes, the failed write
is the only problem that a copy may report.

`CoordinatorGroupTest.administratorAddsSiteToDeploymentWithTls` now awaits the new site's readiness after `add-site`,
because a copy needs its assignment first. It keeps every assertion and adds one.

## The second check

Another model that wrote none of the product repeated the check with new seeds, at the sizes that the first one did not
reach. No history had a violation, and every run recovered without an operator. It changed no product code.

| Simulation | Commit | First seed | Seeds | Exact answers | Approximate |
|---|---|---|---|---|---|
| `ClusterSimulationTest`, queries and watches | 311ad37 | 7100000 | 3,000 | 176,769 | 58,470 |
| The same | afcb5bc | 7110000 | 400 | 23,614 | 8,067 |
| `MembershipFaultsTest` (8,054 epochs) | 311ad37 | 7200000 | 1,000 | Not counted | Not counted |
| `ManySitesFaultsTest` (new): 40 to 55 sites | 311ad37 | 7400000, 7410000 | 150, 100 | 2,155 | 4,337 |
| The same | afcb5bc | 7420000 | 60 | 528 | 1,103 |
| The same | 3783d42 | 7430000 | 30 | 269 | 556 |
| A variant with 250 to 399 sites and delays of 100 to 400 ms | 311ad37 | 7600000 | 20 | 408 | 1,585 |

The real-process runs used uncommitted variants of the first harness, with three coordinators and two aggregators. Each
round applied overlapping kills, pauses, old disks and empty disks to a site process, an aggregator and the leader.
Batches of 55,000 to 130,000 baskets were inserted and expired meanwhile. With 40 sites, each round halved the support.

| Real processes | Commit | Rounds | Operations | Exact answers | Other answers |
|---|---|---|---|---|---|
| 40 sites, 2.5 million baskets, 1% to 0.01% | 311ad37 | 8 | 9,062 | 225 | 430 |
| The same with 700 MB heaps, to force watermarks | 311ad37 | 9 | 6,202 | 275 | 424 |
| The same, down to 0.0625% | 3783d42 | 5 | 2,675 | 175 | 205 |
| 4 sites of 300,000 baskets or more at 0.2%; both copies fail in each round | afcb5bc | 7 | 645 | 550 | 340 |
| The same with 2 sites and longer rounds | 3783d42 | 2 | 283 | 449 | 234 |
| The same at 1%, without large batches; two runs | 3783d42 | 2 | 254 | 389 | 187 |

A membership run on 311ad37 (1,866 writes, 1,598 queries) had two concurrent automatic replacements, a move to a spare with
an old disk, `add-site`, `replace-node --with`, a wiped primary and `retire-site`. The leader was killed 1 to 4 s after the
start of each command. No request failed after the client's retries.

### Coverage

Temporary print statements showed which mechanisms ran.

| Mechanism | 100 seeds of `ManySitesFaultsTest`, checkpoints at any size | The 9 rounds with 700 MB heaps |
|---|---|---|
| Preview of a speculation | 513 | 7 |
| Watermark above 0 applied | 50,084 | 1,185 |
| Update of over 50,000 baskets | 0 | 36 |
| Partial plan chain | 61 | 15 |
| Site checkpoint restored | 2 | 0 |

Probe backpressure applied in 123 leader sessions of the variant with 250 to 399 sites.

The first two runs that were designed to restore site checkpoints restored none. A plan version gets its first checkpoint
only after 30 s, and the copies were killed sooner than that after a restart or a plan change. The two runs without large batches
restored six, with correct answers afterwards. That path has the least coverage here.

### Left open

- One request failed inside Javalin 137 ms after a restarted coordinator began to serve: a `NullPointerException` in
  `UnsafeLazyImpl.getValue`, called from `JavalinServlet.getServletContextConfig`. The stack suggests that the first concurrent
  requests race on an unsynchronized lazy value. It occurred once, the process went on serving, and no recorded client
  received an invalid reply. It was not reproduced, also not by 1,500 server starts with eight simultaneous first requests.
  Javalin 7.3.0's source confirms three unsynchronized lazy values on that path, so the server now sends itself one
  in-memory request before it accepts connections.
- At 0.01%, on eight oversubscribed cores, the slowest client needed 56 s after one round to succeed again. The tier grew
  repeatedly during the bulk inserts, for 6 to 36 s each time.

## The third check

A model that wrote none of the product checked the changes since 3ba1386. The last checked commit is 7a67591. It found
one wrong answer and one latency regression, and fixed both.

### Findings

| | Fault | Found by | Fix |
|---|---|---|---|
| 1 | **Exact answers with no itemsets.** A small site with a very long basket refused the predicted step, with over 4 million candidates above its quota of 0. The expansion then read an untracked bound of 0 from the still empty plan, and completed an empty tier, which also displaced a correct one. The settings were the defaults, apart from `--no-count-ahead`. | One of eight real-process runs: 31 exact answers, 30 approximate answers and 2 watch states | b6a5c20: the empty plan's bound is the basket count, and a refused prediction expands in steps |
| 2 | With half of the primaries stalled, a cold query had no estimates for 15 s. A sample round began its grace period only after two thirds of the replies. | Restoring the workload of a changed test | c28f809: a longer grace period starts after half of them. Estimates then take 0.75 s in the simulation. |

Both came from 57dbe2b, and both have a case in `SpeculationTest` that fails without the fix. The empty tier has quota 0,
so its refreshes also named rare items with their counts, sorted by name. Only that run raised the locality alarm.

Reading the diff had not revealed finding 1. The randomized simulations missed it too, even 30 seeds of a variant with
low candidate limits. It needs a site large enough to sample and a refusal of that very step.

### Method

The clients, proxies, generator and oracle were new and uncommitted, in Python and C++, and shared no code with the product.
They checked the seven promises, freshness, `allowLag`, duplicate flags, error codes, equal final logs, and recovery after
each round. Nearly every exact result and two thirds of the approximate ones were downloaded and compared whole. Rare
planted items were searched for in the captured uplinks, logs and metrics.

Each round overlapped faults of a site process, an aggregator and the leader: kills, pauses, partitions in either
direction, and old, empty or corrupt disks. Some rounds killed all sites or all processes. A round started a query at a
lower support just before its faults, from 0.2% down to 0.004% (156,161 itemsets).

The data had 160,000 items with names such as `7`, `07`, `007` and `7:`, baskets of up to 120,000 draws, batches of 0 to
100,000 baskets, bulk expiries and new popular items.

| Layout | Sites | Baskets | Coordinators | Particular to it |
|---|---|---|---|---|
| Separate | 4, of 3,000 to 1.2 million baskets | 2.8 million | 3 | One process for each copy |
| Packed | 16, of 0 to 800,000 | 4.0 million | 1 | Three site processes |
| Count-ahead | 2 or 3, of up to 2.6 million | Up to 3.9 million | 3 | No aggregator; 38 s between rounds, so that checkpoints exist |
| Watch | 8 | 1.1 million | 3 | Small batches and no queries, so drift summaries run. Writers pause, and each watch must then hold the set of the newest cut. |

| Layout | Commit | Faults | Operations | Exact answers | Other answers | Violations |
|---|---|---|---|---|---|---|
| Separate | cc60be0 | 30 | 5,863 | 229 | 441 | None |
| Packed | cc60be0 | 21 | 3,342 | 284 | 345 | None |
| Count-ahead | cc60be0 | 23 | 9,040 | 537 | 473 | None |
| Watch | cc60be0 | 11 | 899 | 1 | 111 | None |
| Separate | c28f809 | 66 | 6,541 | 601 | 599 | Finding 1 |
| Packed | c28f809 | 35 | 7,355 | 293 | 560 | None |
| Count-ahead | c28f809 | 20 | 11,091 | 1,324 | 548 | None |
| Watch | c28f809 | 24 | 1,869 | 1 | 172 | None |
| Separate, the failed seed | b6a5c20 | 57 | 5,218 | 518 | 474 | None |
| Packed | b6a5c20 | 36 | 4,326 | 610 | 496 | None |
| Separate | 7a67591 | 44 | 6,036 | 418 | 540 | None |
| Count-ahead | 7a67591 | 11 | 7,366 | 801 | 416 | None |
| Watch | 7a67591 | 12 | 1,164 | 1 | 123 | None |

b6a5c20 and 7a67591 have the same code. There the small sites also started with a long basket, and five predictions were
refused. In the first count-ahead run a coordinator exited on SIGHUP, because the harness's shell ended while the process
was paused. A paused `sleep` does the same.

Print statements in the runs on c28f809 counted 648 raised watermarks, 1,000 scans of only the newest segments, 19 surge
recounts, 47 tiers that deferred a refresh, and 19 restored site checkpoints. Two controls showed that the checker
detects small errors: one replaced basket in 3.5 million gave 144 violations, and sites that report no drift gave 7.

| Other check | Commits | Extent, without a failure |
|---|---|---|
| Parser, miner, each scope of `PlanCounter` and both codecs against brute force; scalar, AVX2 and AVX-512; 1 to 17 threads | cc60be0 to b6a5c20 | 322 inputs, 666 million counts, 1,918 cancelled scans. 105 inputs had over 65,280 frequent items, and 11 had over 20 million entries. |
| `mine` against the oracle | c28f809 | Files of 2.5, 36 and 183 MB on 1, 3 and 16 cores |
| `BorderPropertyTest`, `SiteSimulationTest` | cc60be0 | 5,000 and 1,000 seeds |
| `ClusterSimulationTest`, from seed 9600000 | b6a5c20 | 600 seeds, 34,775 exact and 12,387 approximate answers |
| `MembershipFaultsTest`, from seed 9500000 | b6a5c20 | 500 seeds, 4,185 epochs |
| `ManySitesFaultsTest` with 2 to 11 sites and low candidate limits | b6a5c20 | 300 seeds, 387 refusals |
| `FaultHistoryTest` with seed 91, and `LocalityTest` | 7a67591 | 6,277 operations, 2,286 exact answers |

### Reviews of the changed tests

| Commit | Change | As strict as before? |
|---|---|---|
| 3b92ee9 | `LinkProxy` half-closes and reads to the end | Yes. The byte comparison is still exact, the capture is larger, and the timeout is the same. A dead peer now always appears as an end of stream; this check's proxies also produced resets. |
| e70c2cf, 6214596 | A node is paused while its disk is copied; failures attach logs | Yes. No assertion changed. |
| 57dbe2b | `SpeculationTest` delayed 10 of 40 primaries instead of 20 | **No**: finding 2. It now requires both within the original second. |
| 57dbe2b | Sample counts are rounded to multiples of 4, and a sketch is one more reply | Yes. The comparisons are still exact. |
| 9293710 | The Raft fixture inlines `isReady` and shares a wait | Yes. The conditions are the same. |
| 0041953 | Overlapping files count twice only with `--source` | Yes, for the new behavior. The old assertion remains with that option. |
| cfceeb0, 2ae7020, 7732ce5, 95e27b1, c877897 | `PrimitivesTest` follows the new primitives | Yes. Copies have 300 trials instead of 1,000 over the same lengths, and sorting is now compared with `Arrays.sort`. |
| 2c3647f, b20d809, b4ce56e, d42fe2a | Renamed constants and signatures, and more cases | Yes |

The other commits only add cases or change tests that are newer than 3ba1386.

### Gaps

- Everything ran on one machine, without TLS or power loss. Full disks were covered only by `FaultHistoryTest`, and
  membership changes only by the simulation.
- Real processes had at most 16 sites, so each stratum had one site. Larger strata ran only in the committed simulations.
- The `ingest` command's overlap check was read but not run. The release of segment memory was not measured.
- After all site processes were killed, the next exact answer took up to 50 s once they were ready on cores shared with
  other work, and up to 20 s otherwise. The cause was not isolated.

## The fourth check

A model that wrote none of the product checked the rewrite since 66bfac3, at cd3ba59 unless stated otherwise. It found no
wrong count, unsound interval, lost write or unmasked small count. It found three other faults and fixed them.

### Findings

| | Fault | Found by | Fix and its test, which fails without it |
|---|---|---|---|
| 1 | **A watch with `kind: closed` went stale.** After 200 baskets of {a, b}, three of {a} make {a} closed, but no line came: the engine answered only when the frequent set might have changed. | Reading `ThresholdWatch`. The random runs had such a watch and missed it. | Such a watch queries after every commit, at most twice a second, and so gains nothing from drift summaries. `WatchTest` |
| 2 | **A top-K stream widened its intervals at one cut** during an outage, for example from 1105 to the interval from 816 to 1700. Each threshold of the search was a separate query, and a new restricted tier has no vector of the absent site. | Seeds 1 to 3, two streams each | Each query takes over the last approximation of the previous one. `OutageCommandsTest` |
| 3 | **`ingest` counted a renamed and edited file without receipt ids twice.** Release 0.1.0 refused it. The rewritten `FileIngesterTest` had dropped those cases, and the docs the promise. | Comparing the two tests | Batch ids carry three sampled runs again. `FileIngesterTest` |

The samples in the batch ids of 0.1.0 use another basket hash and are not read, so finding 3 remains for files that it loaded.

docs/guarantees.md promised too much in five places, now corrected: batch ids are forgotten after expiry; a paused leader
is silent instead of closing the connection; two coordinators that restart together wait for the third (seed 3, twice);
an uncertain site delays a scope that excludes it (reproduced with an empty coordinator disk); and, by reading only, an
itemset that leaves the top K can raise `unlistedUpperBound`.

### Method

A Python program, which shares no code with the product and is not committed, recorded plain HTTP clients of 3 coordinators,
3 sites and a spare. Six writers sent, repeated, replaced and expired receipts. Six analysts drew scopes, filters, `topK` and
`allowLag`, and asked for counts, comparisons and rules. Five watches resumed with their tokens. Each round killed or paused
a whole site, lowered the threshold, and then killed, paused or wiped a copy of another site and usually the leader.

| Promise | Check against the acknowledged writes, replayed in sequence order |
|---|---|
| Durability, exactly once, receipt identity | One operation for each sequence, no gap, equal outcomes of repeats, the skipped and replaced counts, and a cause for each 409 |
| Exactness, sound bounds | Every row and `unlistedUpperBound` of queries, counts, comparisons and watches, by a bitset miner at the named cut and scope |
| Rules | Each measure lies in its interval, and a filter keeps every true match |
| Monotonic cuts, freshness, no omitted site | Every cut, against all earlier cuts and acknowledgements, the scope and `allowLag` |
| Refinement | Consecutive approximate answers at one cut |
| Progress | A converged answer, and an exact one for the other sites, during each outage; the true set in each watch once writes stop |

| Seed | Variant | Acknowledgements | Exact, converged, other approximate answers | Rules with intervals | Violations |
|---|---|---|---|---|---|
| 1 | No count-ahead | 955 | 606, 273, 487 | 52,918 | Finding 2 |
| 2 | Count-ahead | 1,282 | 1,175, 338, 633 | 71,882 | Finding 2 |
| 3 | Also two sites off, all coordinators down, and failovers to the spare | 1,467 | 915, 180, 322 | 31,821 | Finding 2 |
| 4 | Watches only, with 223 events | 1,018 | | | None |
| 5 | With the fixes, and more `topK` and `include` | 905 | 888, 203, 532 | 32,720 | None |

Two alarms were the checker's own. Its progress query lacked `heartbeats` and followed a redirect to the paused leader. It
also required a converged lower bound to reach the count at the reachable sites, which is not promised; one was 30 for 31.

| Other check | Result |
|---|---|
| `FaultHistoryTest`, seed 7101 | Passed: 8,546 operations, 2,456 exact and 2,199 approximate answers |
| The 19 reproductions of the cluster faults of 0.1.0 | All passed on their first run |
| 56 analyst requests to a secured cluster, half with a site off: queries, rules, counts, comparisons, watches, and an administrator's results | No count or bound below the minimum |

### Reviews of the changed tests

| Test | As strict as before? |
|---|---|
| `FileIngesterTest` | **No**: finding 3, and no test fixed the hashes in stored ids. Both are back. One old case, a new first line, now counts once instead of being refused. An expiry stands in for the failed write of an interrupted run. Real sites make the rest stricter. |
| `CutChecker` exempts an approximate `basketCount` with a date range | Yes for all that it checked before. The simulation checks `basketCountBounds` separately; this class does not. Its exemption of `unreachableSites` from freshness is wider than the promise, which names `laggingSites`; the runs above used the promise. |
| `ClusterScenario` has scopes and a low result limit | Yes. A refusal of the last query must be justified by the oracle. A quarter of the seeds may check fewer large results. |
| `constructionInProgressSurvives` | Stricter: exactly 256 polls instead of at most 326 |
| `BasketReaderTest` has `14.03.24` for `14/03/24` | A deliberate change, because the latter is ambiguous and now needs `--date-order` |
| `SharedResourcesTest` | Yes. Both orders are still exact, and a preempted scan may no longer repeat a unit. |
| The console's outage test | Yes. It adds intervals with widths, exports and rules, but no longer displays one of width 0. |
| `SecurityTest`, `TierLifecycleTest` | Yes. The first adds the documented analyst endpoints, and the second changes a sign in exact comparisons. |

### Gaps

- The Python runs had about 5,000 baskets and 40 items, so they did not reach the mechanisms of large windows. They had
  no aggregator, partition, full disk or power loss.
- Masking was checked reply by reply, not for what several replies imply. Saved results were not checked across failovers.

## The fifth check

This one covers the changes since 4f7a00b: long polls, shared snapshots, incremental absent bounds, the reply log, scoped tiers, sites'
checkpoints, spares and corrections. The checker is a model that wrote none of them. Besides the promises above, it listed these:

| Promise | Check |
|---|---|
| A new leader has every tier, with right sums | `StandbyFaultsTest` (new), and an audit of the followers' sums |
| Corrections and replaced dates count once, in every answer whose cut includes them | `CorrectionFaultsTest` (new): a model of the window at each sequence |
| A receipt stays while an unexpired batch has brought it | Read only; `ReceiptIdentityTest` has a model |
| `SITE_UNREACHABLE` only if those sites were all that a request lacked | `FaultHistoryTest`; now also the simulation's workload |
| Acknowledged saved results survive old disks | `CoordinatorScenario` |
| A stream's answers never get worse | Rule `REFINEMENT`, at one cut |

Disclosure, the audit log, the coordinators' backup and the p-values were not checked under faults.

### Findings

| Fault | Found by | State |
|---|---|---|
| **After a failover, an exact answer omitted a frequent item.** A follower starts a new tier from the sums of a resembling one, and subtracts the other sites' reports. One was at a version outside the new tier's chain, so the excess of a polled item was subtracted twice. It needs two overlapping site sets, and growth while sites are off. | Reading `StandbyTier.copyFrom` | Fixed: such a change makes the follower add up the vectors. `StandbyFaultsTest` |
| **Approximate answers had unsound bounds** (a count of 5,044, "at most 1,626"). A tier subtracted a site whose history was reclaimed, and then borrowed the equal vector of its parent. The cached bounds assumed that the counts were still in the sums. | Reading `AbsentSites.Key` | Fixed. `BorrowedVectorTest` failed in 11 of 40 seeds, and then in none of 120. |
| **An exact cut fell from 5 to 4.** The coordinator moved, `confirm-cut` ran while one site was off, and the coordinator returned to its former host. That site's echo alone proved the old disk. | `CoordinatorScenario`, seed 7100305 | Narrowed: half the sites must echo. It remains possible if half the sites were off at `confirm-cut` and the former disk was kept. |
| A count request got `SITE_UNREACHABLE` without a site, when the leader was paused after the last reply. | `FaultHistoryTest`, seed 7101 | Fixed. `ProgressTest` |
| An undated batch got a date four weeks in the past, after five successive wrong clocks. | `MembershipFaultsTest`, seed 7100292, at a3fc7c7a | Traced with seed 7500030 at e969ab8: the coordinator's clock was corrected as the primary's went wrong, and a batch came 0.2 s later, before the site's next reading. The median then had two wrong clocks. Fixed later without changing the injector; see site-clocks.md. |
| A new leader asks one site again for its forecast. It costs time only. | 10 of 500 seeds of `newLeaderAppliesTheForecastsOfItsPredecessor` | Open |

### Method

Reading found both wrong counts, and random faults neither. For the first, the follower was instrumented to compare its sums with those of the
vectors after each update. 109,570 comparisons in 200 seeds of a scenario written for that very fault found nothing, which nearly ended the
search. Eight sites, placed by hand, failed at the first attempt. Two forecast seeds had shown a symptom, a logged "unknown plan version".
Both faults are caches whose key omits a part of the value's meaning: the chain in one, and whether the sums include the vector in the other.

These suspicions were wrong, by reading:

- A deferred snapshot is newer than the lag that the query computed. Positions only rise, and a reset site widens the answer.
- A long poll's position is accepted without a probe. Its successor inherits only the freshness of its predecessor.
- Deleting segments in any order can drop the record of a tier's deletion. The tier that returns is stale, but its counts are right.
- A forecast may be from another plan version. Its id is a hash of its counts, and the reply is the difference from them.

### Reviews of the changed tests

| Change | Verdict |
|---|---|
| `VectorRetentionTest` to `ReplyLogTest` | Weaker: one read instead of two overlapping ones. Restored. |
| `CoordinatorScenario` deletes former hosts while half the sites are off | Weaker. It also did so when no cut was confirmed, which is undone. The rest excludes the remaining case above. |
| `ReplyLogSimulationTest` ran `confirm-cut` after replacing the disks | Needless, and it could hide lost certainty. Removed. |
| `CheckpointStoreTest` and the checkpoint cases of the stores' tests | As strict, in `ReplyLogTest` and `ReplyLogSimulationTest`. The copy of 100 MB over real sockets now uses an attachment, so no test does that for the reply log. |
| `SpareTest`, `CopyFailoverTest` and `MembershipSimulationTest` wipe or isolate the spare | As strict. `SpareRecoveryTest` has the former setups, with the new outcome. |
| `FailoverTest` reports echoes first; `SharedResourcesTest` uses 4,000 itemsets | As strict. The second follows the new class of short scans, which has its own test. |
| `ReceiptIdentityTest`, `FileIngesterTest`, `InputOptionsTest`, `BasketReaderTest`, `LogStoreTest`, `SiteAgeTest` | As strict or stricter. Where a refusal became a skip, the stored baskets are asserted. Two messages no longer have to name an option or a line, and a further case has the line. |
| `ConvergedAnswerTest`, `QueryApiTest`, `SmallCountsTest`, `SharedResultTest`, `SecurityTest`, `ScopesTest`, `TierPolicyTest`, `SpeculationTest`, `TierModel`, the console's and Python's tests | As strict: they follow specified changes. A new test has the heartbeat's exact form. |
| `RandomWorkload`, `HiddenFailureDetector`, `OutageScenario`, `SimulatedHistory` | Stricter |
| The script `batch_id_prefix_drops_receipts` | Stricter: it expects the refusal and then the insert. It fails at 4f7a00b. |
| The script `lost_vector_blocks_converged_answer` | As strict. The coordinator's log shows that the fork reads the corrupt record. |
| The script `upgraded_tier_blocks_converged_answer` | Its setup needs the deleted migration. The checker wrote the replacement, which fails at 4f7a00b and has had no other review. |

### The fault scripts

`site_set_watches_kill_coordinator` failed twice, with 67 and 68 of 100 watches answered. That looked like load, and then like a stall. The
other watches were refused at once with 503, but the body had no final newline, and the script reads lines. Error bodies now end with one.
`abandoned_queries_delay_warm_query` still fails: the p99 rises 4 to 7 times, and the limit is 2. `cold_query_under_writes` passed once, and
failed once while the machine's load rose from 17 to 77 between its two measurements.

## The sixth check

This one covers the changes since eae9d2b8: the streaming codec, bounds in a snapshot's tail, the reply log's parts, followers' decoded
reports, fencing, item groups, category pairs, direct routes, and the site's mapped index with its relocations. The checker is a model
that wrote none of them.

### Findings

| Fault | Found by | State |
|---|---|---|
| **An exact answer counted a relocated batch twice** (52 baskets at a cut with 34). Once the first insert was below the log's base, the relocation no longer removed it. A plan from between the base and the relocation still had it. That needs a checkpoint or a tier older than the retention of 90 days. | Reading `ReplicatedLog.getOperation`; then 10 of 120 seeds of `relocationsChangeNoAnswerUnderRandomFaults` | Fixed in 85fe9710: the plan is counted again, as after an expiry. Those seeds and 400 more pass, with 4,216 relocations. |
| With a site off, a tier of fewer groups answers a narrower search, and bounds the site by its own groups. The bound was sound, but 202 where `ItemGroupSearchTest` allows 168. | Seed 8100500, 1 of 490 | Open. The test is unchanged. |

No random scenario had a retention below 90 days, so none dropped a record. The first attempt at one made no relocation in 16 seeds,
because some correction changed every long-lived batch. Its assertion on the number of relocations showed that.

### Runs

All seeds are from 8,100,000 on. The builds are aafaefcc and 70567f05.

| Test | Seeds | Failures |
|---|---|---|
| `ClusterSimulationTest`, each scenario | 390, and 1,200 more of `CoordinatorScenario` | 0 |
| `ForecastFaultsTest`, `StandbyFaultsTest`, `QueryTerminationTest` | 490 | 0 |
| `MembershipFaultsTest`, `SiteDiskFaultsTest`, `BorrowedVectorTest`, plain corrections | 140 | 0 |
| Corrections with item groups, lengths and a catalog level (new) | 160 | 0 |
| `ManySitesFaultsTest`; `BoundsPropertyTest` | 4; 0 to 2,999 | 0 |
| `ReplyLogSimulationTest` and `MonotonicCutTest`, with the fixed seed replaced | 6 | 3 cases of one seed query 10 ms after an election, and get "does not lead". They pass after 200 ms. |
| `FaultHistoryTest`, seed 8101, both shapes | 10,418 write attempts; 2,230 exact and 1,243 approximate answers | 0 |
| The codec, at the lengths where its model changes | 39,866 vectors | 0 |

After the last fixes, at f67f0f06, these passed too: 80 new seeds of `ClusterSimulationTest`; 60 of `MembershipFaultsTest`,
`StandbyFaultsTest`, `CorrectionFaultsTest` and `QueryTerminationTest`; `ReplyLogSimulationTest`; and `FaultHistoryTest` with seed 8102
(10,328 write attempts; 2,134 exact and 1,201 approximate answers).

A cluster of 4f7a00b with three coordinators gave the same answer and the same rows of two saved results after the upgrade. About 80 ordinary
and malformed requests to a site got the same status from the direct routes as from that release's servlets. A redirect no longer has a body.

These suspicions were wrong, by reading:

- The rules of a search by groups read the partial counts of other rows. They count all missing subsets at the sites.
- `AbsentBounds` caches its first bounded index while sites are added. It is read only after the last one.
- A follower's report is adopted for a later state of its site. Every advance appends a record, so the vector identifies the state.

### Reviews of the changed tests

| Change | Verdict |
|---|---|
| `rareFirstBasketIsNoTitle` uses `age=low` for `age=30`; the receipt case with `Weekday` needs `--ignore-column` | Weaker: two inputs that were read are now refused. Both refusals are documented. |
| `FileIngesterTest` passes `--additional` in several tests, and two messages need only name that option | Weaker, as specified: a second file without ids is refused by default. The stored baskets are still asserted. |
| `hashesInStoredBatchIdsAreStable` to `batchOfTheSecondReleaseIsRecognized` | Stricter on reading a released id. The new test does not pin the id that is written. |
| `newLeaderAppliesTheForecastsOfItsPredecessor` fills each window first | As strict for a site that has a forecast. A site that has declined is asked again by a new leader, and is no longer in the scenario. |
| `ItemGroupSearchTest` lets a tenth of the seeds have no match | As strict at its default of 8 seeds |
| `LogBaseTest`: an unexpired batch no longer keeps later records | It follows the specified change; the former case is kept for a corrected batch. |
| `CoordinatorScenario`, `CoordinatorAvailabilityTest`, `MonotonicCutTest`, `ReplyLogTest`, `ReplyLogSimulationTest`, `SiteAgeTest`, `CodecTest`, `TierModel` | Stricter |
| `UncertainSitesTest`, `SpeculationTest`, `ResultStoreTest`, `DisclosureTest`, Python's tests | As strict |
| `backgroundGrowthPollsAWideMarginInShortSteps` measures only the first tier | Too weak: with `MAX_MARGIN_POLLS` raised to 2^29, its largest step is still 15,955 itemsets, and it passes. |

## At a7face9c

A model that had not written the code ran the independent history checker on sites with spares, for five seeds of about four minutes. It found no violation in 308,490 checks of
17,626 operations under 164 faults: 44 stops, 15 pauses, 63 link faults, and 23 old, 12 empty and 7 corrupt disks. The checker detected all 23 planted errors.

Two further seeds had large plans, links of 2 Mbit/s, new items, expiries and 12 faults. Their 384 trees of up to 213,864 rows equalled brute-force counts, and 350 trees equalled
their NDJSON. They had only about five deferred replies, and only class loading shows that the join codec ran.

Not covered: locality, tags, TLS, full disks, power loss, `restore-site`, clocks and the automatic window. With one link between two coordinators blocked, one of them
restarted its Raft server twice. No check failed then. That was [O200](../bugs/coordinators/o200-candidate-restarts-server.md).

## The seventh check

This one covers the changes since b8a9c203. The checker is a model that wrote none of them; it wrote the fix of O290, which has had no other review. It found no wrong count, unsound bound or lost write.

### Method

A secured deployment had three coordinators and five site processes, with a proxy in each direction between each two. A *wide* run had 13 sites, two aggregators and results of up to about 330,000 rows; a *deep* run had 4 sites and 1.1 million.
Two sites had spares, and one a link of 3 or 4 Mbit/s. Three analysts used the Java client, one of them with masks, and a fourth the Python client. Writers sent small batches, whole days, expiries, sales, launches, amounts and erasures.

Each basket has items of only one of 26 departments of 16 items. A superset sum over 16 bits then gives the count of **every** itemset at any cut, so each result was checked whole, also for missing rows.
An agent counted the calls of chosen methods in a file that survives kills. From the third run on it also lowered size thresholds, such as those of a large plan, the watermark and the join codec, and made the election timeout fall 25 times faster.
The first two runs, with the real thresholds, had no surge and only 11 deferred replies. A short run with a wrong count and a wrong acknowledgement planted in the oracle failed all 35 of its exact answers on both rules.

| Build | Shape | Faults | Writes | Results checked | Finding |
|---|---|---|---|---|---|
| 14065deb | Wide | 14 | 1,074 | 135 | |
| cf048cc6 | Deep | 34 | 1,040 | 283 | The refusal below |
| 753bae85 | Wide | 47 | 2,327 | 498 | |
| be481dbe | Deep; the only run with the optimizing compiler | 25 | 1,644 | 290 | The refusal |
| 188a51a3 | Wide, with scopes and item groups from here on | 25 | 1,631 | 308 | |
| b4f91f7f | Deep | 25 | 1,152 | 192 | O290, once; the refusal |
| 3ec6d14f | Wide, with retirements and additions | 37 | 1,867 | 461 | |
| 3ec6d14f | Wide, a site off nearly throughout | 8 | 825 | 174 | O290, in 4 of 134 converged answers |
| 9ad6a60e with the fix | The same seed, and then all faults | 35 | 1,725 | 679 | None in 222 converged answers |

The 250 faults are kills, pauses, blocked, reset and delayed links, 9 old disks and 10 empty ones. After each round all processes became ready and answers exact, within 36 s on four shared cores.

| Promise | Checks | Mechanisms that the counters show |
|---|---|---|
| Exact counts and sets; sound intervals and unlisted bounds | 1,902 and 1,118 results, with 462 million rows | 20,890 unit increments, 794 byte vectors, 270 forecasts, 358 join-coded and 526 deferred replies, 10 checkpoints with deferred excesses, 1,997 held replies, 3.6 million baskets in surge scans, 759 starts from a deeper tier |
| The same after a failover | 74 queries had answers of two leaders | 84 terms, 496 restored tiers, 608 checkpoints, 329 rounds of the cleaner |
| The clients' rows equal the NDJSON | 808 after a base, 1,321 others; 261 in Python against Arrow | 1,228 trees after a base, 35 equal to it; 74 checked results of over a million rows came as differences |
| Masks | 836 results, with 4.7 million lower bounds of 0 | |
| Freshness; monotonic cuts and no omitted site; no lag before 1.8 s | 2,448, 4,885 and 142 lines | 317 early snapshots, 284 prepared lagging answers, 5,650 tests of a snapshot for reuse |
| `status` shows no earlier cut; the audit line precedes an answer | 3,573; 1,810 | |
| Values, whole or partial | 2,632 rows of 330 replies, 139 of them partial | |
| No file of a running node or a later backup has an erased item | 67 erasures, sent to any node, 6 with a node off; 27 backups | The last three runs also decoded the amounts. The search found the kept items, except in one run that had erased them all. |

### Findings

- [O290](../bugs/results/o290-order-of-ties.md): two orders of one converged result.
- In all three deep runs, the first queries for 1.08 million itemsets got `RESULT_TOO_LARGE`, "extrapolated from higher thresholds", for up to 31 s. Their growth ends at 16 items, which no extrapolation sees. The docs state that it is no proof.
- **The check missed [S312](../bugs/security/s310-s312-new-analyses.md)**, which the builds of eight runs had. Its mask rule covers such a bound, so presumably no result had the counts and expiries that it needs.

Wrong suspicions, by reading: a chain of bases that names one result twice gets a cached tree (it is encoded again); concurrent readers retract polled excesses twice; a short in `Totals` overflows.

### Not reached

- The flush of a stripe in `Totals`, which needs about 130 byte vectors in one tier. Aggregators do not sum.
- Probes of both copies and the shortened election timeout ran, but nothing measured their effect. No run had packet loss, 64 sites, a follower's warm-up, or an election that a counter attributes to the tie-break.
- No counter shows a follower's deletion during a replay, a probe kept across a membership change, C210's rule, or the order of replies on a link.
- Power loss, corrupt or full disks, clocks, watches, rules, the adjusted lift, `topK`, saved results and restricted searches.

### The fault scripts

They ran once each, at 14065deb or 753bae85, with only the first compiler. Seven of the passes are second attempts. Three first ones did not start, one of them because a port was in use. Three reached the runner's limit of 330 s, and
`replaced_receipts_delay_warm_query` had a ratio of 2.2 on busy cores, where it allows 2. Those four passed at 3ec6d14f with the default compiler, the last with 0.8.

Of the 150 regression scripts 134 pass, and of the five open ones three. No failure is a new bug.

| Script | Verdict | Project test |
|---|---|---|
| `interrupted_replacement_stops_writes` (open) | It asserts a frozen epoch, which no longer exists. It passes without that line. | `FailoverTest.writesResumeWithinFiveSecondsOfLosingAnyMachine` |
| `upgrade_stops_writes_at_waiting_sites` (open) | **It fails as written:** it upgrades the coordinator first, and the waiting sites run the old code. It passes in the changelog's order. | `UpgradeTest.sitesTakeWritesBeforeTheCoordinatorIsUpgraded`, `EarlierReleasesTest` |
| `backup_accepts_outdated_log` | It waits for a former message, and passes with the current one | `BackupTest.backupOfAnOldDiskFailsWhileNoCopyServes` |
| `python_error_contract` | It passes once it names the date column | `test_refusal_after_a_write_is_no_input_error` |
| `uncertain_site_delays_other_scope` | **A promise was withdrawn:** after a reboot, a scoped query waits for every site, as the changelog says | `MonotonicCutTest.unheardSiteDelaysEveryScope` asserts the wait |
| `python_frame_differs_from_ingest` | Python refuses, and stores nothing, where `ingest` reads a printed list | `test_frame_gives_the_counts_of_ingest`, after the refusal's advice |
| `additional_repeats_directory_files`, `expire_source_removes_earlier_loads`, `replaced_baskets_reported_as_present` | Outdated setups | [Listed](../decisions/ingest-command.md) |
| `batch_id_prefix_drops_receipts`, `lost_vector_blocks_converged_answer`, `upgraded_tier_blocks_converged_answer` (not run) | Outdated setups | [T5](../bugs/tests/t3-t6-test-gaps.md) |
| `replaced_disk_suspends_expiry_at_idle_site` | Outdated setup | `AutomaticWindowTest.emptyDiskOfAnIdlePrimaryDoesNotSuspendExpiry` |
| `scope_difference_reveals_masked_count`, `title_line_read_as_basket`, `two_restarted_coordinators_wait` | Documented limits | |
| `abandoned_queries_delay_warm_query` | The known missed target: the p99 rose from 0.078 to 0.334 s | |
| `zstd_frames_fail_in_httpx` | Not checked: the package `zstandard` could not be installed | `ZstdPartCompressorTest` asserts one frame |

The checker confirmed that these tests exist, but read only the body of `test_frame_gives_the_counts_of_ingest`.

### Reviews of the changed tests

Up to 4f64e169, no fault test lost a seed or a fault, or got a looser assertion, except as follows.

| Change | Verdict |
|---|---|
| Only the first compiler in the processes of system tests | **Weaker in coverage.** Those processes count with the scalar kernel, and have no optimized code that could reorder a race. Nine classes keep the optimizing compiler. The proxied fault tests already ran without it. |
| Each file of browser tests has the timeout that all shared | **Looser**, as a guard against a hang. No assertion changed. |
| `StandbyBoundsTest` is deleted with its mechanism | **Weaker:** it also asserted a converged answer after a failover beside an absent site, in three scripted cases. They have since returned as `SuccessorConvergenceTest`. |
| The loading model has 48 seeds for each cluster | As strict: the default run had one cluster of 48, and a long run has twice the faults for each seed |
| Three rules of the loading model follow the site | Fitted to the product, so they are no independent evidence. Each concerns the state after an expiry, and none counts a basket twice. The docs state none of the three, and the default run lacks their seeds (477, 490, 1639). |
| `CoordinatorHeapTest` adds a heap size | Stricter, but it still kills the coordinator before the checkpoint that caused C260; `CountSumsTest` has that |
| `ReplyBurstTest` and `EarlySnapshotTest` lower the size of a large plan | As strict; they need that to reach their mechanisms |
| `TagsTest`, `ValuesTest`, `TreeResultTest`, `ExcessTableTest`, `RandomWorkload`, `OutdatedCountsTest` | They follow specified changes, or are stricter |

### Finding a change's package

From the README and `docs/architecture.md` alone, the checker named the right package for eight of ten changes. It missed the retry of a request to a site (`engine.sites`, not `routing`) and a field of the audit log (`api.disclosure`, not `server`). The page now has both.

## The eighth check

This one covers the changes since ede646eb, and what the seventh had not reached. The checker is a model that wrote none of the product, except the fix of O360, which has had no other review.
It found no wrong count, unsound bound or lost write. [The promises](promises.md) lists which of them a history checks.

### Method

Two tools ran real processes, each cluster in its own network namespace with a loopback device of 1,500 bytes. `nftables` dropped packets at random, so TCP retransmitted them: 1.5% on the slow site's links and 0.1% on the others
throughout a large history, and 2 to 25% as a fault. Neither tool is in the repository: they are dense scripts that depend on root and on an agent that rewrites classes.

| Tool | Cluster and oracle | Added for this check |
|---|---|---|
| Large | That of the [seventh check](#the-seventh-check) | Two watches; the 100 most confident rules of a consequent; both aggregators killed, paused or isolated; all coordinators killed; flipped bytes and truncations in the reply log; a site that gains a popular department while it is retired, and is added under faults |
| Small | 3 coordinators, 2 aggregators and 5 sites, 3 with spares. With 16 items, it has the count of every itemset in every scope. | A loader that predicts each keyed load from the documents; tags, weekdays and item groups; grouped counts and trends; its own decoders of `tree`, its packed form, `arrow`, `parquet` and `csv`; current listings |

The agent counted the executions of each source line that a checked commit wrote. In most runs it also lowered size thresholds, and in five the size of a chunk and of the bulk window.

The small checker detected all 48 errors that were planted in a record, 25 of them in the new kinds. With wrong counts planted in the large oracle, the rules of exact counts (42 of 42), watched sets (97 of 97) and association rules (5 of 5) failed.

### Runs

| Build | Tool, seed | Particular to it | Faults | Writes | Answers | Watch lines | Finding |
|---|---|---|---|---|---|---|---|
| bfbadaee | Large, 4411 | | 56 | 3,000 | 1,042 | 703 | |
| bfbadaee | Large, 4412 | Count-ahead, no aggregator | 33 | 2,202 | 606 | 470 | |
| bfbadaee | Large, 4413 | **Real thresholds** and the optimizing compiler; 409,000 baskets, a plan of 1.46M itemsets, a link of 2 Mbit/s | 59 | 4,173 | 741 | 777 | The refusal |
| bfbadaee | Large, 4414 | The optimizing compiler | 26 | 1,949 | 448 | 348 | |
| bfbadaee | Small, 4421 | Membership changes | 25 | 4,558 | 897 | 398 | The tool's error |
| bfbadaee | Small, 4421 | The corrected tool | 63 | 6,983 | 1,215 | 525 | |
| bfbadaee | Small, 4422 | Real thresholds; single faults of 24 s, with rules for service during them | 18 | 10,724 | 2,075 | 788 | |
| bfbadaee | Small, 4423 | 2% loss, count-ahead, no aggregator | 64 | 7,866 | 1,112 | 448 | |
| bfbadaee | Small, 4425 | A site is off for 40 s in each round | 26 | 6,323 | 678 | 448 | O360, in trends |
| 401e1db0 | Small, 4425 | The same | 26 | 6,013 | 729 | 496 | O360, in a query |
| 401e1db0 | Large, 4415 | | 23 | 1,551 | 538 | 309 | |
| 5af1fba1 | Small, 4425 | Twice the analysts, for 215 s instead of 360 | 15 | 5,129 | 910 | 135 | O361 |

The first eleven runs had 419 faults. They include 35 empty, 30 old and 24 corrupt disks, 68 faults of aggregators and 39,747 dropped packets. After each round of a large run, all processes were ready and answers exact within 26 s.

| Checked in those runs | Number |
|---|---|
| Whole large results, with 576 million rows; those above a million rows | 3,375; 214 |
| Answers of the small tool: exact, exact with lagging sites, approximate, converged | 2,715; 59; 3,592; 340 |
| Watch lines; converged ones | 5,710; 1,013 |
| Downloads of rules | 1,252 |
| Requests of keyed loads and expiries, with a listing of the partitions after each load; refusals among them | 10,614; 847 |
| Downloads in the five formats, compared in order; the Java client's trees against NDJSON | 1,580; 2,100 |
| Answers with tags, weekdays and item groups | 2,545; 2,003; 1,404 |
| Comparisons, counts, trends and substitutes | 635; 908; 477; 387 |
| Retirements and additions; replacements of a site's node | 71; 61 |

### Findings

- [O360](../bugs/queries/o360-timeout-of-a-count.md): the check of a scope did not count toward `timeoutMs`. After both fixes, the 40 queries, counts and trends with tags that reached their timeout ended at most 0.17 s late, with checks of up to 3.4 s.
- **O361, open.** In one stream, `unlistedUpperBound` rose from 146 to 186 at one cut, against P33. Both bounds were true, and below the `minCount` of 600, so both listings were complete.
  The scope had weekdays and one site, which became unreachable between the two answers. `Approximation.refines` accepts any unlisted bound below `minCount`, which `ApproximationTest` shows.
  0.4.0 has the same line, and its rule `REFINEMENT` permits the rise. Without that exception, such an answer would copy its whole plan and stop sharing its rows with other streams; that cost is unmeasured, so the line stays.
- **The tool's error.** It ran `replace-node` for a node that it had killed, and then waited 100 s for that node's readiness. Since 0.5.0 the command removes a silent node, as the changelog says. The tool now runs `add-site` afterwards,
  with the same rule for recovery. The repeated seed removed that node again, and recovered. Nobody else has reviewed this change.
- **The refusal** of the seventh check remains: in the run with results of 1.1 million itemsets, ten queries got `RESULT_TOO_LARGE` by extrapolation, although the limit is 5 million.
- The loader's model was wrong twice, and the documents right. An earlier version of a voided receipt counts as outdated and not as voided. The first load of a sale whose void came first stores its id, so it is no duplicate.

### Reach

| Change | Executed lines |
|---|---|
| The candidate search (4824dffa); the first page (cff87c01) | 67 of 67; 13 of 13 |
| Growth and added sites (bfbadaee, 876cf1df, c90ee8d1, 8110dc09) | 113 of 113 |
| Borrowed vectors and absent sites' items (20453562, b9c965ab, aca69a06) | 58 of 60. Missing: a fork that starts from empty counts, and a failed read. |
| Cancelled replies (dd599e62) | 48 of 50. Missing: an unknown frame type, and a revocation. With the real sizes, 21 replies were cancelled in mid-message. |
| The reply log's order of reads (9d54bf2b); a spare's absence (a6e39859) | 12 of 12; 5 of 5 |
| The four mechanisms that the seventh check could not show (7e2a7c83, 5c7febd2, b49f1534, ce78a00a) | 61 of 61 |

An executed line does not prove that each of its conditions occurred. The bulk window's change (c45fbb8b) has only constants; seeds 4411, 4413, 4415, 4421 and 4422 ran with them.

### Not reached

- An outage so wide that the limit on borrowed vectors applies; more than 13 sites; a site that was never a member.
- Packet loss together with a real round trip: the delay of the slow site is emulated above TCP.
- Power loss, which has [its own run](power-loss.md); full disks, clocks, the automatic window, `restore-site`, upgrades and the commands' reading of files.
- `claim`, adoptions, day rules, the filter `search`, the adjusted lift, recommendations, and analysts' scopes with tags.
