# W538: a till's decomposed accents make another item

**Found by** the review of the project's stated limits. A till sends `café` with a combining accent over HTTP, and a file has the same item: two items that look equal, with a count of 1 each. **Fixed in new clusters; open in upgraded ones.**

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
| Compose only in clusters that 0.6.0 has created, by a shared setting | Avoids the stored batches of the first attempt. But catalogs, groups and queries must compose too, and a client that looks up its own spelling in a reply finds nothing. This became the fix. |

**Fix.** A new cluster has `composedAccents` in its `cluster.json`. Its sites compose items and tag values before they hash them, and its coordinators compose all text of queries, downloads and catalogs.
So a chain that uses the decomposed form throughout finds its items and categories, which the first attempt broke. Such a cluster has never stored another form, so no repeat is refused.
The field is in the file and not among the shared settings, because a site must know it at its first write, before it has heard a leader.

A count is listed under the spelling of its request. Otherwise a client would not find it, and the probe with which the command line and Python choose a spelling would refuse the item.

**Cost.** One pass over the names of each request, and a second encoding of a batch that changes. Results and catalogs name an item in the composed form, whatever a till has sent. Not timed.

**What remains.** An upgraded cluster keeps text as it is, because its stored baskets, hashes and counts may have either form. An operator who knows that they have none can add the field. To decide that automatically, every site
would have to report its names, those of retained batches too, at one position of each log. Not attempted.

**Tests.** `ComposedAccentsTest`, which was not run on the earlier code. `DecomposedItemsTest` shows a site without the field, and is expected to fail.
