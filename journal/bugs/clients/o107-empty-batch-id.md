# O107: `getBatch` with an empty id returned another batch

**Found by** the independent test of the Java client. 0.3.0 has it too.

**How it showed.** It returned the site's first batch, or threw `NoSuchElementException`.

**Cause.** Without an id, the path is that of the listing.

**Fix.** Every request for a batch refuses an empty id.

**Cost.** None. **Test.** `BordermineClientTest.rejectsAnEmptyBatchId`.
