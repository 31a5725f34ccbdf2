# The independent fault check of the changes at the limits

A model that wrote none of these changes checked commit 8fed1f13 on real processes. It found no wrong count or bound, no lost write and no crash.
After its faults and writes had ended, each cluster with large plans gave an exact answer. Two changed tests are looser than before, and one coverage assertion is weaker.

The runs shared 6 cores with each other and with the test suite, at a load of up to 209 on 32 cores. They say nothing about times, many queries timed out, and a
wait that ends by itself within a minute could not be told from overload.

## Histories

Each cluster had 3 coordinators, 2 aggregators and 6 site processes behind a link proxy. A checker regenerated the baskets, and mined them at the cut of each sampled answer.
The load had 2,000 items, launches, corrections, scopes, `topK`, counts and watches. Outside the upgrades, every 15 to 35 s all six sites expired 5 of their 30 dates, and later reloaded them in a burst.
The window also shrank by up to 6 days at once.

| Seed | Faults | Itemsets in the last deep answer | Exact answers | Converged | Rows checked |
|---|---|---|---|---|---|
| 92001 | Mixed | 321,000 | 4 | 16 | 7.1 million |
| 92004 | Mixed, and one link always slow | 191,000 | 246 | 68 | 26.8 million |
| 92005 | Mixed, with a million baskets | 502,000 | 13 | 14 | 5.3 million |
| 92008 | Mixed, two links always slow, no erasures | 1,141,000 | 31 | 13 | 18.6 million |
| 92006 | Only slow, delayed and paused sites, up to four of the six processes | 117,000 | 62 | 20 | 5.5 million |
| 92002 | Upgrade from 0.5.0 and rollback, three links slow | 451,000 | 36 | 14 | 18.3 million |
| 92007 | The same, one link slow | 114,000 | 173 | 6 | 14.0 million |
| 92009 | Upgrade and `finalize-upgrade`, three links slow, no erasures | 118,000 | 96 | 3 | 7.6 million |

Mixed faults are kills, pauses, partitions, resets, links of 60 kB/s, and old or empty disks. They included 8 restarts of all coordinators, 4 of them with one disk old, empty or corrupt.
An upgrade restarted the processes in random order, with a large expiry before every third one, and ended with a kill of all coordinators.
All 19,556 acknowledged inserts and expiries of batches kept their sequence. None of the 117 answers with a late site came before 1.8 s or with `allowLag: none`.

Two more histories (92003, 92011) had 16 items, every kind of request, and disk errors: 60 faults and 112,872 checks. Their checker now accepts a group's `basketCountBounds` if a site lags.

## Reports that were no new bugs

| Report | Cause |
|---|---|
| Counts and bounds one or two baskets too low (92002) | The checker matched an erasure that had got 404 to the log line of a later one. With that fixed, the same history passes. |
| Four deep queries timed out after 60 s (92002) | One ran on 0.5.0 before the upgrade, two after the rollback, and one between them. Three had slow links, and all ran beside writes at the highest load. Without those the answer took 4.5 s. |
| A save took 68 s, and its repeats got `OVERLOADED` (92003) | The leader's disk failed reads, which is C744 |
| One `OVERLOADED` for a filter on a deep result (92005) | The documented limit of the heap for filters, at a heap of 1.5 GB. What else held that memory was not traced. |
| A node never became ready (92011) | The load had declared it lost while it was off |

## Formats before `finalize-upgrade`

The diff of the `.proto` files adds only fields that 0.5.0 ignores. The one new stored form, sign coding 2, is sent only for `accepts_negation`, which needs cluster version 6.
A leader omits a kept sum only for a follower that lists it, and the bulk messages still use 8 lanes. After both rollbacks, 0.5.0 discarded no tier as unreadable, and its answers were right.
The gate of `accepts_negation` has no test in the project.

## Erasure of a held batch

A site expired 22 batches of about 3 MB. After 20 s all three nodes still had the first one, which 0.5.0 had removed by then. An erasure then removed a receipt's items from every file,
its Zstandard frames and the shared memory: with and without dates, after restarts, with the replica off, and after two disks had been emptied in turn.

## Changed tests

| Test | Judgement |
|---|---|
| `FollowModelTest` (6331eddc) | **Looser.** It now permits the rejection of a newer file whose receipt an older file gained later, and then loads that receipt itself. It does not require that rejection, and still expects the newer file to win, so it cannot detect L902. Only `FeedOrderTest` does. |
| `OutdatedCountsTest`, C6 and C47 | **Looser than the old promise.** They expected an exact answer while the sites stay slow. They are strict for the new rule, but that rule is a weaker promise. |
| `ClusterSimulationTest` | **Weaker coverage.** `window.scan.preemptions` now also counts overtaken queued tasks, so no seed has to suspend a scan. |
| `SharedResourcesTest` to `UrgencyTest` | As strict: each of the four cases has a counterpart on real threads |
| `ReplyOrderTest` | As strict: it asserts a total order. It no longer compares a cold step and a cold refresh of equal size. |
| `ScopeResolutionTest`, O22 | As strict. The old case passes only with the hold, which is the default, and the larger one still fails. |
| `ReplyLogTest` and `ReplyLogSizeTest` (O750, O751), `LostHistoryTest`, `FenceTest` | Stricter: they assert the fix |
| `MutualTlsTest` | Stricter: two services |
| `CoordinatorRestartTest.backlogStaysShortWhenCheckpointsAreSlow` | It is new. Its commits were tripled when the backlog ratio rose from 4 to 10, so its bound of 0.3 permits about three times the bytes. |
| `SimulatedTuning` | The same draws, but a third of the seeds hold expired batches, and so reclaim less |

## Not tried

- Reply logs above 2 GB, and so parts and kept sums, also with a peer of 0.5.0. Plans above 4 million itemsets, and so the pause of an unused deep tier.
- A nearly full disk at a leader, or at a site that holds expired batches. The end of the hold after a day.
- Many copies in one small heap, power loss, TLS, masking and the console.
- A comparison of a faulty with an undisturbed site was stopped after 400 s without a result.
