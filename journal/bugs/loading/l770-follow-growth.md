# L770 to L778: `ingest --follow` misjudged files that change

**Found by** the independent test of the follow-up fixes of loading (L770 to O775), and the author of [those fixes](l570-follow-guesses.md) (L776 to L778). No release had L770, O773, O774 or O775.

## Fixed

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| L770 | A `touch` of a done file loaded it again, which undid a correction | A new modification time counted as growth | Only other bytes are a change. A touched file is read once, and is still watched. |
| L771 | Corrections that were appended to an open file were skipped, and the file was done | Its first position was taken as certain for the new rows too | It is certain only for the keys that the history has from a shorter version. Any other skip moves the file to the rejected directory, after each further growth too. |
| O774 | A new file with a title took the time of a deleted, rejected one | The header was a shared line | The sample starts after the first of two consecutive lines with several cells. A title with a delimiter still gives the refusal. |
| O775 | A grown file was rejected because another file had voided its receipt | All skipped voids were counted | Only those of the reinstating batches are |

**Rejected for L771:** to call all receipts of a grown file uncertain, which rejects every grown export that has been corrected; and to compare the time of the growth with the other file's load, which stays silent if both wait together.
The appended correction is reported and not applied: it may be the late rest of an older export.

**Cost.** The first attempt of a file also records its keys for the sites that it did not load, and a grown file reads its own keys. The name of a `.keys` file has a hash of the file's name, because two files can have equal times.

**Tests.** `FeedFilesTest`: `touchedFileIsLoadedAgainOnlyOnceItGrows`, `appendedCorrectionOfANewerFileIsReportedAfterEachGrowth`, `grownFileIsDoneIfAnotherHasVoidedItsReceipt` and `pauseInsideAnIdIsReported`;
`FeedOrderTest.newFileWithTheNameOfADeletedRejectedOneHasItsOwnTime`. All five failed before the fix. `FollowModelTest` has not learnt these cases.

## Open

Each has a test that is expected to fail. Only L772 had an attempt in code; the other options were rejected on paper.

| Id | How it shows | Options |
|---|---|---|
| L772 | A producer pauses after the `10` of the id `101`, in the last column. That line replaces or adds receipt 10. | With `--replace`, the grown file is now rejected with the remedy, since it lacks a key of its shorter version. The old items are not restored: no site returns a basket, and the earlier file may be gone. To hold back a last line without a line break would delay or refuse the corrections of many complete files. Without `--replace` there is no history, so an added receipt stays unreported. |
| O773 | An export's time is an hour ahead, and a later correction's 5 s. The correction is rejected. | One clock that is an hour ahead gives the same times and arrivals if it delivers an old file late. Ordering by arrival would let that file undo a correction in silence, so the refusal stays. |
| L776 | A rejected file is removed, and returns with each of its first lines changed, or after a week. It undoes a correction. | Inheriting the position by name alone was [L571](l570-follow-guesses.md). Keys cannot tell either, since a new correction has the same ones. A copy of a file that is still rejected is a new file too. |
| L777 | A correction from a slow clock waits together with its export, which then replaces it | An older file that is delivered second looks the same, and `newerFileWaitsForAnOlderOneThatHasArrivedLater` requires that order. The safe default would report the overlap. Not tried: the history would need the keys of older files too. |
| L778 | A late, fenced upsert stores a receipt again after the expiry of a till's batch with it | An event for the date would let tills starve upserts, as in [C574](l573-fence-repeats.md). Not tried: to record the expired keys, as `ConfirmedReceipts` does for repeats. |

## Review of the tests that L570 changed

`FeedOrderTest` is no weaker. `FollowModelTest` checks the same baskets, and now the exact count of moved files. It used to allow no rejection, and now allows that of any late file,
also one that was seen before the newer file's load and must be done. For that case only `FeedOrderTest.fileThatWaitsForTheDayRuleOfOneSiteUndoesNothingAtAnother` forbids a rejection.
