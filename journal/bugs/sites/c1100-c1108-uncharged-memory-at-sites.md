# C1100, C1102, C1104, C1105, C1108: further ways to exhaust a site's heap

The independent test at full size found C1100, and the independent test of memory the others. Their scripts pass now, except where stated.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| C1100 | A change of half the window at 50 packed sites, and a restart of the leader, ended both processes | A repeated refresh kept its whole report, uncharged, for the next repeat | Kept changes are charged, and forgotten beyond a sixteenth of the heap | `PackedCopiesTest.repeatedRefreshesKeepOnlyTheChangesThatFit` |
| C1102 | 20 counts with different item groups, or 16 downloads with `values`, ended copies of 256 MiB. One download did with long names, or with 50 packed sites. | Each lookup decoded its mapping and itemsets at once. Each link kept four parsed lookups, and the process eight mappings. Requests were split by rows only. | Large lookups wait, encoded, in `LookupQueue`. Links keep them encoded. The filters have a limit in bytes, a plan's mapping is charged, and a request has about 4 MiB of names. | `IdleTierMemoryTest.lookupsWithLargeMappingsRunOneAtATime`, `planWhoseMappingDoesNotFitIsRefused` |
| C1104 | 8M baskets with 16 tags ended a site of 256 MiB at each start | Segments kept a byte for each tag and basket on the heap | They are stored with the baskets, and a scan copies the tags that it reads | `SegmentTest.tagsAreStoredOutsideTheHeap` |
| C1105 | A process that was a primary and another site's replica took twice the limit of items, and crashed at each start | Only the primary's process was checked | Each reply of the replica has its free bytes, and the lower value counts | `SiteRoutesTest.itemsOfOtherSitesInTheProcessOfTheReplicaCountTowardTheLimit` |

These tests failed without their fixes, apart from that of C1104, which needs the new method. Only the scripts show the encoded links and the split by bytes.

**Wrong guess.** The queue alone did not save the 16 downloads. A heap dump showed 100 MiB in the link's cache of shared tasks, which comes before it.

**Cost.** A large lookup is parsed up to three times, and may wait for others. A download with long names takes more passes over the window. A spare's process is still not checked for items.

## C1108, open

With 256 MiB, 1.2M items, twelve cold scoped queries and three batches of 8 MiB at a time end a primary; any two of them do not. The dump had 65 MiB of dictionary, 45 of plans and counts, 28 of scans and 55 of batches.
The script of C1104 also still ended its primary, after 21 instead of 7 batches, each of 1.35M one-item baskets with 16 tags. The dump had five copies of such a batch's tags. Two are gone since, and it was not run again.

The cause is the same: a batch takes up to half of the heap by its estimate, and the first is always admitted. Making it wait for the account would let queries stop the tills, since counts may keep their share for hours.
A fix must make scans and builds yield to it. `BatchReaderTest.loneBatchWaitsForAFullAccount` is expected to fail.
