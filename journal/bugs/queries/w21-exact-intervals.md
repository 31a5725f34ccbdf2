# W21: intervals were printed as exact

Found by the independent test of 0.3.0 (`slow_site_makes_exact_rules_intervals`, `compare_command_prints_intervals_for_slow_site`). While one site
paused for 7 s, `rules`, `compare` and `substitutes` said "exact", printed interval columns and exited with 0. A result saved meanwhile kept them.

**Cause.** These requests count further itemsets at the answer's cut. That lookup let a slow site lag and bounded it by its vector, but the
label came from the answer alone.

**Fix.** `CutCounter` repeats a lookup that left intervals at a slow site, and then waits for the site. The first lookup stays, because a slow
site's vector often has the exact counts. Only an unreachable site can now cause intervals, and then the label follows the rows: comparisons and
substitutes are `approximate`, and rules have `X-Result-Status` and the same status in their metadata. `rules` passes `exactOnly`, and exits with 3
unless an option permits bounds. The summary also says when an exact result has masked rows. All three users of `CutCounter` were checked;
`/v1/counts` has no label.

**Cost.** Rules of a result with `include`, and saving one, wait for a slow site. A result that is saved while a site is unreachable keeps
interval rules, which are labelled.

**Tests.** `ResultLabelsTest.rulesOfAnExactResultWaitForASlowSite`, `substitutesAndComparisonsWaitForASlowSite`, `countsThatLackASiteAreApproximate`.
