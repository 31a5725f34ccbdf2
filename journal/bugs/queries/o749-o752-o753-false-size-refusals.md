# O749, O752, O753: `RESULT_TOO_LARGE` for results within the limit

## O753, fixed

**Found by** the review of C46. A step of a `topK` search was refused for itemsets that a slow site had expired. Such a step does not wait, so that the search can raise its threshold.

**Fix.** That refusal now names the slow sites if their changes could avert it. If the whole search then fails, it runs once more, and its steps wait. Making every step wait was rejected in C46.

**Cost.** Such a search repeats its attempts, and can end with `TIMEOUT` instead of the refusal.

**Tests.** `ConvergedAnswerTest.topKWaitsForASlowSiteOnlyBeforeItWouldFail`, not run without the fix. `OutdatedCountsTest.uncountedExpiryRefusesNoTopKStep` was expected to fail. It now sends a step
of the repeated search, because `refusalWaitsForASlowSiteWhoseChangesMayShrinkTheResult` demands the early refusal of a first one in the same situation.
C46 suspected this of restricted results too. Two simulated attempts with `maxLength` were not refused.

## O749, partly fixed

**Found by** the independent test of the limits. 20 baskets of 2,300 items at a small site refused a result of under 100,000 itemsets. Every pair exceeds that site's quota, so it refused each step.

**Fix.** Once a site refuses a single expansion, a step raises the plan's minimum quota by all that the margin allows, up to 64. The quota support changes by one bit with it, because several classes take equal supports for equal quotas.

**Open.** A plan has one minimum for all sites. With many small sites their sum reaches `minCount` first: in the script, seven times 20 exceeds 100. A quota for one site needs a new plan format.
The script passed in its one run, but already before this fix, so that proves nothing.

**Cost.** A hopeless query at a chain with small sites takes another round of shrinking steps before its refusal.

**Tests.** `FalseRefusalTest.longBasketsAtASmallSiteRefuseNoSmallResult`, which was expected to fail. `longBasketsAtOneOfManySmallSitesRefuseNoSmallResult` is expected to fail.

## O752, open

**Found by** the seventh and eighth [fault checks](../../measurements/fault-check.md). 1.1M itemsets were refused under a limit of 5M. `SizeCurve.estimateMinSize` extrapolates a growth that ends below the counted thresholds.

Counts above a threshold say nothing about those below it, so only counting up to the limit tells this case from a mistyped threshold. These options were weighed, and none was built.

| Option | Why not |
|---|---|
| Refuse only on proof | That is [O175](o175-mistyped-threshold-after-expiry.md): one typo at full size made each site count 32M candidates, and delayed the deep tier by 141 s |
| Count if the estimate is within some multiple of the limit | It only moves the bug, and turns today's quick refusals just below the deepest tier into minutes |
| Count if the request is repeated | Scripts and the console repeat typos too |

A request field that asks for the proof would decide it, but is a feature.

**Test.** `FalseRefusalTest.resultWhoseGrowthEndsIsAnswered` is expected to fail.
