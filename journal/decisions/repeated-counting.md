# Repeated counting at a site

## Problem

With 600 sites, the site machines of 0.5.0 spent 6 to 7 of 8 cores on background scans without any write, and an expiry of 14 of 90 days
had 28 timeouts. Two scripts showed a standby that restored a checkpoint at each step, and a log that reclaimed batches before a tier had
subtracted them. The other causes came from reading the code, and from a build that logged each scan and move with its reason.

| Cause | What was repeated |
|---|---|
| The log kept expired payloads by bytes alone | A recount, or a refusal and then the whole vector |
| A quota that fell by an eighth made a recount due | Every plan at both copies, all at the same time |
| A pass over expired baskets listed the implicit candidates, whose decreases lower no bound | Most of the pass at a small site |
| The cache freed expired batches after 0.5 s | Their decoding, for each tier |
| A standby dropped a version before it had derived the next | A restore and all steps since, or a recount |
| A recount belonged to a version | Each step cancelled it, and the next version began again |
| A returning copy derived the active version in the background, and then dropped the site's own | A recount of the base, in the catch-up |
| Counts that were ahead of a request moved back and then forward | The backlog twice, or three times around a step in place |

## Method

`ExpiryBenchmark` and `CatchUpBenchmark`: one site with plans of 35,000, 1.5M and 7M itemsets, in CPU seconds of one thread, on an idle machine
of 32 cores. Each range is three runs that alternated with a05a61e1. "Without" is the new code with that one change switched off. The new
code's 15 variants ran side by side, against 6 processes of a05a61e1. The log is in memory, so reading a batch costs only its coding as a segment.

## An expiry of 14 of 90 days

The limit is one scan of the expired baskets for each plan. The three recounts of 6.3M baskets take 15.3 s, so 1.17M take **2.8 s**.

| 7.5M baskets, s | Refresh at 0.05% | 0.005% | 0.002% | Background afterwards |
|---|---|---|---|---|
| a05a61e1 | 0.57-0.66 | 1.5-2.0 | 4.8-6.3 | 15.3-18.9 |
| All changes | 0.39-0.56 | 1.3-1.5 | 3.3-3.5 | 0.39-0.43 |
| Without the rule by margin | 0.39-0.43 | 1.2-1.4 | 3.3-3.5 | 14.7-15.4 |
| Without the omission | 0.38-0.40 | 1.6-1.7 | 4.8-5.5 | 0.41-0.42 |
| Without the cached batches | 0.51-0.62 | 1.4 | 3.3-3.5 | 0.38-0.42 |

| 2M baskets, s | Refresh at 0.05% | 0.005% | 0.002% | Background afterwards | In the next day |
|---|---|---|---|---|---|
| a05a61e1 | 0.17-0.18 | 1.0-1.2 | 4.8-6.3 | 5.6-6.2 | 0.29-0.32 |
| All changes | 0.13-0.21 | 0.65-0.79 | 2.4-2.7 | 0.48-0.63 | 3.5-3.7 |
| Without the omission | 0.13-0.20 | 1.0-1.7 | 4.8-8.5 | 0.57-0.68 | 3.4-3.7 |

The full-size site went from 22-28 s to 5.4-6.0 s, twice the limit. In a profile, three quarters of the updates are the kernel, which visits nearly
every node of the deep plan however few the baskets. For that reason the small site is at about four times its limit.

### Recounts by margin

A recount is due when little is left of the margin that it would restore, and no longer when the quota has fallen by an eighth. With the watermark at
half the quota, the common bound is at most three quarters of it, which an expiry of 16% leaves at 0.89.

Wrong guess: that the recounts on the path came from that rule. After 20 ordinary days the smallest tier of a05a61e1 recounted *during* the
expiry's refresh (3.1 s against 0.5 s, on a shared machine), because omissions had raised its watermark to nearly three quarters. They may now raise the
common bound only to 13/16 of the peak quota, so a sixth of the window can expire at any age.

| Option | Decision |
|---|---|
| Keep the suspects below 0.8 of the quota too | Rejected: an earlier trial of a lower scan bound made 856 scans instead of 35. The expiry counts those that pass the quota, in 0.3 s. |
| Recount the smaller tiers from the deep one | Not built: the leader holds the deep tier back in just this event |
| A watermark of 5/8, for plans that must leave 1/2 | Not built: no plan in these runs left it. At 3/4, this expiry can still force a recount on the path. |

**Costs.** The recount is deferred, not avoided for good: the sketch overflows sooner under the lower quota, at the small site within the next day. Sites reach that
at different times. Until then there are more suspect scans (14 against 2 in two days), and a day's refreshes took 7.8-8.5 s against 6.8-7.2 s. A second large
expiry, or a lowering by over a tenth, may recount on the path before that. A step that lowers the support by an eighth still starts a
background recount, because analysts lower in steps.

### Omitting implicit candidates

Only a suspect's bound falls with an expiry, so a pass that changes much of the plan now asks the kernel for explicit candidates and suspects alone. An earlier trial
([site-steps.md](site-steps.md)) omitted up to an eighth of the quota for one day, and gained nothing. The gain is largest where the margin allowed almost no omission.

### Holding the batches

The cache keeps expired batches until each active plan has subtracted them, for at most 30 s. The gain above is 0.1 s and within the noise of one run. A real log adds
reading and decoding, which was not measured. The cost is that the window's memory falls up to 30 s later. The first version also held
replaced revisions, which no move reads: a stream of corrections would have kept up to 60 copies of their batch.

| Option for the log | Decision |
|---|---|
| Keep what the counted plans and open requests need | Rejected: a standby does not know the leader's position, a restarted copy knows nothing, and the leader holds back a refresh without any open request |
| Let the leader announce its positions | Rejected: one message goes to all sites, and a site that is cut off hears none |
| A quarter of the window instead of a tenth | Rejected: a sliding window would always use it |
| Keep every expired payload for a day, within a disk limit | Chosen. It covers all of the above and retained results, and a day of a sliding window is below the tenth anyway. |

The ages come from `RecordAges`, whose samples are 17 hours apart and survive restarts, so there is no new format. An almost full disk ends the hold within 2 s,
also without a write; that had stopped the [earlier attempt](../bugs/results/o22-reclaimed-subsets.md). In the script, 2,000,000 recounted baskets became 0.

**Cost.** After a bulk expiry, up to 256 MiB or half of the window's bytes stay on disk for one to two days, also in backups and in a new copy's transfer.

## Counts at another position or version

The backlog is one day, 83,000 baskets. The limit is one pass over it for each plan, about 2.4 s in all, and nothing if the background has made it.

| Event, s | Code | 0.05% | 0.005% | 0.002% |
|---|---|---|---|---|
| A standby is asked for the backlog | a05a61e1 | 0.09-0.10 | 0.89-1.08 | 3.1-3.7 |
| | All changes | 0.08 | 0.48-0.56 | 1.5-1.8 |
| | Without the fork | 0.13 | 0.93-1.02 | 3.2-3.3 |
| The same after a step in place | a05a61e1 | 0.61-0.78 | 1.5-1.9 | 5.0-6.0 |
| | All changes | 0.16 | 0.52-0.54 | 2.1-2.2 |
| | Without the step's fork | 0.49-0.55 | 1.5-1.7 | 4.6-4.8 |
| A catch-up that the leader requests 18 s after the return | a05a61e1 | 2.3-2.8 | 5.6-7.8 | 10.0-11.8 |
| | All changes | 0.01 | 0.10-0.13 | 0.43-0.48 |
| | Without keeping the base | 0.08-0.12 | 0.59-0.85 | 2.2-2.3 |
| | Also without the reversal | 2.5-3.4 | 6.0-6.3 | 10.0-10.6 |
| A standby has dropped the base, but still has its checkpoint | a05a61e1 | 0.03-0.04 | 0.20-0.31 | 0.84-0.93 |
| | All changes | 0.07-0.09 | 0.57-0.71 | 2.0-2.4 |

**The fork.** A reply is a difference of two reports, so counts that are ahead stay where they are, and a fork moves back with its changes recorded. The
bounds then take no increase twice. Moving back over the 14 days costs 1.4 times the move forward; at 2M baskets it overflowed the deep tier's suspects and recounted.
Letting a copy that is cut off prepare its reply in the background was rejected: the changes take 16 bytes each, and the smaller tiers need under a second anyway.

**The reversal.** A later version has every count of an earlier one. `BorderCounts.revertSteps` returns the polled itemsets to the candidates, and removes the joins
of later expansions. It also serves a new leader whose log ends before a step. **The last two rows are its cost:** it is preferred to a checkpoint, which is nearer for the
at most 30 s until the later version replaces it. Choosing the nearer one needs the checkpoint's position before its file is read, and was not built.

**Keeping the base** applies only for 2 minutes after a silence of the leader. Keeping every listed version was rejected, because each absent site pins one for
as long as it is off.

**A former primary** kept its position for an hour after its last request. It now follows the log once it has heard the leader for 30 s without a request and is
10,000 baskets behind. A unit test shows it; its gain is not measured.

## Steps

A tier's best counts stay until their successor is counted. Only its plan tells which tier a new version belongs to, so that is fetched at once, and a discarded tier is freed
when it has arrived, or after 30 s. A recount runs on as `TierTightening`, and then takes the steps that have overtaken it; a standby takes its next step from the result.

`replay --workload launch` with 3 sites, 12M baskets, a floor of 0.003% and seed 5, once each. The counts are of all six copies, and include the first builds:

| | Steps | Restored checkpoints | Updated baskets | `expansion` | `surge` | `suspects` | `recount` |
|---|---|---|---|---|---|---|---|
| a05a61e1 | 34 | 41 | 315,000 | 506M | 36M | 24M | 51M |
| All changes | 35 | 0 | 208,000 | 483M | 28M | 20M | 48M |

In the script with six steps, the standby restored 6 checkpoints and now none. Wrong guess: that a launch starts recounts. This one started none after the first builds, so
the gain of finishing a recount shows only in a unit test, as one recount instead of two. Forecasts were not repeated either: across a restart and a return in `measure-recovery`, each large tier had one.

## After a power loss

The leader lists the active versions by size, and a copy counts them in that order. One run with real processes on a shared machine, one core for each copy, 10 Mbit/s and
tiers of 38,000, 1.3M and 5.6M itemsets: after the primary was killed, the three were exact in 0.11, 0.11 and 0.15 s. After both copies were killed, they were ready in 4.5 s, and
the tiers followed 0.1, 5.9 and 9.2 s later. There is no such run of a05a61e1.

## Tests

`RepeatedCountingTest` has a case for each change except the omission, which changes no count, and each was seen to fail with its change switched off. `BorderPropertyTest`
has a new scenario in which held scans overlap steps, bulk expiries, lost replies and outages. Of six planted bugs it found five in its 200 seeds: two in the reversal (17 and 9 seeds), one in the fork (79), one in
the omission (105), and a recount that is installed without its steps (2). A reversal that keeps later suspects survived, and has a case in `BorderCountsTest`.
`ExpiryHoldTest`, `LogStoreTest` and `ErasureTest` cover the hold and its ends, and a third of the seeded cluster simulations have it.

## Left

- Each step of the deepest tier reads the window at both copies, 0.2 to 0.3 s even for a few itemsets. `expansion` scans are 80% of that launch's scanned baskets. The standby took 51 steps
  against 64; one in 10 s would save most of them, and cost a takeover that step.
- The copies of a site share no scan, so an expiry is counted twice.
- A checkpoint does not store how much of its watermark is from omissions, so a restarted copy recounts later than it should.
