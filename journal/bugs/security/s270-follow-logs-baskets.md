# S270: `ingest --follow` logged three baskets of every file

**Found by** the [independent check of operations](../../measurements/operator-check.md).

**How it showed.** The recommended service wrote `first baskets: ...` for each file to its standard error. With a file a minute, that is a large share of a small store's receipts, in a log that is usually shipped
off the site and that `erase` does not reach. The guarantees say that logs hold no basket.

**Cause.** The feed printed the reader's whole report, whose preview is meant for a person at a terminal.

**Fix.** The feed prints `getLogReport`, which omits the preview. A refusal may still quote the cell that caused it.

**Cost.** None. **Test.** `DirectoryFeedTest.logHasNoBasket`.
