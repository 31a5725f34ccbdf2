# L15: a corrupt last record was dropped as torn

**Found by** the independent test of 0.3.0.

**How it showed.** The last acknowledged batch got one wrong bit on each copy. Both dropped it at their restart and used its sequence again, and an exact answer had 101 of 201
baskets. One corrupt copy beside an empty disk, and a corrupt header, had the same effect.

**Cause.** A torn write and later corruption look alike. Only the frames of a *later* write said that a record had been committed, so the last write of an idle site had no such mark.

| Option | Result |
|---|---|
| Keep a damaged record if both copies have its header | Needs no write, but covers neither a corrupt header nor an empty disk. Not built. |
| Rewrite the generation files when the site is idle | Four syncs in the write queue, and a kill within the idle timeout is not covered. Not built. |
| A file `committed`, written without a sync | The first fix. It left the 4 s after the last write uncovered. |
| A second sync on the replica alone | Does not cover a corrupt primary beside an empty replica. Not built. |
| A mark in the segment | The damage of one page takes the record and its mark. Not built. |
| Both copies sync `committed` before the acknowledgement (chosen) | The replica after its append, and the primary after the replica's reply |

So a damaged record beyond an intact `committed` was never acknowledged. If that file cannot be written, the generation files take the record; they need no free space.
If those fail too, the write is not acknowledged.

**A lost `committed`.** An earlier release has none, so the generation files, now in format 2, say whether one exists. If it is then absent or
[too corrupt to name its record](l34-corrupt-commit-file.md), and damaged bytes follow the last intact record, the tail is *ambiguous*. The other copy decides if it has the record,
still serves, or is unambiguous and of the last generation. Otherwise the site stops, and `backup` refuses the log. An ambiguous copy writes no new `committed`, which would hide the ambiguity from its next start.

A disk that has lost both the file and every byte of the record equals one that lost only the file before the write. That is an old disk, and the subject of [L12](../membership/w1-lost-history.md).

**Cost.** An acknowledgement takes four syncs in a row instead of two. Measured with TLS, batches of 100 baskets and 6 s a run, before and after in turn. All processes shared one ext4 disk and 32 cores
with other tests, at a load of 43 to 80, so only the pairs compare.

| Pair | One client: median, ms | One client: p99, ms | 16 clients: batches a second |
|---|---|---|---|
| 1 | 10.8 to 14.0 | 30 to 27 | 729 to 540 |
| 2 | 10.9 to 14.3 | 26 to 31 | 662 to 590 |
| 3 | 13.3 to 23.0 | 29 to 54 | 543 to 339 |

**Tests.** In `RecoveryTest`, `lastRecordThatIsCorruptOnBothCopiesKeepsItsSequence`, `lastRecordThatBothCopiesLostStopsTheSite`, `lastRecordThatIsCorruptAfterAnImmediatePowerLossKeepsItsSequence`
and `corruptLastRecordWithoutAnyCommitFileStopsTheSite` failed first. These existing tests changed:

| Test | Change |
|---|---|
| `lastRecordThatIsCorruptAfterAnImmediatePowerLoss...` | It imitated the power loss by putting the former `committed` back, which no sync can prevent. It now has 30 simulated power losses. |
| `tornFrameThatCorruptionExposesIsSupersededAgain` | It imitated a torn write by corrupting a committed one, which is this bug. Its setup now also puts the former `committed` back. |
| `recordInPageCacheIsSyncedBeforeItsAcknowledgement` | Its exact count of written bytes includes the new 28. |
| `ReplicationTest.writesShareSyncsAndExcessWritesAreRefused` | It keeps its limit on groups, which now have two syncs each. |
