# Stages, timeouts and answers that only improve

## Stages

Every timeout of the full-scale run said `SITE_UNREACHABLE`, because some site was off and the error named any awaited site. An
execution now has one stage, which it derives from its state after each step. It visits the sites only when the stage changes and
four times a second. `SITE_UNREACHABLE` is the timeout of the stage `waitingForSites`, which a query enters at its converged answer.

The request's thread keeps the clock, not the engine. So the time before the engine's first pass and after its answer is included,
and the attempts of a `topK` search and the counts of a comparison add up without further code.

## The shrinking answer

After a predicted step, a building tier has no estimates until the next prediction. The query then fell back on the deepest tier in
service. That listed less, and its newer cut became the query's lowest cut, so the finished build was too old and had to refresh first.

| Option | Outcome |
|---|---|
| Intersect with the previous answer across cuts | Fixes the listing but not the cut, and copies the plan for each query. Not built. |
| Do not publish the cuts of approximate answers | Cuts could go backwards. Not built. |
| Skip an incomplete answer from a tier with a higher support than an earlier one | Chosen |

Under 20 inserts and expiries a second, one cold query at 0.005% on 7.5M baskets then took 21.3 s, against 21.5 s with `exactOnly`.
The fault's report had 59 to 65 s against 25 s.

## What the simulation found in the first versions

- Raising an incomplete answer's bound to `minCount` + 1 made it *rise* at one cut, when a date range's basket count became known.
  The bound now exceeds the highest possible `minCount`, and a stream intersects its bounds on the basket count.
- One seed in 300 had a converged answer without an itemset that the reachable sites make frequent alone. An absent site's uncounted
  expiry had scaled its estimate below the threshold. Such an answer now lists what was frequent before the expiry.
