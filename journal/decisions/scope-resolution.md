# One resolution of scope, cut and listing

## Problem

Seven wrong answers lay where two features meet. Each feature had resolved its inputs once, at its own moment.

| Fault | Cause | Decision |
|---|---|---|
| A group's watch omitted a re-added site, and ended at a retirement | The API intersected the group with the members | The engine gets the whole group. Tiers and executions already follow the membership. Comparing the membership version in the API was rejected: an answer can arrive before the comparison. |
| A watch kept an old catalog | Only a `level` made it compare versions | Every watch compares them, and checks its filter again. |
| A converged watch missed an itemset | It compared sets of *upper bounds*, but a listing goes by estimates and lower bounds | It repeats the query after each commit. Teaching the drift monitor the listing rule would be a second copy of that rule. The cost is one refresh of one tier for each commit, and only while no exact answer is possible. |
| Rules used a restored site's new history | A cut was compared by sequence | The cut carries its membership version. A site that merely joined later no longer expires the result. |
| A date range looked complete after an uncounted expiry | `minCount` came from the counted baskets | See below. |
| The unlisted bound equalled `minCount` | The manual said "does not exceed" | An incomplete listing reports at least `minCount` + 1, so programs that follow either wording are right. |
| `topK` reported `converged` at its first threshold | Only an exact answer ended an attempt | A converged answer with too few matches ends it too. |

## The date range

The first idea was to take `minCount` from the lower bound of the basket count. After a nightly expiry that bound is 0 for a
one-day scope, so the first answer would list the whole tier and a converged one would grow it to `minCount` 1. Instead the
listing goes down to that threshold only within the allowance of 10%, and beyond it the answer is marked incomplete.

## Does the simulation find them?

It had drawn scopes and membership changes, but neither groups nor counts at an earlier cut, and it checked soundness against
the answer's own `minCount`. With each fix reverted by itself, `ClusterSimulationTest` now fails in:

| Reverted | Failing seeds |
|---|---|
| The membership version of a cut | 22 of 60 |
| Refreshing a converged watch | 2 of 60 |
| The lowest `minCount` of a date range | 2 of 200 |
| `minCount` + 1 | 19 of 60 |
| Skipping retired sites | 8 of 60 |

The catalog and `topK` exist only above the engine, so `ConvergedAnswerTest` covers them.
