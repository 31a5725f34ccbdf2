# L63: expiring a replacement without ids emptied its date

**Found** by the independent test of the clients, and reproduced on the real programs. `day` brought 300 baskets without ids, and `fix` replaced its date with 295 of them.
`expire --source fix` succeeded, and the date was empty while `day` was unexpired. The changelog promised 409.

**Cause.** The fix of [L11](l11-date-correction-expiry.md) compared only receipt ids.

**Why it is no bug.** The expiry removes the baskets of the batch that it names, and the original is listed with none. The promised 409 concerns receipts, which have ids. Only the changelog of this release said more, and is corrected.

**Undone attempt** (e7ac2187). A replacement was compared with the cleared batches by the items of its baskets, and one equal basket gave 409. Its independent tests found that two unrelated slices of real data always
share a basket, so undoing a wrong file was refused. So were 18 of 771 expiries of a checked history, and a replacement of several dates could expire only in part.

**Since 0.6.0** the expiry of a load's overwrite needs `force`, and the original loads again: [L523](l520-repeats.md).
