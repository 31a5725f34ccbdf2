# C47: a default query waits if most of its sites are slow

**Found by** seed 1194 of `QueryTerminationTest.everyQueryGetsThePromisedLastLine`, one of 300. **Open.**

**How it showed.** One of three sites was paused, and the repeat of an exact query got `SITE_UNREACHABLE` instead of an answer that lists it as lagging.

**Cause.** The previous round had dropped the counts of another site. The repeats of that refresh had backed off, so that site stayed slow for 15 s after its fault had ended.
`LagFinder` holds no site while at least two, and more than half of the query's sites, are late. By the time only one was, the paused site counted as unreachable.

**Why it stays.** The rule is deliberate, but no document had it. After a pause or an overload of the leader, every site looks slow. Without the rule, a default query would
then omit recent writes of healthy sites. A shorter backoff would repeat large replies on the links that are already slow, and would not help two sites that are slow for longer.
Neither was tried. No answer is wrong, and the error names a site.

**Test.** `OutdatedCountsTest.twoSlowSitesOfThreeDoNotBlockTheExactAnswer`, expected to fail.
