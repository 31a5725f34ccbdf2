# W53: `status` showed a lower cut while a site was uncertain

Found by the independent test of client histories (`status_cut_goes_backwards_while_uncertain`). The single coordinator rebooted with an old disk while a
site was off. Queries waited, but `status` gave that site's sequence as 1 after 2, and did not call it uncertain.

**Cause.** `status` read the stored cut without checking its certainty, and mentioned uncertainty only for a reachable site.

**Fix.** The site's entry in `cut`, its `publishedSequence` and `publishedBasketCount` are `null` until its confirmed position is durable. The `blockingReason` of an
unreachable site says that it is uncertain, and gives the stored sequence. Omitting the entry was rejected, because every cut names every member.

**Cost.** Programs that read those fields must accept `null`, also for a moment after each restart. `UpgradeTest` read the old release's cut from `status` while
every site was uncertain; it now requires `null` there, and the same sequences in `blockingReason`.

**Tests.** `MonotonicCutTest.statusAndWatchNameTheUncertainSite`, `QueryApiTest.statusHasNoPublishedSequenceOfAnUncertainSite`.
