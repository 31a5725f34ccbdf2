# O360: a query, count or trend outlasted its timeout

**Found by** the [eighth fault check](../../measurements/fault-check.md#the-eighth-check). Beside a silent site, two trends with a scope of tags ended after 5.9 s for a `timeoutMs` of 3,000, and after more than 18 s for 15,000.

**Cause.** `MaskedCounts` gave the whole timeout to each of its steps: the check of the scope, that of the grouping, and the count. The checks ask the sites for their dates and tags, so they too wait for a silent one.

**Wrong guess.** An earlier history had shown it once, during an election that a lack of CPU time had caused. The checker blamed the wait for the new leader, and missed that this request also had tags.

**The first fix was incomplete.** The repeated history had a query with tags that ended after 9.6 s for 7,000. `QueryEndpoint` subtracted the elapsed time from every search but the first one with a threshold.

**Fix.** Each step gets the remaining time, as in comparisons and searches for substitutes. The error's message names that time, which is a few milliseconds below `timeoutMs` even without a scope.

**Test.** `ScopeDisclosureTest.timeoutIncludesTheChecksOfTheScope`.
