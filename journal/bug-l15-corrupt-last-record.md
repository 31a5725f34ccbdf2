# L15: a corrupt last record was dropped as torn

**Found by** the independent test of 0.3.0.

**How it showed.** The last acknowledged batch got one wrong bit on each copy. Both dropped it at their restart and used its sequence again, and an exact answer had 101 of 201
baskets. One corrupt copy beside an empty disk, and a corrupt header, had the same effect.

**Cause.** A torn write and later corruption look alike. Only the frames of a *later* write said that a record had been committed, so the last write of an idle site had no such mark.

| Option | Result |
|---|---|
| Keep a damaged record if both copies have its header | Needs no write, but covers neither a corrupt header nor an empty disk. Not built. |
| Rewrite the generation files when the site is idle | Four syncs in the write queue, and a kill within the idle timeout is not covered. Not built. |
| A second sync on the replica before each acknowledgement | Doubles the replica's part of every write for the case below. Not built. |
| A file `committed`, written without a sync (chosen) | The replica writes it before it replies, the primary when it gets that reply, and a spare after each transfer. Maintenance syncs it within 4 s of the last write. |

An absent file, or one that is [too corrupt to name its record](bug-l34-corrupt-commit-file.md), is ignored, so earlier directories open unchanged, and a failed write of it fails nothing. It is deleted before a log is archived. A backup reads it too.

**What remains.** All of these together: every disk that survives loses power within about 4 s of the last acknowledgement, the record is damaged on each although it was synced, and no
coordinator or spare has heard of it. The disks then equal those after a torn write. Only the second sync could tell them apart.

**Cost.** One write of 24 bytes to the page cache for each commit on each node, and two syncs, outside the write queue, when writes pause.

**Tests.** `RecoveryTest.lastRecordThatIsCorruptOnBothCopiesKeepsItsSequence` and `lastRecordThatBothCopiesLostStopsTheSite`.
`tornFrameThatCorruptionExposesIsSupersededAgain` imitated a torn write by corrupting a committed one, which is this bug. Its setup now also removes `committed`; its assertions are unchanged.
