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

**Tests.** `FeedFilesTest`: `touchedFileIsLoadedAgainOnlyOnceItGrows`, `appendedCorrectionOfANewerFileIsReportedAfterEachGrowth`, `grownFileIsDoneIfAnotherHasVoidedItsReceipt` and `pauseInsideAnIdIsReportedInSpiteOfTheOption`;
`FeedOrderTest.newFileWithTheNameOfADeletedRejectedOneHasItsOwnTime`. All five failed before the fix.

## Open

L772 and L776 to L778 continue in [their own file](l772-uncertain-order.md), with the reasons for which their first options were rejected.

**O773.** An export's time is an hour ahead, and a later correction's 5 s. The correction is rejected. One clock that is an hour ahead gives the same times and arrivals if it delivers an old file late.
Ordering by arrival would let that file undo a correction in silence, so the refusal stays, as a [limit](l772-uncertain-order.md#limits).

## Review of the tests that L570 changed

`FeedOrderTest` is no weaker. `FollowModelTest` checks the same baskets, and now the exact count of moved files. It used to allow no rejection, and now allows that of any late file,
also one that was seen before the newer file's load and must be done. For that case only `FeedOrderTest.fileThatWaitsForTheDayRuleOfOneSiteUndoesNothingAtAnother` forbids a rejection.
The model has since been [made strict](l772-uncertain-order.md#tests) about that.
