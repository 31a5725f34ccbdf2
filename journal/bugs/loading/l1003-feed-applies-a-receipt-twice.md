# L1003: the feed applied a receipt twice, and undid a correction

**Found by** the independent test of fences. Its author's case was a lost reply; a kill and a growth have the same cause.

**How it showed.** With `--follow --replace`, a write committed and its replies were lost for over 5 s. A till corrected 10 of its receipts, and the next attempt replaced them again.

**Cause.** Each attempt has new batch ids and a new fence, and the feed recorded a site only once all its batches were acknowledged. A grown file was sent whole.

**Fix.** Before its writes, an attempt stores a hash of each receipt's key and content under its batch id (`SentBatches`). A later attempt, or a longer version, takes a batch as applied if its site completed the attempt, or else if the site
knows its id. A receipt that equals the last applied version of its key is not sent.

**The first version lost a correction** (L1005), which `FollowModelTest` found in one of 12 seeds. A newer file's write committed before a kill, an older file replaced it because the history lacked its keys, and the retry took it as applied.
The attempt now also records those keys as unconfirmed, so the older file is rejected with a count instead. `FeedOrderTest.olderFileUndoesNoWriteWhoseReplyWasLost` failed before.

Its independent test found two more (L1009). Any earlier version counted as applied, so a sale, its cancellation and its sale again stayed void. And applied receipts were inserted where the site lacked them, so a growth restored an expired date.
`FeedFilesTest.grownFileHasOnlyItsLastVersionOfEachReceipt` and `growthRepeatsNoVoidAndRestoresNoExpiredDate` have those cases.

| Rejected | Why |
|---|---|
| The same batch ids in each attempt | A newer file that loads in between changes the batches. A repeat after an operator's `expire` would insert nothing. |
| Send a retry as an insert, which skips corrected versions | It would also skip a file that really reverts a correction |

**Cost.** One more synced file for each attempt with `--replace`, and 32 instead of 8 bytes a receipt for a week. A retry makes one request for each batch with an unknown outcome. Not timed.

**Limit.** An abandoned write that commits only after that request, and is corrected before the retry's own write, is still applied twice. Both must fall within one attempt.

**Tests.** `FeedOrderTest.retryAppliesOnlyTheBatchesThatHaveNotCommitted` and `growthUndoesNoCorrectionOfAnotherWriter` failed before. `DirectoryFeedTest` counts the state's files exactly, and now expects two for each attempt.

## The second independent test

**L1021.** A partly loaded, rejected file was moved back after `expire --date`. It was done with 1 of 100 receipts, because the others counted as applied. Now such a file inserts those that the site lacks, and still replaces none of them.
That is known from the refusal in its progress, which an attempt that must wait for a site can clear; the next attempt then skips them as before.

**L1025.** A longer file with the same last receipt reused that line's batch id, so after an expiry or a correction the site took the write for a repeat. The id is now reused only if the site lacks the batch or the batch still has its basket, which costs one request.

`FeedFilesTest.fileThatIsMovedBackAfterAnExpiryIsLoadedWhole` and `longerFileWritesALastReceiptThatTheSiteNoLongerHas` failed before.
