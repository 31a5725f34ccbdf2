# S25: an administrator's result id opened a refused scope

**Found by** the independent test of the operator's tools.

**How it showed.** An analyst who learned the id of an administrator's result read it, although its dates ended with a one-basket day. The analyst's save of it was visible to all.

**Cause.** The scope was checked only when an administrator saved the result.

**Fix.** `SavedScopes.checkSource` makes the same check when an analyst reads or saves it. That covers queries, comparisons, substitutes and their rules. A watch's set was already kept separately for each role.

**Cost.** Each such read fetches the sites' basket counts. An analyst's own results need no check.

**Test.** `DisclosureTest.resultIdOfAnAdministratorOpensOnlyAPermittedScope`.
