# O749, O752, O753: `RESULT_TOO_LARGE` for results within the limit

**Open.** No fix was attempted. Each test is expected to fail.

| Id | Found by | How it showed | Cause | Test |
|---|---|---|---|---|
| O749 | The independent test of the limits | 20 baskets of 2,300 items at a small site refused a result of under 100,000 itemsets | Every pair exceeds that site's quota, so it refuses each step. Nothing raises the quota, although the margin has room. | `FalseRefusalTest.longBasketsAtASmallSiteRefuseNoSmallResult` |
| O752 | The seventh and eighth [fault checks](../../measurements/fault-check.md) | 1.1M itemsets were refused under a limit of 5M | `SizeCurve.estimateMinSize` extrapolates a growth that ends below the counted thresholds | `FalseRefusalTest.resultWhoseGrowthEndsIsAnswered` |
| O753 | The review of C46 | A step of a `topK` search is refused for itemsets that a slow site has expired | Such a step does not wait for the site, so that the search can raise its threshold | `OutdatedCountsTest.uncountedExpiryRefusesNoTopKStep` |

C46 suspected O753 of restricted results too. Two simulated attempts with `maxLength` were not refused.
