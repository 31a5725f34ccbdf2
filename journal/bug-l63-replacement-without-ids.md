# L63: expiring a replacement without ids emptied its date

**Found** by the independent test of the clients, and reproduced on the real programs. `day` brought 300 baskets without ids, and `fix` replaced its date with 295 of them.
`expire --source fix` succeeded, and the date was empty while `day` was unexpired. The changelog promised 409.

**Cause.** The fix of [L11](bug-l11-date-correction-expiry.md) compared only receipt ids.

**Fix.** Unless both have ids, `SharedReceipts` compares a replacement, or its part, with the cleared batches of its date by the items of their baskets. One equal basket gives 409.

**Not chosen.** Refusing whenever a cleared batch is unexpired. A replacement by an unrelated file is undone by expiring it and loading the original again, with ids too
(`IngestCommandTest.replacedBasketsAreSkippedOnlyWhileTheReplacementIsUnexpired`). Such an expiry removes nothing that the original has brought. The changelog's row now states this condition.

**Cost.** The expiry reads those batches. Unrelated files that have one basket in common need `ignore` or `force`.

**Test.** `ExpireCommandTest.replacementWithoutIdsExpiresOnlyWithItsOriginal`.
`FileIngesterTest.rerunOfAFileOfTheFirstReleaseDoesNotUndoTheReplacementOfItsDate` made this very expiry as one of its steps. It now asserts the refusal, passes `--force`, and keeps its other assertions.
