# O170: A converged answer did not wait for the item bounds of an absent site

A tier with required items has no vector of a site that was off when it was built. `AbsentItemBounds` limits that site by its item counts in another
tier, and starts to decode them when the build starts. If the build ended first, the converged answer let the site add its whole window: an
`unlistedUpperBound` of 2,017 instead of under 60. The bounds were sound, and of no use.

`ColdQueryTest.partnersOfARareItemHaveNarrowBoundsWhileASiteIsOff` had passed by its schedule, with a decoding of 61 simulated ms and a build of 71.
It failed when [more additions were queued](../../decisions/query-path.md), which made those times 85 and 66 ms.

The query now waits for those bounds, for at most the 1.8 s that it would wait for a slow site. After that it still gets the wide answer, because a
loaded leader may take several seconds for six deep vectors.
