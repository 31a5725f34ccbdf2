# O175: after an expiry, a mistyped threshold was counted instead of refused

**Found** in the log of a real day on multiplied sites. A query at 0.00005% arrived during the nightly expiry, and forked the tier of 9M itemsets at a tenth of its support. The sites counted
32M candidates each before they refused, and the deep tier's next step took 141 s.

**Cause.** A predicted refusal assumes that every basket that has expired since the size curve had the itemsets in question, so an uncounted day rules it out. The policy waited for a new
curve only from a backlog of 5% of the window on, and a day is 1%.

**Fix.** If only the uncounted expiry prevents the refusal, and the tier is large, the demand waits for a curve with the expiries that preceded it. Later ones do not count, or a steady
turnover would prolong the wait for ever. After 30 s it is built as before, because an absent site may hold the expiry.

Rejected: refusing at once if few baskets have expired. One dense batch can be the whole excess (`OutdatedCountsTest.refusalEndsWithTheExpiryOfADenseBatch`).

**Tests.** `TierPolicyTest.mistypedThresholdWaitsUntilAnExpiryIsCounted` failed with a fork. `waitForAnExpiryEndsWithABuild` and `expiriesAfterTheStartOfAWaitDoNotProlongIt` have the two ends of the wait.
