# L772, L776 to L778: a followed file or a late request replaced what it could not know to be older

**Found by** the independent test of the follow-up fixes of loading (L772), and the author of [those fixes](l570-follow-guesses.md) (L776 to L778).

## L777: a correction from a slow clock waited with its export (fixed)

The feed sorted waiting files by modification time, and took that order as certain if both had been seen before either was loaded. So the export replaced the correction, and both were done.

**No system can order them.** An export of time 20 followed by a correction whose clock says 10 has the same names, times and arrivals as a correction of time 20 followed by a late export of time 10.

**Fix.** One rule, in both directions: a file replaces another's receipt only if it has the later time and did not arrive earlier. Otherwise the stored receipt stays, and the file is rejected with a count.
`--synchronized-clocks` lets the times decide. Files now load as they arrive, so the file with the earlier time is normally the rejected one, and the counts are those of before. That removed the wait for a younger file
with an earlier time, and the comparison with the time of a load. Files of one listing are ordered by their status change times, in steps of over a second, because a stopped feed sees all arrivals at once.

| Rejected | Why |
|---|---|
| Keep the sort, let the export replace, and reject it afterwards | A done correction is still undone, and a kill between the write and the move loses the report |
| Store a hash of each receipt's items, to repeat that report | Twice the history, for the same flaw |
| Order by the status change time alone | One `mv` of a backlog would order it by name, and reject ordinary exports |

**Cost.** An older export that arrives shortly after its correction used to be done. It has the same effect now, but moves to the rejected directory. If a late file overtakes a newer one that is still growing,
the newer one is rejected instead. Without `--replace`, the file that arrived first wins a conflict, and the other is rejected as before.

## L772: a pause inside the last id (first fix; [replaced](l1002-last-line-and-copies.md))

A producer paused after the `10` of the id `101`, and that line replaced or added receipt 10. The same holds for the site `s1` of `s12`, the date `2024-03-1`, and a time that lacks its `PM` or zone.

**Fix.** The feed refuses a CSV file that ends in such a cell without a line break, and loads it once it grows. `--complete-last-line` lifts that. Any other last column, a quoted cell, a compressed file,
a site that starts no other site's name, and a date that starts no other date are accepted as before.

| Rejected | Why |
|---|---|
| Accept an id that is as long as the others | A guess: `10` of `100` follows `99` |
| Load the file, but let it replace nothing | The truncated id still adds a receipt. A void of it would keep the real receipt 10 out for good. |
| Send the last receipt as its own batch, and expire that after a growth | Its id must survive kills and repeats, and an older file with the real receipt would have been skipped meanwhile |
| Take a status change after the last write for a rename | A write and a rename within one tick of the kernel have equal times, so complete files would be refused at random |

**Cost.** A feed whose complete files have the id last and no final line break needs the option. **Limit.** A time that lacks its `PM` or zone is noticed only by comparison with the row before it.

## L776: a repaired file undid a correction (first fix; [replaced](l1002-last-line-and-copies.md))

A repair was recognized only by the rejected file's name, for a week, and after a removal only by an equal line.

**Fix.** `ContentSample` recognizes it under any name, for a year: it has at most two more lines, and most of the first 32 rows or all their columns but one. The hashes ignore delimiters, quotes, letter case and the order of columns.
A wrong match never skips a receipt in silence, since a possible repair is uncertain against every file since the rejection, another possible repair included.

Wrong guesses on the way: rows that differ in one cell match every file of the same day and item; shared rows without the line count make each cumulative export a repair; and a file that was rejected only for its order made the next
correction of the same receipts a repair.

The first version had a silent case of its own, which a review found: a correction that resembled a rejected export got exactly its position, so the export undid it when it was moved back. A repair is now one nanosecond later.
A repair that grew also kept the void of a paused quantity.

**What remains.** A copy that changes two columns of every row, or is compressed or in Parquet, is a new file unless it takes the rejected file's name as that leaves. Such a copy equals a new export with corrections in all that the
feed can see, because no parser has read the original. The only safe default would refuse every correction while any rejection is unresolved, so one bad file would stop a chain's corrections. It was not adopted.

**Cost.** Each file is read once more, to count its lines. A second re-export of a rejected file's rows is rejected if it differs from the first.

## L778: a late upsert undid a till's expiry (fixed)

The expiry of a till's batch records no event, because an event for the date would let tills starve every upsert. A late insert of a load, a till's correction and an overwrite had the same gap.

**Fix.** The log already has those expiries. A fenced write reads the ones since its fence, and is refused if an expired batch has one of its receipts, or cannot be read any more. An overwrite is refused by any of them on its dates.
Recording the keys at the expiry, the first idea, would have made each till's expiry read its payload.

**Cost.** A fenced write reads the headers since its fence, and the payloads that tills have expired on its date meanwhile. Not timed.

## Limits

The feed sees a name, bytes, a modification time and an arrival. Each row has two histories that are equal in all four, and need opposite results.

| Seen | One history | The other |
|---|---|---|
| A file of 10 minutes ago, and 2 s later one of 2 hours ago | `rsync -a` sends `correction.csv` before `export.csv` | An export, and its correction from a till whose clock is set to another zone |
| A file a day ahead, and then one an hour ahead (O773) | One fast clock, and a late export | Two fast clocks, and a correction |

So no rule is right for both. The default keeps the stored receipts, loads the others, and rejects the file with a count. In the first history the counts are then right, and in the second the message names the command that
makes them so. `--synchronized-clocks` states that the first always holds. To call the second file done whenever both have waited together would pass the first history without a message, and lose the second's correction in silence.
`FeedOrderTest.olderFileThatArrivesWhileANewerOneWaitsUndoesNothing` and `fileWhoseClockIsLessFarAheadIsReportedUntilItIsLoadedManually` assert this.

## Tests

`FeedOrderTest`, `FeedFilesTest.pauseInsideAKeyChangesNoOtherReceipt` and `FenceTest.lateWriteUndoesNoExpiryOfATill` failed before the fixes. `FeedOrderTest.repairOfTwoColumnsUndoesNoCorrection` is expected to fail.
`newerFileWaitsForAnOlderOneThatHasArrivedLater` became `olderFileThatArrivesWhileANewerOneWaitsUndoesNothing`, with the same baskets, and with both statuses.

`FollowModelTest` now has pauses inside ids, appended corrections, titles, repairs in copies, touched and voided files, slow clocks and a late upsert. It allows a rejection only for a shared receipt whose order is uncertain, and requires it
for a file that arrived after the attempts of all newer ones. It is weaker in one case: after a late file has overtaken a growing one, it requires that one's rejection or its baskets, and then follows the message.
8 of 8 seeds fail on the earlier code.
