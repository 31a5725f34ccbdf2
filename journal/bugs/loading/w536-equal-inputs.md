# W536, W537: files without ids that counted twice

**W536**, found by the review of the project's stated limits. A file was loaded again with another `--source` or `--date`, with status 0: 300 baskets became 900. Contents were compared only under one key.
The site now [refuses an equal input](../../decisions/equal-inputs.md) of 20 or more baskets without `--additional`, which `create` and `--replace-dates` now accept.

**W537**, found by the independent test of loading. A new `--source` needed no `--additional` beside a till's adopted baskets, because the rule of [W147](w147-w148-unstated-keys.md) tested for an earlier release, not for an adoption.
It now tests for the latter.

**Cost.** A load without ids visits the sums of each stored date and source. Python uploads an input twice if a stored one has as many baskets. The Python client of 0.5.0 fails in that case with "not staged", if it overwrites several batches.

**Tests.** `RepeatedLoadTest.equalBasketsUnderAnotherKeyNeedAdditional`, three of `SnapshotLoadingTest`, and `LoadContractTest.newSourceNeedsAdditionalBesideAdoptedBasketsOfATill`; each failed before the fix.
`equalBasketsOfAnotherSiteOrDateCount` asserted W536.
