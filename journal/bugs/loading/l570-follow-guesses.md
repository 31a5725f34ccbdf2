# L570 to L572, L575, L576, O577: `ingest --follow` acted on guesses about identity and order

**Found by** the independent test of the fixes of loading (L570 to L576), and that of the operator's tools (O577). L570 to L572 were regressions of [L555's fix](l555-follow-order.md), and no release had them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| L570 | Two feeds shared a done directory. One loaded the other's `sales.csv` at its own site. | Any changed file at the target path counted as the moved one | The inode, the creation time and the loaded bytes must match. Otherwise a warning names the file. |
| L571 | A new correction had the name of a deleted, rejected file, and was skipped | It took that file's time by name | It takes it only if it replaced that file between two checks, or shares a line with it. A skip by such a time is reported. |
| L572 | A correction was skipped after an export from a fast clock | A time in the future was kept | It counts as the time of arrival. A slow clock looks like a late file, so that skip is reported. |
| L575 | An export that was repaired 8 days after its refusal undid a correction | Its progress expired as it left the rejected directory | The week starts when it leaves, and progress stays while a successor waits |
| L576 | A producer paused after the `0` of `0.75`, and the receipt stayed void | No load lifts a tombstone | The progress has the file's voids. The grown file sends those receipts with `reinstate=true`, unless a newer file has them. A node of 0.5.0 lacks that parameter, and the file is then rejected with a count. |
| O577 | Valid files were rejected while a site awaited a reinsertion | That state has the code of a conflict | The feed recognizes its message, and waits. Another code would have changed the documented 409, and nodes of 0.5.0 would not send it. |

**Rejected for L576:** to refuse a last line without a line break, which many exports have; and to let a grown file lift all tombstones, which would undo a till's void.

**Found by the extended model.** A file that some sites had loaded, and that grew while it waited for another, became a new file. With its new time it could undo a correction. It now keeps the position of its first attempt.
A rejected file that grows is loaded again too, since a truncated line is a likely cause of its refusal.

**Cost.** Each file is read once more for its checksum, and its progress is written once more. A late file that differs from a newer one now needs an operator's look.

**Limits.** A repair that changes every one of the first 32 lines, and returns after the feed has seen the rejected file gone, counts as a new file. So does one that returns over a week after that.
Two files that wait together are ordered by their modification times, right or wrong. These became [L776 and L777](l772-uncertain-order.md).

**Tests.** `FeedOrderTest`, `FeedFilesTest` and `DirectoryFeedTest.fileWaitsWhileItsSiteAwaitsAReinsertion`. `FollowModelTest` now has paused quantities, a fast clock, reused names, late repairs and a foreign file; 60 seeds pass.
All the new cases, and 8 of 8 seeds, failed on the code before the fix; the case of O577 failed there only for a missing method, so its script is the evidence.
`FeedOrderTest.lateFileReplacesOnlyTheReceiptsThatNoNewerFileHas` and the model asserted that a late file is done; they now require its message, and the same baskets.
