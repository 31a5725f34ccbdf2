# W533 to W535: loads that bypassed the day rule

**Found by** the independent test of loading (W533, W534), and by the review of the project's stated limits (W535). Each counted night sales twice.

| Id | Trigger | Cause | Fix |
|---|---|---|---|
| W533 | The first load with `--day-start` finds all its receipts present | A skipped load stored no rule | It is stored unless a batch of its own source on that date has its rule and kind of column. Without ids it leaves an empty batch, for which the check answers `write`. |
| W534 | One export is loaded by `--time-column` and by a detected date column | `datedBy` was sent only for a named column | It is sent whenever a column or directory has given a date. Python detects no column. |
| W535 | The rule moves a sale by two dates | Only adjacent dates were compared | The distance follows from the zone, the day start and the largest offset: one date for most rules, and up to three |

**Wrong guess.** The first fix of W533 stored nothing if any batch of the date had the rule. The expiry of that batch's source then took the rule from a load that was still in force.

**Cost.** One record for each date, once. A skipped input without ids is uploaded once more for it. Two different exports, of which one has times and one a detected date column, now need `--change-day-rule`.
Loads of 0.5.0 with a detected column have stored nothing about it, until they are repeated.

**Tests.** `LoadContractTest.skippedLoadStoresHowItWasDatedOnce`, `checkAsksForASkippedLoadWhoseDatingIsNew` and `ruleThatCanMoveASaleByTwoDatesConflictsWithADateColumnThere`, and
`DayRulesTest.detectedDateColumnConflictsWithATimeColumn`. Each failed before the fix.
