# S13: a saved scope was checked against later baskets

**Found by** a developer, while fixing [O36](../results/o36-save-during-outage.md).

**How it showed.** An administrator queried a date range that ended with a one-basket day. A batch filled that day, and the save then made the earlier answer visible to analysts.
So did a batch that filled a one-basket site outside the scope.

**Cause.** The save checked the current windows. A retained result had only the sequences of its own sites, so the check could not be made at its cut.

**Fix.** An administrator's scoped result keeps the positions of its cut, and the latest known ones of the other sites, which the query does not ask. The save checks the scope there too:
sizes follow from the positions, and each site counts its dates at its position. Dates of another position are never used. Comparisons keep both cuts; substitutes keep theirs.

| Rejected, by reasoning | Why |
|---|---|
| Hide the result if a site has changed since its cut | It hides nearly every scoped result under continuous ingestion |
| Check at each scoped query of an administrator | The check asks sites outside the scope, which must not delay an answer. In the background it could still see a later position. |

**Cost.** 56 bytes for each site and such a result, and one more round trip in its save. A dated result is hidden if a site cannot count its dates at the cut, because it is
unreachable, restored or retired. No format or message changes.

**Tests.** `DisclosureTest.savedScopeIsCheckedAtTheCutOfItsAnswer` and `savedScopeIsCheckedAgainstTheEarlierSizesOfOtherSites`.
