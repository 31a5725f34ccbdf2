# C6: with a site paused or off, a promised exact answer never came

Found by the independent test of 0.3.0, with three scripts. An exact answer may hold a lagging site only at a position that its tier has
counted, and that is not below the published cut. Each case lost such a tier, or published past it.

| Case | Cause | Fix |
|---|---|---|
| `summary_cut_blocks_exact_answer` | The first approximate answer came from drift summaries, and published their cut. | It comes from the tier's own counts. |
| The same with a watch, found by reading | A proven set publishes the summaries' cut, and the tier stayed behind it for hours. | The watch then has its tier refreshed. |
| `stale_scoped_tier_blocks_exact_answer` | A tier of some sites does not follow commits, and other answers had passed it. | It is forked again if a tier of all sites has the published position of each lagging site. |
| `oversized_tier_discards_absent_vector` | A tier that outgrew the limit was discarded with the only vector of an absent site. | Its support rises by a quarter at a time until it fits. |
| Seeds 497, 910 and 966 of the [property](c1-outdated-counts.md#the-checked-property) | The same, shortly before the site counted as unreachable | The same for any tier that was used within 5 s. Doubling the support overshot the threshold of seed 966. |
| Two seeds of an earlier form of the property | A rebuilt tier replaced its predecessor, and then needed a refresh from the slow site. | A successor with a larger backlog is refreshed first. |

Keeping summaries for queries with `allowLag: none` was considered. Such a query does not block itself, but its cut blocks the default
queries of other clients.

`IncrementalWorkTest.watchAndFirstAnswerFollowSummariesWithoutARefresh` asserted the first cause: that the first answer has the cut of
the summaries. Its successor, `watchFollowsSummariesBeforeARefreshAndQueriesNameCountedCuts`, still asserts that the watch's change needs no
refresh. It also asserts the number of refreshes that follow, and the counted cut of the first answer.

`WatchTest.changeFromDriftSummariesHasTheExactCount` asserted that no refresh had happened when the change arrived, which now races with the refresh that follows it. It
asserts that for an earlier batch instead, and the test above asserts the order. The independent check found that both passed if no HTTP watch accepted summaries, so
`ConvergedAnswerTest.watchAcceptsSetsFromDriftSummariesUnlessItNeedsEveryCount` asserts that.

## What remains

Cuts never go backwards. So if another answer has named a later sequence of a site than a tier has counted, and the site then fails, that
tier gives intervals until it returns. While analysts are active, default tiers follow each commit, and the gap lasts one refresh. It can
last longer for a scoped tier without a covering tier of all sites, and for a tier beside a watched one while no analyst is active. Closing
it would take a refresh of every tier before each publication, so that the deepest tier would delay all answers.

The same happens when `/v1/counts`, whose reply is small, names the latest sequence of a slow site. Holding the count request at the tier's
cut would break its freshness, and an exact answer below the published cut would break monotonic cuts. The right answer wins: the exact
answer waits. `OutdatedCountsTest.cutOfAnotherAnswerGivesAConvergedAndThenTheExactAnswer` shows it.

In that test no count of the published sequence ever reaches the tier, so every fix must give up something else:

| Option | What it breaks |
|---|---|
| Answer at the counted sequence | The cut goes backwards |
| Name the published sequence with the old counts | The exact counts are wrong |
| Hold the other answer at the counted sequence | It lacks an acknowledged write, although it allowed no lag |
| Delay the other answer until every tier has counted | One slow site, or the deepest tier, delays answers that do not need its counts |

With a site that is slow and not silent, the wait is that tier's one refresh. In a file load at 600 sites, that is the probable cause of [1.9 to 2.7 s](../../measurements/cold-limits.md#the-waits-in-counting-outside-the-launch) for one query of each short day.
No option keeps all promises, so the guarantees state this as a limit. After 1.8 s the query sends a converged answer that names the site, as it does if the site is off ([late-sites.md](../../decisions/late-sites.md)).
The test asserts that, and the exact answer once the site has arrived. `cutOfAnotherAnswerDoesNotBlockTheExactAnswer` is expected to fail, and asks for an exact answer without any count of the published sequence.

Cost: after an idle period the first approximate answer is older. Each change of a watched set costs a refresh. An oversized tier keeps
its memory until it is rebuilt or evicted.

Tests in `OutdatedCountsTest`: `driftSummaryDoesNotBlockTheExactAnswer`, `provenSetOfAWatchDoesNotBlockTheExactAnswer`,
`siteSetTakesTheLaterCountsOfASilentSiteFromTheChain` and `oversizedTierKeepsTheVectorOfAnAbsentSite`. Also
`QueryTerminationTest.repeatStaysExactBesideALaggingSite`.
