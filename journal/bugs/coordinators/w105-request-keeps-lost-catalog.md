# W105: a waiting query answered from the lost catalog once the change was repeated

**Found by** the independent check of client histories, as a gap in the fix of [L14](l14-lost-coordinator-disks.md).

**How it showed.** The coordinator restarted with an old disk while a site was off. A query with `level` waited for that site, the operator repeated the catalog's `PUT`,
and the site returned. The exact answer had the old category, although the change had been confirmed before the query.

**Cause.** A request reads the catalog and its site group on arrival. The refusal is decided when its cut is published, from the documents of that time.

**Fix.** Queries, counts, comparisons and substitutes compare their documents with the current ones after the engine's answer. They get `UNAVAILABLE` if one has changed and the
notice of a loss exists, or was saved or deleted since their arrival. Watches already restart at each change.

| Rejected | Why |
|---|---|
| A check on arrival | The loss may be detected later |
| Failing the open requests when the refusal ends | It never begins if the change is repeated before the site with the mark returns |
| Refusing after any concurrent change | Without a loss, either catalog is a valid answer |

**Cost.** While `status` warns of a loss, a change of the catalog or a group fails the requests that have read it. Clients repeat them.

**Still open (L14).** If only sites that are off have the mark, a query of the other sites is exact with the old catalog. The leader and the running sites then have the same bytes as
after a reboot without any change, so a refusal would have to stop every such query while any site is uncertain.

**Tests.** `RepeatedChangeTest`. Expected to fail: `LostChangesTest.lostCatalogStopsAnswersWhileTheOnlySiteWithItsMarkIsOff`.
