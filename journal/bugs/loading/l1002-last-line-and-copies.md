# L772, L1002, O901, L776, O903: the feed guessed from what a file looks like

**Found by** the independent tests of the feed, and the author of its [first fixes](l772-uncertain-order.md). Both guesses were wrong in both directions.

## L772, L1002, O901: a last line without a line break

**How it showed.** A pause inside an id that looked complete added a receipt for good (L772), and one before the `PM` or zone of a file's only row misdated it (L1002). Complete files whose last id looked short were refused (O901).

**Cause.** A paused file can equal a complete one in every byte, so no check of its content is right. What differs is what happens next.

**Fix.** The receipt of that line is a batch of its own, whose id is stored before it is sent. The id ends with a hash of the receipt. A longer version that lacks that receipt expires the batch once all its checks have passed, also at a site that it no longer has. So every complete file loads, and a growth takes the line back,
whichever cell was cut. A repeated transfer, a longer file with the same name and start, does too. Without `--replace`, a truncated item still makes the grown file a conflict.

The first version expired the batch at every attempt, before the checks. Its independent test lost a complete last receipt when the growth was refused, saw a complete void applied again, and had a grown file rejected because the site
had forgotten a corrected version (L1007).

An expiry restores nothing that the batch has replaced. So a line whose key may be truncated only inserts, and the file is rejected where it would replace or void.

| The objection to this design in the first fix | Answer |
|---|---|
| The batch id must survive kills and repeats | It is in the file's progress. An id that is derived from the file would be a repeat after an operator's `expire`, and insert nothing. |
| An older file with the real receipt is skipped meanwhile | The history marks the key as unconfirmed, so that file is rejected with a count |
| Another file has an equal receipt | The batch is named, so the other load is no repeat of it, and the site refuses the expiry |

**Cost.** One more commit and one more synced write of the progress for each such file. During a pause the truncated receipt counts, like any incomplete one. A complete correction whose last receipt has one row, and ends in its id without a line break,
is rejected until it has one or `--complete-last-line` is passed; the first fix accepted it if the id looked long enough. If the producer never continues, the line stays as it is.

## L776, O903: a copy of a rejected file

**How it showed.** A repair that changed two columns, added lines or was compressed counted as new, and undid a correction (L776). A second re-export resembled the rejected file, so its correction was rejected (O903).

**Cause.** The unit was the file, with thresholds for its similarity. But a copy does harm only by a receipt whose old content it brings back.

**Fix.** `RejectedText` stores the hashes of the words in each line of a rejected file, or in each parsed receipt if a site has refused it. A later receipt whose items all share a line with its id may be as old as that file.
It replaces nothing that a file since then has stated, and the history marks it as unconfirmed. A receipt with any other item is new. A table that cannot be read as lines may have any receipt up to the date of its arrival.
At first that held for every binary file, and the independent test stopped a feed's corrections with one `Thumbs.db` (O1008). Those now have no receipts.

| Rejected | Why |
|---|---|
| Every receipt up to that date, for every rejected file | One bad line would stop the day's corrections |
| The file's words, without their lines | A large file has every item, and the ids restart each day |
| Also compare the amounts, or notice a removed item | A repair may change amounts. A line with the id and another item may be a return, or another day's receipt. |
| Limit a file that is no text to files with a similar name | A guess again, and a wrong one is silent |

**Cost.** 4 bytes a word of each rejected file, for a year after it has left the rejected directory. A later file with dates up to its arrival is read once more from its spool, and those hashes once for each million words.
A correction that only removes an item or changes an amount of a receipt of a rejected file, which a file since then has stated, is rejected with a count. So is every such correction up to that date after a Parquet file or a matrix that no parser has accepted.

**What remains of L776.** The text of a rejected workbook or archive, under another name, counts as new. So does UTF-16 without a byte order mark, and a small truncated gzip file. `FeedOrderTest.convertedWorkbookUndoesNoCorrection` is expected to fail.

**Limit.** A copy whose ids or items are rewritten, such as names to codes, shares nothing with the original, and equals a new export. The first fix caught one rewritten column; in place, or under the same name, it still keeps its position.

## The second independent test

| Id | How it showed | Cause | Outcome |
|---|---|---|---|
| L1020 | A pause after the `1` of `12` replaced receipt 1 of the same file, and undid a till's correction | Any earlier row with the key counted as proof that the id was complete | Fixed: only the row above counts, as in the first fix |
| L1022 | A pause after the `-0` of `-0.75` voided the stored sale | A quantity counted as complete, and an expiry undoes no void | Fixed: that line is treated like an uncertain key |
| L1023 | The converted copy of a file in Windows-1251 or Shift-JIS undid a correction | Its items had words only in the copy | Fixed: text with a word that starts with two undecodable bytes is unknown, like a Parquet file |
| W1024 | Without `--replace`, the grown file is rejected and a truncated item stays | The check runs before the expiry | Open. An expiry before the checks lost data (L1007), and a dry run cannot leave out a batch. |
| W1026 | After two interrupted transfers, the first one's truncated id stays | The progress has one batch for each site | Fixed for equal lengths. Open for a shorter second transfer, which needs a list of batches. |

The fixes' tests failed before. `grownFileHasOnlyItsLastVersionOfEachReceipt` had a case that required L1020's replacement; `idTruncatedToAnEarlierIdOfItsFileReplacesNothing` now has it, and checks the baskets during the pause too.

**Cost.** After a rejected file in such an encoding, a correction up to that date of a receipt that a file since then has stated is rejected with a count.

**Limit.** A truncated line that has the key of the row above still replaces that receipt, and one whose truncated quantity cancels the receipt's other lines still voids it. The tester also suspects, but has not run, a pause inside a last cell that `--where` excludes.

## Tests

`FeedFilesTest`: `growthTakesBack...`, `newReceiptNeedsNoFinalLineBreakAfterAnyKey`, `repeatedTransferTakesBackTheLastLineOfTheInterruptedOne`, `pauseInsideAKeyChangesNoOtherReceipt`.
`FeedOrderTest`: `repairInACopyUndoesNoCorrection`, `compressedRepairWithFurtherRowsUndoesNoCorrection`, `secondReExportOfARejectedFileApplies`. All have cases that failed before.
`pauseInsideAKeyChangesNoOtherReceipt` used to require a refusal with an empty site. It now stores the receipt that the truncated key names, and requires that it keeps its items.

`refusedGrowthRemovesNothing`, `growthLeavesACorrectionOfACompleteLastLine` and `strayBinaryFileStopsNoCorrection` have the cases of L1007 and O1008, whose scripts failed before.

`FollowModelTest` used to permit either status in several cases. `FeedOracle` now computes the status of every attempt, and the stored baskets after every pass and kill, from the times, the arrivals and the sites that the attempt has reached.
Independently of it, each receipt must end as its newest file has it, unless that file is rejected. The truncated id is now 1 instead of 0, which the reader may refuse as a placeholder.
