# L900 to W905: follow-ups of the feed's rules for an uncertain order

**Found by** the independent test of [those rules](l772-uncertain-order.md), on real processes.

## L900: an older file undid a correction with an inherited position (fixed)

**How it showed.** With `--follow --replace` and a site down, an export arrived, and then a correction that resembled an earlier rejected file, or was appended to a done one. The export replaced the correction, and both
were done. The first kind needed no outage if the export was delivered late with its time. All three cases passed before those rules, and no release had them in this form.

**Cause.** An inherited position is only the earliest that a file may have. It was also taken as the latest: waiting files were sorted by it, and the history stored it alone.

**Fix.** `FileOrder` also has the version's own times. Waiting files load by those. The history stores both for a possible repair, and a file between them is uncertain.

**Cost.** A late file that is older than a real repair's edit, and differs from it, is now rejected with a count. It used to replace the repair, which was right by chance.

**Test.** `FeedOrderTest.correctionWithAnInheritedPositionIsReportedAfterAnOutage` and `onlyAFileAfterItsOwnTimeReplacesAPossibleRepair` failed before.

## O901: complete files without a final line break were refused ([fixed anew](l1002-last-line-and-copies.md))

**How it showed.** 9 of 16 complete CSV files without a final line break were rejected: each with the id last, the site `s1` beside `s12`, the date `2026/4/1`, and a time without seconds. Release 0.5.0 loads all.
RFC 4180 allows such a file, and joining lines writes one, so a whole feed stopped.

**Cause.** The check read the last cell alone, although the rows above show whether it is complete.

**Fix.** `TrailingKeyCheck` accepts a row that continues the receipt above it, an id that is as long as the longest and sorts after two of them, and a site or date that all rows have. Missing seconds are accepted too.
The `10` of a counter's `100` sorts before `98` and `99`, so it is still refused. To undo the check instead would let every pause inside an id replace a receipt.

**What remains.** A last receipt of one row is refused if its id is among the two smallest of its length, or shorter than another. So is the last of several sites, if it starts another's name.
**Cost.** A pause goes unnoticed again if the complete id is longer than every earlier id of the file and its start looks like them, or at the first row of a second site. With `--replace` the grown file repairs or reports that.
That is the rest of L772, and `FeedFilesTest.pauseInsideTheFirstLongerIdIsRefused` is expected to fail.

**Test.** Six cases of `FeedFilesTest.earlierRowsShowThatTheLastKeyIsComplete` failed before. The tests of pauses are unchanged.

## L902: a late file undid an appended correction (fixed)

A receipt that a file gained by growing kept the file's first time. A file that was written before the growth, but arrived after its load, replaced that receipt in silence.
The history now stores both times for gained receipts, as for L900, and such a file is rejected with a count. `FeedOrderTest.lateFileUndoesNoAppendedCorrection` showed the loss before.

`FollowModelTest` expected that replacement. It now gives a growth the time just after the newest file's, and allows a rejection for a gained receipt of a file from before that time.

## O903: a second re-export of a rejected file is rejected ([since fixed](l1002-last-line-and-copies.md))

A day's export is rejected, its re-export loads, and a later re-export with a correction is rejected with a count. The feed cannot tell that from a correction followed by the real repair, where loading it would undo
the correction in silence, so the refusal stays. `FeedOrderTest.secondReExportOfARejectedFileApplies` is expected to fail.

## O904: a code in a column named like a price is refused ([since fixed](w1000-column-decides-the-sign.md))

Since [W880](w880-currency-before-the-sign.md), `FR-01` in `Price Zone`, `R-100` in `Cost Center` and `Retail-2.0` in `Price List` are refused as possible returns in a table without quantities. The message names the option.
A return that counts as a sale is worse, and no rule on the cell alone separates `R-100` from `R-5`. `FeedFilesTest.codeThatStartsLikeACurrencyIsNoReturn` is expected to fail.

## W905: the first file of a new feed had no creation time (fixed)

`FeedFilesTest.fileOfAnotherProgramInTheDoneDirectoryIsNotLoaded` failed once. The state directory showed whether the file system stores creation times, but it and its lock are often created within one tick: 245 of 300 in a loop.
Another program's file that reused the first file's inode and start would then be loaded as its growth, which is the likely cause. The followed directory, which has changed since its creation, is now the probe. The test sets up the equal times, but fails without the fix only if the inode is reused, which did not happen in its one such run.

## The earlier model on the new rules

The earlier `FollowModelTest` failed 3 of 8 seeds, for four files. Each had waited for a site and then grown. While it waited for the minimum age again, a late older file with one of its receipts loaded, so the newest file
was rejected with a count. None failed in silence. The present model accepts that and loads the receipt manually, so it is weaker there. Both gave an appended receipt its file's first time, and so could not see L900 or L902.
