# W538: a till's decomposed accents made another item

**Found by** the review of the project's stated limits. A till sent `café` with a combining accent over HTTP, and a file had the same item: two items that look equal, with a count of 1 each.

**Cause.** The readers composed accents (NFC), and the site took items as they were.

**Fix.** The site composes them when it parses a body. The request keeps its hashes in the form as sent too, so a batch id or a receipt that 0.5.0 stored is still recognized. `replace=true` changes the stored form.
Until the upgrade is finalized the two forms swap roles, because a primary of 0.5.0 would refuse the retry of a composed batch.

| Rejected | Why |
|---|---|
| Refuse such items | It stops tills that follow the API |
| Compose when counting, which would also merge the stored items | Two releases would count one cut differently, and every checkpoint and vector has the old names |
| All of the readers' normalization | A no-break space or a soft hyphen is another character, not another encoding of the same one. An item could also become empty. |

**Cost.** Such a body is encoded twice; others pay one pass over their distinct names. Baskets that 0.5.0 stored keep the decomposed item until they expire or are replaced, so a chain that sent only that form has both for one window.

**Tests.** `ComposedItemsTest`. Its first two tests failed before the fix.
