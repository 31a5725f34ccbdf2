# W600: an upgrade from 0.2.0 or earlier fetched the writes that a restore had given up

**Found by** the inventory of documented limits. [L185](l185-upgrade-accepts-a-loss.md#limit-a-restore-under-010-or-020) shows that the files cannot tell such writes from ones that both copies have lost, and the site kept them.

**Fix.** The first survey now waits if a member outside the pair has committed more than either copy holds, and its last segment has version 1 or 2, which only those releases wrote. The message names both remedies.
Waiting after any earlier release was rejected: 0.3.0 and 0.4.0 record their restores, so their sites must fetch the writes by themselves.

The first attempt waited for ever after the remedy, because a restarted process reports its length only once it has joined a survey.

**Test.** `EarlierReleasesTest.longerLogFromBeforeLoggedRestoresAwaitsTheOperator`, which fails without the wait. It relabels current segments; no directory of those releases in that state was tried.
