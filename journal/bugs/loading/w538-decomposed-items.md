# W538: a till's decomposed accents make another item

**Found by** the review of the project's stated limits. A till sends `café` with a combining accent over HTTP, and a file has the same item: two items that look equal, with a count of 1 each. **Open.**

**Cause.** The readers compose accents (NFC), and the site takes items as they are.

**Undone attempt** (2903ded2). The site composed the items of each body, and kept the hashes of the form as sent, so that stored batch ids and receipts were still recognized. Its independent test found two regressions
for a chain that uses the decomposed form throughout, which 0.5.0 serves correctly:

- Its catalog and its HTTP queries kept that form, so the item and its category had an exact count of 0 instead of 30.
- The repeat of a `create` that 0.5.0 had stored got 409, and the advised `--source` doubled it.

Such a chain would also have had both items for a whole window. That is worse than the bug, which needs two kinds of writer.

| Other option | Why not now |
|---|---|
| Refuse such items | It stops tills that follow the API |
| Compose wherever a name is read: in counting, catalogs, groups and queries | The real fix. Two releases would count one cut differently, and every checkpoint and vector has the old names, so it needs a recount at a position of each log. |
| Refuse the second form at a site that has the first | It misses a till at one site and a file at another. The site's dictionary is also shared by its process, and keeps expired names. |
| Compose only in clusters that 0.6.0 has created, by a shared setting | Avoids the stored batches of the first attempt. But catalogs, groups and queries must compose too, and a client that looks up its own spelling in a reply finds nothing. Tried next. |

**Second undone attempt** (0190cdb8). A new cluster had `composedAccents` in its `cluster.json`. Its sites composed items and tag values, its coordinators all text of requests, and a count was listed under the requested spelling.
Both regressions above were gone. But its independent test restored a backup of 0.5.0 into such a cluster: a decomposed item then had an exact count of 0 in either spelling, and the repeat of its batch got 409. That is worse than the bug,
and upgraded clusters had gained nothing. A third attempt needs `restore` to find decomposed text in a site's payloads and in the catalog, and to refuse it.

**Test.** `DecomposedItemsTest`, which is expected to fail.
